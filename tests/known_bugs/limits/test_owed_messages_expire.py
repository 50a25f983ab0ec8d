"""A room is cut after a server has been away for 31 days. In the control it is 29."""

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import debts, undelivered
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import new_room, say


@known_bug("owed-messages-expire")
async def test_what_it_missed_is_kept_while_there_is_room(tmp_path, monkeypatch):
    def work(shard):
        missed = say(room := new_room(shard), "missed")
        debts.owe(shard, 0, "far.test", {room.room_id: missed.number})
        pass_time(monkeypatch, (29 if CONTROL else 31) * 86_400)
        for _ in range(10):
            say(room)
        compact_room(shard, room.room_id)
        owed = undelivered.owed_to(shard, room.room_id, "far.test", 0)
        return missed.number in [each.number for each in owed]

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, work))
