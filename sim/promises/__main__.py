"""`python -m sim.promises`. The verdict goes to standard output, and is the exit code."""

import asyncio
import contextlib
import json
import math
import signal
import sys
from pathlib import Path
from typing import Any

import click

from sim.promises.aimed import AIMED_HOST_FAULTS
from sim.promises.everyday import MIN_AGE_SECONDS, Everyday, roaming
from sim.promises.external import RemoteOperator
from sim.promises.host_faults import HOST_FAULTS
from sim.promises.hosts import isolate
from sim.promises.judge.verdict import judge
from sim.promises.local import MOVE, SCHEDULE_NAMES, Trial, draw_faults, run_trial
from sim.promises.record import Recorder, now, read_record
from sim.promises.session import Load, Session, Site
from sim.servers.authority import Authority
from sim.target import Target
from sim.workloads.fleet import allow_many_files

_NEED_HOSTS = {*HOST_FAULTS, *AIMED_HOST_FAULTS}
_PATH = click.Path(path_type=Path)
_EXISTING = click.Path(exists=True, path_type=Path)


def _load_options(command: Any) -> Any:
    usual = Load()
    for option in (
        click.option("--seed", default=usual.seed),
        click.option("--rate", default=usual.rate, help="Events/s, besides two a second a room."),
        click.option("--rooms", type=click.IntRange(min=1), default=usual.rooms),
        click.option("--keep-newest", default=usual.keep_newest, help="For `cairn compact`."),
        click.option("--everyday", default=0.0, help="Events/s of that workload, run alongside."),
        click.option("--scale", default=0.001, help="Of its world."),
        click.option("--processes", type=click.IntRange(min=1), default=1, help="That offer it."),
        click.option("--press", is_flag=True, help="Fill the budget, so that the governor works."),
        click.option(
            "--write-off/--no-write-off", default=True, help="Keep a remote server away for 110 s."
        ),
    ):
        command = option(command)
    return command


def _load(everyday: float, scale: float, processes: int, **given: Any) -> Load:
    return Load(everyday=Everyday(everyday, scale, processes) if everyday else None, **given)


@click.group(context_settings={"show_default": True})
def cli() -> None:
    """Check that a cluster keeps its promises while its machines fail."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    allow_many_files()


@cli.command()
@_load_options
@click.option("--out", type=_PATH, required=True, help="A new directory for the record and logs.")
@click.option("--nodes", type=click.IntRange(min=3), default=5)
@click.option("--fronts", type=click.IntRange(min=1), default=1, help="Of each. 3 have roles.")
@click.option("--engine", default="rocksdb")
@click.option("--fault", "faults", type=click.Choice(SCHEDULE_NAMES), metavar="NAME", multiple=True)
@click.option("--draw", type=click.IntRange(min=0), default=3, help="Without --fault.")
@click.option(
    "--hosts", is_flag=True, help="Give each node a network, a disk and a clock. Needs root."
)
@click.option("--expire", is_flag=True, help="End with expired anchors. Needs --hosts.")
@click.option("--seconds", default=math.inf, help="Start no fault later than this.")
@click.option("--program", type=_EXISTING, help="Another build's `cairn` command.")
@click.option("--set", "settings", multiple=True, metavar="TABLE.KEY=VALUE", help="A setting.")
def local(
    out: Path,
    nodes: int,
    fronts: int,
    engine: str,
    faults: tuple[str, ...],
    draw: int,
    seconds: float,
    hosts: bool,
    expire: bool,
    program: Path | None,
    settings: tuple[str, ...],
    **given: Any,
) -> None:
    """Start a cluster here, and put it through faults that are named or drawn from the seed."""
    if out.exists():
        raise click.UsageError(f"{out} exists")
    load = _load(min_age_seconds=MIN_AGE_SECONDS if given["press"] else 0, **given)
    if hosts:
        isolate()
    elif expire or any(name.removeprefix(f"{MOVE}+") in _NEED_HOSTS for name in faults):
        raise click.UsageError("--expire and faults of networks, disks and clocks need --hosts")
    schedule = faults or draw_faults(load.seed, draw, hosts)
    trial = Trial(
        load,
        schedule,
        nodes,
        engine,
        settings={"processes.fronts": str(fronts)} | dict(s.partition("=")[::2] for s in settings),
        program=program,
        seconds=seconds,
        has_hosts=hosts,
        expire=expire,
    )
    click.echo(f"Faults: {trial.faults}", err=True)
    _conclude(run_trial(trial, out))


@cli.command()
@_load_options
@click.option("--out", type=_PATH, required=True, help="The file for the record.")
@click.option("--dir", "directory", type=_EXISTING, required=True, help="The cluster's directory.")
@click.option("--server-name", required=True)
@click.option("--addresses", required=True, help="The nodes' TLS ports, as host:port,host:port.")
@click.option("--ca", type=_EXISTING, required=True, help="Made by `sim certificate`.")
@click.option("--host", default="127.0.0.1", help="This machine, as the cluster reaches it.")
@click.option("--bind", default="127.0.0.1")
@click.option("--base-port", type=int, help="Of the scripted servers. By default, any free ones.")
@click.option("--seconds", default=60.0)
@click.option("--until", type=_PATH, help="End the load early once this file exists.")
@click.option("--moving-to", type=(_EXISTING, str), help="A standby's directory and addresses.")
def external(
    out: Path,
    directory: Path,
    server_name: str,
    addresses: str,
    ca: Path,
    host: str,
    bind: str,
    base_port: int | None,
    seconds: float,
    until: Path | None,
    moving_to: tuple[Path, str] | None,
    **given: Any,
) -> None:
    """Load and audit a running cluster. Faults come from outside, and end before the load does."""
    authority = Authority(ca)
    operator = RemoteOperator(directory)
    target = Target(server_name, _urls(addresses), authority.certificate)

    async def wait() -> None:
        click.echo("The load has begun", err=True)
        end, heir = now() + seconds, moving_to
        while now() < end and not (until and until.exists()):
            session.doors.lead_to_two_clusters = heir is not None
            await asyncio.sleep(1.0)
            if heir is None:
                continue
            if await asyncio.to_thread(operator.follow_move, heir[0]):
                session.turn_to(_urls(heir[1]))
                heir = None
                click.echo("The load has followed the move", err=True)

    with contextlib.closing(Recorder(out)) as recorder, roaming(target) as roamer:
        site = Site(roamer, authority.issue(host), host, bind, base_port)
        session = Session(_load(**given), site, operator, recorder)
        asyncio.run(session.run(wait))
    _conclude(out)


@cli.command("judge")
@click.argument("record", type=_EXISTING)
@click.option("--faults", type=_EXISTING, help='Lines of {"name": ..., "began": UNIX_TIME}.')
def judge_again(record: Path, faults: Path | None) -> None:
    """Judge a record, and time the faults that came from outside."""
    _conclude(record, faults)


def _urls(addresses: str) -> tuple[str, ...]:
    return tuple(f"https://{address}" for address in addresses.split(","))


def _conclude(path: Path, faults: Path | None = None) -> None:
    record = read_record(path)
    if faults:
        record["fault"] += map(json.loads, faults.read_text().splitlines())
    verdict = judge(record)
    click.echo(json.dumps(verdict, indent=1))
    sys.exit(0 if verdict["passed"] else 1)


if __name__ == "__main__":
    cli(prog_name="python -m sim.promises")
