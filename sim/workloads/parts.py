"""A run spread over several load machines, which share only a seed and a timetable."""

import time
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from sim.matrix.signing import Json
from sim.workloads.fleet import Fleet
from sim.workloads.report import report
from sim.workloads.spec import Spec, Stage
from sim.workloads.tally import Tally, combine
from sim.workloads.world import Census

_FORMAT = 1
_AUDIT_SECONDS = 5.0


class Part(msgspec.Struct):
    """What one machine saw."""

    format: int
    spec: Spec
    index: int
    count: int
    stages: list[Stage]
    tallies: list[Tally]


def server_names(census: Census, hosts: Sequence[str], base_port: int) -> tuple[str, ...]:
    """Cells go round the hosts. Ports differ even between hosts, so one may be listed twice."""
    return tuple(
        f"{hosts[census.cell_of_server(server) % len(hosts)]}:{base_port + server}"
        for server in census.all_servers
    )


def gateways(census: Census, host: str, base_port: int) -> tuple[str, ...]:
    """Their ports follow those of the servers."""
    first = base_port + len(census.all_servers)
    return tuple(f"{host}:{first + cell}" for cell in range(census.cells))


def timetable(start: float, loads: Sequence[tuple[float, float]], drain: float) -> list[Stage]:
    """Stages for these rates and lengths, each followed by time to drain and audit."""
    stages = []
    for number, (rate, seconds) in enumerate(loads, 1):
        stages.append(Stage(number, rate, seconds, start))
        start += seconds + drain + _AUDIT_SECONDS
    return stages


def follow(fleet: Fleet, stages: Sequence[Stage], drain_seconds: float) -> list[Tally]:
    """Ends at the first stage that this machine is late for: starting it would be a burst."""
    tallies = []
    for stage in stages:
        if time.time() > stage.start:
            break
        fleet.offer(stage)
        time.sleep(max(0.0, stage.start + stage.seconds + drain_seconds - time.time()))
        tallies.append(fleet.finish())
    return tallies


def save(
    path: Path, spec: Spec, index: int, count: int, stages: list[Stage], tallies: list[Tally]
) -> None:
    part = Part(_FORMAT, spec, index, count, stages, tallies)
    path.write_bytes(zlib.compress(msgspec.msgpack.encode(part)))


def merge(paths: Sequence[Path]) -> tuple[Spec, list[Json]]:
    """The report of each stage, that all the machines ran, from their files."""
    parts = [msgspec.msgpack.decode(zlib.decompress(p.read_bytes()), type=Part) for p in paths]
    first = parts[0]
    if any((p.format, p.spec, p.stages) != (_FORMAT, first.spec, first.stages) for p in parts):
        raise ValueError("these files are not from one run")
    if sorted(part.index for part in parts) != list(range(first.count)):
        raise ValueError(f"the run had {first.count} parts, and each is needed once")
    if not all(part.tallies for part in parts):
        raise ValueError("a machine was not set up by the start time")
    by_stage = zip(*(part.tallies for part in parts), strict=False)
    return first.spec, [
        report(stage, combine(tallies))
        for stage, tallies in zip(first.stages, by_stage, strict=False)
    ]
