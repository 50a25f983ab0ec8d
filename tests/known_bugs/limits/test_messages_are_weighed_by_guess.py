"""A room's oldest tenth is long messages. The governor is told what cutting a tenth would free.
In the control the long ones are spread evenly.
"""

from cairn.cluster.sealed import settle
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.surveying import message_ages
from tests.budget.floods import noise
from tests.budget.test_cuts_of_long_threads import on_small_server
from tests.budget.test_weighing_rooms import talk
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rooms.room_rig import new_room


@known_bug("messages-are-weighed-by-guess")
async def test_a_stretch_frees_about_what_the_governor_is_told(tmp_path):
    def work(shard):
        is_long = [number % 10 == 0 if CONTROL else number < 16 for number in range(160)]
        talk(room := new_room(shard), [noise(50_000 if each else 10) for each in is_long])
        settle(shard)
        [ages], before = message_ages(shard, 0), room.head.message_bytes
        compact_room(shard, room.room_id, 144)
        return (before - room.head.message_bytes) / ages.stretch_bytes

    bug_unless(await on_small_server(tmp_path, work) < 3)
