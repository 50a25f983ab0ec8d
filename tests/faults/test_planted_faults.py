"""The checker is worth something only if it fails a server that is broken."""

import os
import sys
from pathlib import Path

import pytest

from sim.promises import audit, doors
from tests.faults.trials import verdict_of


@pytest.fixture
def broken_by(tmp_path, monkeypatch):
    """Gives the promises that a server with this planted fault is seen to break."""
    # These runs are meant to fail, and need not wait minutes for what will never come.
    monkeypatch.setattr(doors, "PATIENCE_SECONDS", 40.0)
    monkeypatch.setattr(audit, "SETTLE_SECONDS", 10.0)

    def run(plant, faults):
        path = [str(Path(__file__).parent / "planted"), *filter(None, [os.getenv("PYTHONPATH")])]
        program = tmp_path / "cairn"
        program.write_text(
            f"#!/bin/sh\nPLANTED_FAULT={plant} PYTHONPATH='{os.pathsep.join(path)}' "
            f"exec '{Path(sys.executable).parent / 'cairn'}' \"$@\"\n"
        )
        program.chmod(0o755)
        verdict = verdict_of(tmp_path / "trial", faults, program=program)
        assert not verdict["passed"]
        return verdict["broken"].keys()

    return run


def erase_one(rig):
    """It does not wait for health, which a cluster that has lost blobs never regains."""
    rig.linger(8, 8)
    victims = rig.pick(1)
    rig.cluster.erase(*victims)
    rig.cluster.restart(*victims)
    rig.linger(8, 8)


def pause_each(rig):
    for node in rig.cluster.nodes():
        rig.cluster.pause(node)
        rig.linger(8, 8)
        rig.cluster.resume(node)
        rig.linger(4, 4)


def test_a_reply_before_the_commit_is_caught(broken_by):
    assert "saved" in broken_by("reply_before_commit", ["kill-all"])


def test_a_lack_of_fencing_is_caught(broken_by):
    assert broken_by("no_fencing", [pause_each]) & {"fresh", "saved", "one_signer"}


def test_too_few_fragments_are_caught(broken_by):
    assert "saved" in broken_by("too_few_fragments", [erase_one])


def test_a_dropped_gap_marker_is_caught(broken_by):
    assert "timelines" in broken_by("dropped_gap_marker", [lambda rig: rig.linger(8, 8)])
