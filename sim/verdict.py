"""A run's figures on standard output, and its exit code."""

import dataclasses
import json
import sys
from collections.abc import Sequence

import click

from sim.matrix.signing import Json
from sim.workloads.spec import Spec


def conclude(
    spec: Spec, target: str, warmup: Sequence[Json], stages: Sequence[Json], must_complete: bool
) -> None:
    held = [stage["readable_per_second"] for stage in stages if stage["limits_held"]]
    correct = all(stage["correct"] for stage in (*warmup, *stages))
    summary = {
        "target": target,
        "spec": dataclasses.asdict(spec),
        "correct": correct,
        "best_within_limits_per_second": max(held, default=None),
        "warmup": [{name: stage[name] for name in ("wrong", "undelivered")} for stage in warmup],
        "stages": stages,
    }
    click.echo(json.dumps(summary, indent=2))
    if not correct or (must_complete and not all(stage["complete"] for stage in stages)):
        sys.exit(1)
