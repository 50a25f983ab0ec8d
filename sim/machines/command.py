"""`python -m sim machines`."""

import json
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any, get_args

import click

from sim.machines.plan import Action, Fault, Plan
from sim.machines.roles import take_part
from sim.matrix.signing import Json
from sim.options import Options, workload_options
from sim.summary import line
from sim.verdict import conclude

_POSITIVE = click.FloatRange(min=0, min_open=True)


@click.command()
@workload_options
@click.option("--storage", required=True, help="The storage machines, with commas.")
@click.option("--fronts", default="", help="The front machines, with commas.")
@click.option("--network", required=True, help="The load machines' network, such as 10.0.0.0/24.")
@click.option(
    "--stage",
    "stages",
    type=(_POSITIVE, _POSITIVE),
    multiple=True,
    required=True,
    metavar="RATE SECONDS",
    help="May be repeated. The warm-up has the first rate.",
)
@click.option(
    "--fault",
    "faults",
    type=(click.IntRange(min=1), float, click.Choice(get_args(Action)), str),
    multiple=True,
    metavar="STAGE SECOND ACTION HOSTS",
    help="Kill, stop by SIGTERM, freeze, thaw or start these hosts' nodes. "
    "Or slow: take a third of those machines' CPU for the rest of the run, which needs root.",
)
@click.option(
    "--preload",
    type=(click.IntRange(min=0), click.IntRange(min=0)),
    metavar="ANCHORS BLOBS",
    help="First give the cluster this many made-up anchors and blobs.",
)
@click.option("--start", metavar="COMMAND", help="Runs a command on a machine: 'ssh {host}'.")
@click.option("--host", help="Play this machine's part, and leave the others to be started.")
@click.option("--meeting-port", default=11900, help="On the first of --hosts.")
def machines(
    storage: str,
    fronts: str,
    network: str,
    stages: tuple[tuple[float, float], ...],
    faults: tuple[tuple[int, float, Action, str], ...],
    preload: tuple[int, int] | None,
    start: str | None,
    host: str | None,
    meeting_port: int,
    **given: Any,
) -> None:
    """Set up a new cluster on several machines, load it from --hosts, and report.

    Every machine needs this checkout at this path, and --dir must not exist there.
    """
    options = Options(**given)
    if options.directory is None or not (start or host):
        raise click.UsageError("give --dir, and either --start or --host")
    plan = Plan(
        options,
        storage.split(","),
        fronts.split(",") if fronts else [],
        network,
        [(stages[0][0], options.warmup), *stages],
        [Fault(stage, at, action, hosts.split(",")) for stage, at, action, hosts in faults],
        options.directory.resolve(),
        preload,
    )
    _check(plan, host)
    if host:
        _play(plan, host, meeting_port)
    elif start:
        sys.exit(_start_everywhere(start, plan.hosts))


def _check(plan: Plan, host: str | None) -> None:
    if len(set(plan.hosts)) < len(plan.hosts) or (host and host not in plan.hosts):
        raise click.UsageError("name each machine once, in --hosts, --storage or --fronts")
    for fault in plan.faults:
        is_in_time = fault.stage < len(plan.loads) and fault.second < plan.loads[fault.stage][1]
        if not is_in_time or set(fault.hosts) - set(plan.servers):
            raise click.UsageError(f"{fault} names no such stage, second or machine")


def _play(plan: Plan, host: str, port: int) -> None:
    reports: list[Json] = []

    def keep(stage: Json) -> None:
        reports.append(stage)
        (plan.directory / "stages.json").write_text(json.dumps(reports))
        click.echo(line(stage), err=True)

    plan.directory.mkdir(parents=True)
    take_part(plan, host, port, keep)
    if reports:
        conclude(plan.options.spec, "cairn", reports[:1], reports[1:], must_complete=True)


def _start_everywhere(start: str, hosts: list[str]) -> int:
    def words(host: str) -> list[str]:
        own = shlex.join([sys.executable, "-m", "sim", *sys.argv[1:], "--host", host])
        script = f"cd {shlex.quote(str(Path.cwd()))} && {own}"
        return [*shlex.split(start.format(host=host)), script]

    parts = [subprocess.Popen(words(host), stdin=subprocess.DEVNULL) for host in hosts]
    return max(abs(part.wait()) for part in parts)
