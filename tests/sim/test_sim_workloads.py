"""The workload commands, at their smallest, against a running Cairn."""

import json
import subprocess
import sys

import pytest

SMALL = ["--scale", "0.001", "--seconds", "3", "--warmup", "1", "--processes", "2"]
FEW_WORKERS = ["--set", "processes.fronts=2", "--set", "processes.shard_workers=2"]


def start(*arguments):
    command = [sys.executable, "-m", "sim", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def figures(process):
    output, _ = process.communicate()
    assert process.returncode == 0, output
    return json.loads(output)


@pytest.mark.parametrize(
    ("workload", "rate", "readers"), [("everyday", 50, 20), ("sliding", 50, 20), ("bulk", 300, 1)]
)
def test_every_event_is_delivered(workload, rate, readers):
    result = figures(start("run", workload, "--rate", rate, "--drain", 60, *SMALL, *FEW_WORKERS))

    [stage] = result["stages"]
    assert result["correct"]
    assert stage["events"]["readable"] == stage["events"]["offered"] > 2 * rate
    assert stage["fan_out"]["members"] == pytest.approx(readers, rel=0.25)
    assert stage["counts"]["rooms_audited"]
    assert stage["server"]["cpu_seconds"] > 0


def test_every_device_is_served_again_in_the_morning():
    result = figures(start("run", "morning", "--rate", 50, "--drain", 60, *SMALL, *FEW_WORKERS))

    [stage] = result["stages"]
    rush = stage["rush"]
    assert stage["events"]["readable"] == stage["events"]["offered"] > 100
    assert stage["counts"]["pushes"]
    assert rush["served"] == rush["devices"] == 60
    assert all(rush["served_ms"].values())
    assert rush["replies_meanwhile"]


def run_with(*options):
    result = figures(
        start("run", "everyday", "--rate", 50, "--drain", 60, *SMALL, *FEW_WORKERS, *options)
    )
    [stage] = result["stages"]
    assert result["correct"]
    assert stage["events"]["readable"] == stage["events"]["offered"] > 100
    assert stage["counts"]["rooms_audited"]
    return stage


def test_a_crowd_speaks_from_afar_and_in_bursts():
    stage = run_with("--speakers", 60, "--round-trip", 200, "--burst", 5)

    assert stage["fan_out"]["servers"] > 28
    assert stage["latency_ms"]["remote"]["p50"] > 80


def test_every_device_gets_every_event():
    stage = run_with("--devices", 2)

    assert stage["fan_out"]["members"] == pytest.approx(40, rel=0.25)
