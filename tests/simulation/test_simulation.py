import json
import os
import subprocess
import sys

import pytest


def trial(*arguments):
    command = [sys.executable, "-m", "tests.simulation", *map(str, arguments)]
    run = subprocess.run(command, env=os.environ | {"PYTHONHASHSEED": "0"}, capture_output=True)
    assert run.returncode == 0, run.stderr.decode()
    return json.loads(run.stdout)


@pytest.mark.parametrize("seed", range(8))
def test_no_reply_is_wrong_or_stale_through_crashes_freezes_and_partitions(seed):
    outcome = trial(seed)
    assert outcome["wrong"] == {}
    assert min(outcome["checks"][kind] for kind in ("write", "read", "feed", "retry")) > 100


@pytest.mark.parametrize("seed", range(2))
def test_no_reply_is_stale_when_a_firewall_makes_the_living_look_dead(seed):
    assert trial(seed, "firewalls_refuse")["wrong"] == {}


@pytest.mark.parametrize("seed", range(2))
def test_no_reply_is_wrong_when_faults_meet_handovers(seed):
    outcome = trial(seed, "nodes_keep_draining")
    assert outcome["wrong"] == {}
    assert outcome["checks"]["handover"] > 10


@pytest.mark.parametrize("seed", range(3))
def test_no_reply_is_wrong_when_exchanges_lose_repeat_and_reorder_rounds(seed):
    outcome = trial(seed, "rounds_go_through_exchanges")
    assert outcome["wrong"] == {}
    assert outcome["checks"]["exchanged round"] > 100


def test_no_reply_is_wrong_when_faults_are_aimed_at_the_steps_of_handovers():
    outcome = trial(0, "faults_strike_handovers")
    assert outcome["wrong"] == {}
    assert outcome["checks"]["strike"] > 5


@pytest.mark.parametrize("network", [(), ("firewalls_refuse",)], ids=["silent", "refusing"])
def test_no_reply_is_stale_when_owners_are_cut_off_with_their_readers(network):
    assert trial(0, "owners_are_stranded", *network)["wrong"] == {}


@pytest.mark.parametrize(
    "case", ["0", "1", "2 nodes_keep_draining", "3 owners_are_stranded firewalls_refuse"]
)
def test_no_reply_is_wrong_when_frames_go_through_exchanges_that_fail(case):
    outcome = trial(*case.split(), "frames_go_through_exchanges")
    assert outcome["wrong"] == {}
    assert outcome["checks"]["exchanged"] > 1000


def test_a_seed_replays_exactly():
    assert trial(8) == trial(8)


@pytest.mark.parametrize(
    ("mutation", "kind"),
    [
        ("reply_without_the_lease owners_are_stranded", "read"),
        ("front_lease_outlives_the_workers", "feed"),
        ("fronts_are_not_waited_for faults_strike_handovers", "feed"),
        ("retries_run_again", "write"),
        ("a_refusal_is_taken_for_a_death owners_are_stranded", "feed"),
    ],
)
def test_a_planted_fault_is_noticed(mutation, kind):
    assert any(kind in trial(seed, *mutation.split())["wrong"] for seed in range(8))
