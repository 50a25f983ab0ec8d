"""`python -m sim scenario`."""

import contextlib
import dataclasses
import json
import os
import sys
import tempfile
from pathlib import Path
from typing import Any

import click
import uvloop

from sim.scenarios import abuse, bounded, density, large_room, late, silence, stampede
from sim.scenarios.rig import ScenarioError, Setting
from sim.workloads.fleet import allow_many_files

SCENARIOS = {
    "large-room": large_room,
    "late": late,
    "stampede": stampede,
    "bounded": bounded,
    "abuse": abuse,
    "silence": silence,
    "density": density,
}


@click.command(
    epilog="\n\n".join(f"{name}: {module.run.__doc__}" for name, module in SCENARIOS.items())
)
@click.argument("name", type=click.Choice(list(SCENARIOS)))
@click.option("--size", type=click.Choice(["small", "full"]), default="small")
@click.option("--with", "changes", multiple=True, metavar="FIELD=N", help="Change part of a size.")
@click.option("--engine", default="rocksdb")
@click.option("--cores", default=0, help="Pin the servers to this many; the load gets the rest.")
@click.option("--set", "settings", multiple=True, metavar="KEY=VALUE", help="A server setting.")
@click.option(
    "--dir",
    "directory",
    type=click.Path(path_type=Path),
    help="Keep data and logs here. A large room that was built here is used again.",
)
def scenario(
    name: str,
    size: str,
    changes: tuple[str, ...],
    engine: str,
    cores: int,
    settings: tuple[str, ...],
    directory: Path | None,
) -> None:
    """Try compaction at scale. Exits with 1 for a wrong answer, and 3 for a missed limit."""
    allow_many_files()
    usable = tuple(sorted(os.sched_getaffinity(0)))
    os.sched_setaffinity(0, usable[cores:] or usable)
    chosen = SCENARIOS[name].SIZES[size]
    for change in changes:
        path, _, value = change.partition("=")
        chosen = _changed(chosen, path.split("."), value)
    with contextlib.ExitStack() as running:
        directory = directory or Path(running.enter_context(tempfile.TemporaryDirectory()))
        setting = Setting(
            directory.resolve(),
            engine,
            dict(s.partition("=")[::2] for s in settings),
            usable[:cores],
        )
        try:
            outcome = uvloop.run(SCENARIOS[name].run(setting, chosen))
        except ScenarioError as error:
            raise click.ClickException(str(error)) from None
    summary = {"scenario": name, "size": dataclasses.asdict(chosen), **dataclasses.asdict(outcome)}
    click.echo(json.dumps(summary, indent=2))
    sys.exit(1 if outcome.wrong else 3 if outcome.missed else 0)


def _changed(size: Any, path: list[str], value: str) -> Any:
    name, *rest = path
    present = getattr(size, name, None)
    if present is None or bool(rest) != dataclasses.is_dataclass(present) or not value.isdecimal():
        raise click.UsageError(f"--with takes a whole number for a field of {size}")
    return dataclasses.replace(
        size, **{name: _changed(present, rest, value) if rest else int(value)}
    )
