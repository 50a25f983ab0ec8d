"""An unread reply leaves the count once its reader has spoken in 100 other threads.

The control speaks in 99.
"""

from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.news import Viewer
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, BEN, new_room
from tests.rooms.test_counts_by_own_rules import send


@known_bug("many-threads")
def test_old_reply_behind_many_threads(on_shard):  # noqa: F811
    def count(shard):
        room = new_room(shard, "11")
        roots = [send(room, ADA, "root", {}).event.event_id for _ in range(101 - CONTROL)]
        send(room, BEN, "m.room.member", {"membership": "join"}, BEN)
        for sender, root in [(ADA, roots[0]), *((BEN, root) for root in roots[1:] * 4)]:
            link = {"rel_type": "m.thread", "event_id": root}
            send(room, sender, "m.room.encrypted", {"m.relates_to": link})
        got.append(count_unread(shard, 0, Viewer(BEN), [room.room_id])[room.room_id].totals()[0])

    got = []
    on_shard(count)
    verdict([1], got, got == [1])
