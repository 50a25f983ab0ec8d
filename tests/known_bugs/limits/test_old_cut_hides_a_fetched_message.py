"""We missed a message, which is dated before a cut by 0.4.0. It is fetched past the anchor horizon.
In the control, this release made that cut.
"""

from cairn.rooms.gaps import last_heard
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.test_room_expired_history import BOB, CAROL, bodies, expire, shared_room, walk_back


@known_bug("old-cut-hides-fetched-message")
async def test_it_is_shown(tmp_path, monkeypatch):
    def story(shard):
        room, branch = shared_room(shard)
        missed = branch.say(BOB, "missed")
        expire(room)
        walk_back(room, [missed], branch.say(CAROL, "late"))
        return bodies(room)

    if not CONTROL:
        monkeypatch.setattr(last_heard, "note_cut", lambda *_: None)
    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless("missed" in await local.on_shard(0, story))
