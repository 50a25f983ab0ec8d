"""`python -m sim`. Figures go to standard output as JSON, and progress to standard error."""

import dataclasses
import json
import signal
import sys
from pathlib import Path
from typing import Any

import click

from sim.comparison.command import compare
from sim.machines.abuse import abuse_on_machines
from sim.machines.command import machines
from sim.matrix.signing import Json
from sim.options import Options, workload_options
from sim.scenarios.command import scenario
from sim.sends import sends
from sim.servers.authority import Authority
from sim.servers.processes import LaunchError
from sim.verdict import conclude
from sim.workloads import bench, parts
from sim.workloads.fleet import GeneratorError

_RATE = click.FloatRange(min=0, min_open=True)
_rates = click.option(
    "--rate", "rates", type=_RATE, multiple=True, required=True, help="Events/s; may be repeated."
)


@click.group(context_settings={"show_default": True})
def cli() -> None:
    """Drive a Matrix homeserver with a scripted federation, and check every answer."""


@cli.command()
@workload_options
@_rates
def run(rates: tuple[float, ...], **given: Any) -> None:
    """Offer load at each rate in turn. Fails if anything is wrong or undelivered."""
    options = Options(**given)
    with options.prepare() as (fleet, server):
        runner = bench.Bench(fleet, server, options.drain, options.meddling(server))
        warmup = [_stage(runner, rates[0], options.warmup)] if options.warmup else []
        stages = [_stage(runner, rate, options.seconds) for rate in rates]
    conclude(options.spec, options.target, warmup, stages, must_complete=True)


@cli.command()
@workload_options
@click.option("--rate", type=_RATE, required=True, help="Events/s to try first.")
@click.option("--precision", default=0.1, help="Stop when a rate this much higher has failed.")
def search(rate: float, precision: float, **given: Any) -> None:
    """Find the highest rate that holds the latency limits. Fails if any answer is wrong."""
    options = Options(**given)
    stages: list[Json] = []
    with options.prepare() as (fleet, server):
        runner = bench.Bench(fleet, server, options.drain, options.meddling(server))
        warmup = [_stage(runner, rate, options.warmup)] if options.warmup else []

        def holds(trial: float) -> bool:
            stages.append(_stage(runner, trial, options.seconds))
            return bool(stages[-1]["limits_held"])

        bench.search(holds, rate, precision)
    conclude(options.spec, options.target, warmup, stages, must_complete=False)


@cli.command()
@workload_options
@_rates
@click.option("--index", type=click.IntRange(min=0), required=True, help="Our place in --hosts.")
@click.option("--start-at", type=float, required=True, help="Unix time, after every set-up.")
@click.option("--out", type=click.Path(path_type=Path), required=True, help="For `merge`.")
@click.option("--stage", "lengths", type=_RATE, multiple=True, help="Seconds, for each rate.")
def part(
    rates: tuple[float, ...],
    lengths: tuple[float, ...],
    index: int,
    start_at: float,
    out: Path,
    **given: Any,
) -> None:
    """Be one of several load machines, all given the same workload options."""
    options = dataclasses.replace(Options(**given), target="external")
    lengths += (options.seconds,) * len(rates)
    loads = [(rates[0], options.warmup), *zip(rates, lengths, strict=False)]
    stages = parts.timetable(start_at, loads, options.drain)
    with options.prepare(index) as (fleet, _):
        tallies = parts.follow(fleet, stages, options.drain)
    parts.save(out, options.spec, index, len(options.host_list), stages, tallies)
    if len(tallies) < len(stages):
        raise click.ClickException(f"late for stage {len(tallies) + 1}; earlier ones are saved")


@cli.command()
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def merge(files: tuple[Path, ...]) -> None:
    """Report on a run from the files that its parts wrote."""
    try:
        spec, (warmup, *stages) = parts.merge(files)
    except ValueError as error:
        raise click.ClickException(str(error)) from None
    if not stages:
        raise click.ClickException("the run ended after its warm-up")
    conclude(spec, "external", [warmup], stages, must_complete=True)


@cli.command()
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("hosts", nargs=-1)
def certificate(directory: Path, hosts: tuple[str, ...]) -> None:
    """Issue a certificate for HOSTS from the test CA in DIRECTORY, which is made if need be."""
    authority = Authority(directory)
    files = dataclasses.asdict(authority.issue(*hosts)) | {"ca": authority.certificate}
    click.echo(json.dumps(files, default=str, indent=2))


cli.add_command(compare)
cli.add_command(machines)
cli.add_command(abuse_on_machines)
cli.add_command(scenario)
cli.add_command(sends)


def main() -> None:
    # Ending by exception lets the context managers stop the servers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    try:
        cli(prog_name="python -m sim")
    except (GeneratorError, LaunchError) as error:
        sys.exit(f"Error: {error}")


def _stage(runner: bench.Bench, rate: float, seconds: float) -> Json:
    result = runner.run(rate, seconds)
    latencies = result["latency_ms"]
    p99 = [latencies[name] and latencies[name]["p99"] for name in ("reply", "sync", "remote")]
    verdict = "held" if result["limits_held"] else "missed"
    faults = [f"; not {quality}" for quality in ("correct", "complete") if not result[quality]]
    click.echo(
        f"{rate:g}/s for {seconds:g} s: {result['readable_per_second']}/s readable, "
        f"p99 {p99} ms, limits {verdict}{''.join(faults)}",
        err=True,
    )
    return result
