"""A short selection of fault schedules. `python -m sim.promises local` runs the rest."""

import pytest

from tests.faults.trials import verdict_of


@pytest.mark.parametrize(
    ("seed", "nodes", "engine", "faults"),
    [
        (1, 5, "rocksdb", ["pause-leader", "kill-minority", "pause-then-erase"]),
        (2, 3, "sqlite", ["lose-overlap", "corrupt-engine"]),
        (3, 3, "rocksdb", ["flip", "move"]),
    ],
    ids=["leader-and-minority", "old-disks", "damage-and-move"],
)
def test_every_promise_holds(tmp_path, seed, nodes, engine, faults):
    verdict = verdict_of(tmp_path, faults, seed=seed, nodes=nodes, engine=engine)
    assert verdict["passed"], verdict["examples"]
    assert verdict["compactions"] > 0
