"""A message's record names the wrong state. In the control, the room loses its auth events."""

from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.store.schema import AUTH_EVENTS, RECORDS
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room, say


@known_bug("verify-misses-damage")
async def test_the_damage_is_named(tmp_path):
    def work(shard):
        room = new_room(shard)
        record = room.events.kept_record(say(room).number)
        record.before = record.after = 2
        RECORDS.put(shard, room.events.key(record.number), record.encode())
        for key, _ in list(AUTH_EVENTS.under(shard, room.prefix)) if CONTROL else ():
            AUTH_EVENTS.delete(shard, key)
        return verify_room(shard, room.room_id).problems

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, work))
