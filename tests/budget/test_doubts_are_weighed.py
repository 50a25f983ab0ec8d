"""Each event has a row for each server that has not confirmed it. Mere talk must freeze no room."""

from cairn.federation.send.shard.doubts import note_doubts
from cairn.rooms.compaction.growth import begin_counting
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.outbox.debts import DOUBTS
from cairn.services.budget import recounting
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room, say

SERVERS, MESSAGES, LEAST_ROW_BYTES = 30, 100, 40


async def test_they_count_as_messages_until_a_cut_has_passed_them(tmp_path, monkeypatch):
    def work(shard):
        begin_counting(room := new_room(shard))
        numbers = [say(room).number for _ in range(MESSAGES)]
        [before] = message_ages(shard, 0)
        for server in range(SERVERS):
            note_doubts(shard, room.room_id, f"mute{server}.test", numbers)
            shard.pause()
        [after], size = message_ages(shard, 0), SERVERS * MESSAGES * LEAST_ROW_BYTES
        assert after.floor_growth - before.floor_growth < size / 10
        assert after.packed_bytes - before.packed_bytes > size

        compact_room(shard, room.room_id)  # It keeps copies, which no later cut frees.
        [cut] = message_ages(shard, 0)
        assert len([*DOUBTS.under(shard)]) == SERVERS * MESSAGES
        assert cut.packed_bytes < size / 10 and cut.floor_growth > size

    monkeypatch.setattr(recounting, "REST_FACTOR", 0)
    async with LocalCluster(tmp_path, shards=1, engine="sqlite") as local:
        await local.on_shard(0, work)
