"""A short selection of fault schedules. `python -m sim.promises local` runs the rest."""

import os
import shutil
import subprocess
import sys

import pytest

from sim.promises.everyday import Everyday
from tests.faults.trials import verdict_of


@pytest.mark.parametrize(
    ("seed", "nodes", "engine", "faults", "everyday"),
    [
        (1, 5, "rocksdb", ["pause-leader", "kill-holders", "pause-then-erase"], None),
        (2, 3, "sqlite", ["lose-overlap", "corrupt-engine"], None),
        (3, 3, "rocksdb", ["flip", "move"], Everyday(rate=20)),
        (5, 3, "rocksdb", ["kill-in-sign-out", "contest-gap", "raise-and-restart"], None),
        (4, 3, "rocksdb", ["rolling-restart", "kill-in-drain"], None),
        (4, 3, "rocksdb", ["resize"], None),
    ],
    ids=["leader-and-minority", "old-disks", "damage-and-move", "aimed", "drains", "resize"],
)
def test_every_promise_holds(tmp_path, seed, nodes, engine, faults, everyday):
    verdict = verdict_of(tmp_path, faults, seed=seed, nodes=nodes, engine=engine, everyday=everyday)
    assert verdict["passed"], verdict["examples"]
    assert verdict["compactions"] > 0


def can_make_hosts():
    tools = all(map(shutil.which, ("unshare", "nsenter", "ip", "mkfs.ext4")))
    if not (tools and os.geteuid() == 0 and os.access("/dev/loop-control", os.W_OK)):
        return False
    return subprocess.run(["unshare", "--net", "--mount", "true"]).returncode == 0


@pytest.mark.timeout(1500)
@pytest.mark.skipif(not can_make_hosts(), reason="needs root, namespaces and loop devices")
@pytest.mark.parametrize(
    ("faults", "options"),
    [
        (["partition-leader", "power-all"], ["--no-write-off", "--expire"]),
        # A replacement made from the operator's directory once kept the standby's placeholder name.
        (["move", "erase-twice"], []),
        (
            ["cut-links-both-ways", "write-across-cuts", "roll-back", "full-disks", "clocks"],
            ["--press"],
        ),
    ],
    ids=["partition-and-power-cut", "replace-after-a-move", "under-pressure"],
)
def test_every_promise_holds_on_separate_hosts(tmp_path, faults, options):
    command = [sys.executable, "-m", "sim.promises", "local", "--hosts", "--nodes=3", "--seed=4"]
    command += ["--rate=30", "--rooms=6", "--keep-newest=40", f"--out={tmp_path / 'trial'}"]
    command += [f"--fault={fault}" for fault in faults] + options
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
