"""A random room in which a pardoned message gets a join pardoned, and a cut has freed that message
in one twin. In the control, neither is cut.
"""

from tests.rigs.known_bugs import CONTROL, BugShown, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms import test_room_twin as twins
from tests.rooms.room_rig import distinct_graphs, room_of, state_ids


@known_bug("cut-drops-pardonable-event")
async def test_twins_have_the_same_state(tmp_path, monkeypatch):
    def deliver(graph, expected, event, crosses, shard, usual=twins.deliver):
        try:
            return usual(graph, expected, event, crosses, shard)
        except AssertionError as failure:
            differs = state_ids(room_of(shard, graph)) != graph.oracle.resolve(plain_tips)
            if shard.index == twins.COMPACTING and differs:
                raise BugShown from failure
            raise
        finally:
            if shard.index == twins.PLAIN:
                plain_tips[:] = room_of(shard, graph).extremities

    plain_tips = []
    monkeypatch.setattr(twins, "deliver", deliver)
    if CONTROL:
        monkeypatch.setattr(twins, "compact", lambda *_: None)
    async with LocalCluster(tmp_path) as local:
        await twins.run_twins(local, *distinct_graphs("6", [505], 60))
