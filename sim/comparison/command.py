"""`python -m sim compare`."""

import asyncio
import json
import sys
from pathlib import Path

import click

from sim.comparison.trial import Size, Trial
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.servers.homeserver import Homeserver
from sim.servers.launching import launched
from sim.servers.synapse_tuned import TunedSynapse

_COUNT = click.IntRange(min=1)


@click.command()
@click.option("--target", type=click.Choice(["cairn", "synapse"]), default="cairn")
@click.option("--seed", type=click.IntRange(min=0), default=1)
@click.option("--members", type=click.IntRange(min=10), default=500, help="Remote, in the room.")
@click.option("--messages", type=click.IntRange(min=100), default=1000, help="Of its history.")
@click.option("--late", type=click.IntRange(min=20), default=500, help="Events in the late queue.")
@click.option("--samples", type=_COUNT, default=40, help="Of each kind of request.")
@click.option("--cores", type=_COUNT, help="Pin the server to this many; the load gets the rest.")
@click.option("--program", type=click.Path(path_type=Path), help="Another build's `cairn` command.")
def compare(target: str, seed: int, cores: int | None, program: Path | None, **size: int) -> None:
    """Time one room's sends, syncs, scrollback, joins and late queue. Fails if any is wrong."""

    def server(directory: Path) -> Homeserver:
        authority = Authority(directory / "ca")
        if target == "synapse":
            return TunedSynapse(directory, authority, workers=True)
        return Cairn(directory, authority, program=program)

    with launched(server, None, cores) as running:
        outcome = asyncio.run(Trial(running, Size(**size), seed).run())
    summary = {"target": target, "seed": seed, **size, **outcome.figures, "wrong": outcome.wrong}
    click.echo(json.dumps(summary, indent=2))
    sys.exit(bool(outcome.wrong))
