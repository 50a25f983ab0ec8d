"""`python -m sim.moving`: move a server under a workload, while it compacts."""

import asyncio
import contextlib
import json
import signal
import sys
from pathlib import Path
from typing import Any

import click

from sim.matrix.signing import Json
from sim.moving.large_room import LargeRoom
from sim.moving.trial import Plan, Trial
from sim.options import Options, workload_options
from sim.remote.federation import Federation
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.target import Target
from sim.workloads.bench import Bench

_EXISTING = click.Path(exists=True, path_type=Path)


@click.command(context_settings={"show_default": True})
@workload_options
@click.option("--rate", type=click.FloatRange(min=0, min_open=True), required=True)
@click.option("--to-nodes", type=click.IntRange(min=1), default=1, help="cairn: the new cluster's.")
@click.option("--to-engine", default="rocksdb", help="cairn: the new cluster's.")
@click.option(
    "--clusters",
    type=(_EXISTING, _EXISTING),
    metavar="OLD NEW",
    help="external: copies of the two clusters' directories.",
)
@click.option("--large-room", type=_EXISTING, help="external: from sim.moving.large_room.")
@click.option("--keep-newest", default=500, help="Events that compaction leaves in a room.")
@click.option("--copy-rate", default="100MB", help="For cairn move start --rate.")
def main(
    rate: float,
    to_nodes: int,
    to_engine: str,
    clusters: tuple[Path, Path] | None,
    large_room: Path | None,
    keep_newest: int,
    copy_rate: str,
    **given: Any,
) -> None:
    """Offer load before a move, during its copy and its cutover, and afterwards."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    options = Options(**given)
    if options.target != ("external" if clusters else "cairn") or (large_room and not clusters):
        raise click.UsageError("give --target cairn, or --target external with --clusters")
    with options.prepare() as (fleet, old), contextlib.ExitStack() as running:
        if isinstance(old, Cairn):
            new = running.enter_context(_standby(old, to_nodes, to_engine, options.budget))
            target, directories = Target.of(old), (old.data, new.data)
        elif clusters:
            target, directories = options.external_target(), clusters
        plan = Plan(
            target, *directories, rate, options.warmup, options.seconds, keep_newest, copy_rate
        )
        outcome = asyncio.run(_run(plan, Bench(fleet, None, options.drain), options, large_room))
    click.echo(json.dumps(outcome, indent=2))
    sys.exit(0 if outcome["passed"] else 1)


def _standby(old: Cairn, nodes: int, engine: str, budget: str | None) -> Cairn:
    return Cairn(
        old.directory / "new",
        old.authority,
        nodes=nodes,
        engine=engine,
        budget=budget,
        settings=old.settings,
        standby=True,
    )


async def _run(plan: Plan, bench: Bench, options: Options, large_room: Path | None) -> Json:
    if large_room is None or options.ca is None:
        return await Trial(plan, bench, None).run()
    room, identity = LargeRoom.load(large_room), Authority(options.ca).issue(options.host_list[0])
    with Federation(identity, plan.target, bind=options.bind) as federation:
        link = federation.link(await federation.add_server(room.servers[0]))
        return await Trial(plan, bench, (link, room)).run()


if __name__ == "__main__":
    main(prog_name="python -m sim.moving")
