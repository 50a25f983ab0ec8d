"""A member sends 500 messages and redacts each, and the room is cut. In the control, 1,000 stay.

Growth of the floor is what gets a room frozen.
"""

from cairn.cluster.sealed import settle
from cairn.rooms.compaction.growth import ANCHOR_BYTES, floor_growth
from cairn.rooms.compaction.operations import compact_room
from cairn.services.budget import owned
from tests.budget.floods import BOB
from tests.budget.test_cuts_of_long_threads import on_small_server
from tests.budget.test_floods_of_rows import counted_room, no_rest
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.room_rig import Branch, receive

__all__ = ["no_rest"]


@known_bug("redactions-freeze-busy-room")
async def test_the_floor_grows_by_little_more_than_their_anchors(tmp_path):
    def work(shard):
        branch = Branch(room := counted_room(shard))
        owned.survey(shard, 0)
        for _ in range(500):
            said = branch.say(BOB)
            redaction = BOB, "m.room.redaction", {"redacts": said.event_id}
            receive(room, said, branch.say(BOB) if CONTROL else branch.event(*redaction))
            shard.pause()
        compact_room(shard, room.room_id, 0)
        settle(shard)
        owned.survey(shard, 0)
        return floor_growth(room)

    grown, most = await on_small_server(tmp_path, work), 2 * 1000 * ANCHOR_BYTES
    verdict(f"under {most} bytes", grown, grown < most)
