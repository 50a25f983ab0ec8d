"""A lazy sync spans more changes than are followed, in a room with more members than that.
The bound is lowered here, though in the control not so far.
"""

from cairn.rooms.sync import stretch
from tests.client.test_news_that_a_token_passed import MEMBER, state_since
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say


@known_bug("long-lazy-sync-hides-bans")
async def test_it_has_the_ban(tmp_path, monkeypatch):
    def story(shard):
        branch = Branch(room := new_room(shard))
        receive(room, branch.member("@eve:a.test"))
        since = shard.position
        receive(room, branch.member("@eve:a.test", "ban", ADA))
        receive(room, *(branch.member(f"@{n}:a.test") for n in range(10)))
        say(room)
        return state_since(room, since, is_lazy=True)

    monkeypatch.setattr(stretch, "MAX_FOLLOWED_CHANGES", 50 if CONTROL else 5)
    async with LocalCluster(tmp_path) as local:
        bug_unless((MEMBER, "@eve:a.test") in await local.on_shard(0, story))
