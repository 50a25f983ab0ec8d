"""A shown message follows 200 state events that wait for a parent. The room is cut, and nothing
else changes. In the control there is no cut.
"""

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.inbox import ordering
from tests.federation.test_inbox_trays import errors
from tests.federation.test_links_that_wait import topic
from tests.federation.test_stranded_messages import CAROL, branch_in, in_room, is_shown, scene
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.room_rig import say

__all__ = ["scene"]


@known_bug("late-backlog-holds-room")
async def test_the_rooms_writes_do_not_wait_for_a_walk_of_them_all(scene, monkeypatch):
    def follow(room):
        with room.writing():
            ordering.follow_links(room)

    def cut_and_follow(room):
        follow(room)
        monkeypatch.setattr(ordering, "copy_of", lambda *a, **k: read.append(a) or copy_of(*a, **k))
        if not CONTROL:
            need(compact_room(room.shard, room.room_id, 3).events, "a cut")
        follow(room)

    read, copy_of, branch = [], ordering.copy_of, await branch_in(scene)
    await in_room(scene, lambda room: [say(room) for _ in range(10)])
    branch.say(CAROL, "withheld")
    links, last = [topic(branch) for _ in range(200)], branch.say(CAROL)
    await errors(scene, "a.test", last)
    await is_shown(scene, last)
    for link in links:
        await errors(scene, "a.test", link)
    await in_room(scene, cut_and_follow)
    verdict("under 100 of them read", len(read), len(read) < 100)
