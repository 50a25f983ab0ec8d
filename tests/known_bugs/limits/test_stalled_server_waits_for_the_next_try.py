"""A quiet room's events step aside until a server's stall ends, after six hours. Half an hour
passes. In the control the stall lasts two minutes.
"""

from cairn.federation.send.shard.refusals import REFUSED, set_aside, try_again
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import Branch, new_room, receive


@known_bug("synapse-gets-events-late")
async def test_they_are_tried_again(tmp_path, monkeypatch):
    def begin(shard):
        receive(room := new_room(shard), Branch(room).member("@bob:far.test"))
        set_aside(shard, "far.test", [room.room_id], [])
        return room.room_id

    def is_tried(shard):
        try_again(shard)
        row = REFUSED.get(shard, "far.test", room_id)
        return row is None or row.is_handed_back

    stall_s = 120 if CONTROL else 6 * 3600
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, begin)
        pass_time(monkeypatch, stall_s)
        need(await local.on_shard(0, is_tried), "the last try in the stall")
        await local.call(set_aside, "far.test", [room_id], [])
        pass_time(monkeypatch, stall_s + 1800)
        bug_unless(await local.on_shard(0, is_tried))
