import random
from collections import Counter

import pytest

from cairn.cluster.ownership.directory import WorkerInfo
from cairn.cluster.ownership.placement import replan

SHARDS = 48


def settle(plan, nodes, draining=()):
    """Replan until nothing changes, with every assigned copy warm by the next step."""
    for _ in range(20):
        workers = {}
        for name, node in nodes.items():
            warm = [index for index, seat in enumerate(plan) if name in (seat.owner, seat.standby)]
            workers[name] = WorkerInfo(name, node, "", "", "", 0, 1, name in draining, warm, {}, [])
        following = replan(plan, workers, SHARDS)
        for old, new in zip(plan, following, strict=False):
            if old.owner != new.owner and old.owner in nodes:
                assert new.owner == old.standby
        if following == plan:
            return plan
        plan = following
    raise AssertionError("The plan never settled")


@pytest.mark.parametrize("seed", range(10))
def test_any_membership_settles_evenly_with_standbys_on_other_nodes(seed):
    rng, plan = random.Random(seed), []
    everyone = {f"n{node}/w{slot}": f"n{node}" for node in range(12) for slot in range(2)}
    for _ in range(12):
        nodes = dict(rng.sample(sorted(everyone.items()), rng.randint(2, 24)))
        draining = rng.sample(sorted(nodes), rng.randint(0, 1))
        plan = settle(plan, nodes, draining)
        staying = nodes.keys() - set(draining)
        load = Counter(seat.owner for seat in plan)
        assert load.keys() == staying
        assert max(load.values()) - min(load.values()) <= 1
        if len({nodes[name] for name in staying}) > 1:
            assert all(nodes[seat.standby] != nodes[seat.owner] for seat in plan)
