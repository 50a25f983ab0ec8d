"""A room loses the rows of its superseded state. In the control, it loses its auth events."""

from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.store.schema import AUTH_EVENTS, SUPERSEDED
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room


@known_bug("verify-misses-damage")
async def test_the_loss_is_named(tmp_path):
    def work(shard):
        room, table = new_room(shard), AUTH_EVENTS if CONTROL else SUPERSEDED
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "join", "displayname": "A"}, ADA)
        need(rows := list(table.under(shard, room.prefix)), "rows to lose")
        for key, _ in rows:
            table.delete(shard, key)
        return verify_room(shard, room.room_id).problems

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, work))
