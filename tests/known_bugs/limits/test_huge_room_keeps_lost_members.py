"""A lazy device comes from a lost future, in which any member of a huge room may have changed.
The bound on such a room is lowered here, though in the control not so far.
"""

from cairn.cluster.restores import RESTORES, Restore
from cairn.cluster.shard.eras import LOST_ERA
from cairn.rooms.sync import state_news
from cairn.rooms.sync.unlisted import Former
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.test_lost_token_in_a_large_room import USERS, after_losing, first_half, members_in


@known_bug("huge-room-keeps-lost-members")
async def test_it_is_sent_a_member_whom_that_future_banned(tmp_path, monkeypatch):
    def story(shard):
        backup_ms = ((room := first_half(shard)).head.received_s + 100) * 1000
        RESTORES.put(shard, backup_ms + 1, value=Restore(backup_ms, backup_ms + 1))
        return members_in(*after_losing(room, Former(shard.position + 1, LOST_ERA)))

    monkeypatch.setattr(state_news, "MAX_LAZY_MEMBER_CHANGES", 5)
    monkeypatch.setattr(state_news, "MAX_EAGER_MEMBERS", 50 if CONTROL else 10)
    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless((await local.on_shard(0, story)).get(USERS[0]) == "join")
