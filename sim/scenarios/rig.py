"""What the scenarios share: a server to run against, ways to fill it, and gauges on it."""

import asyncio
import contextlib
import itertools
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import click
import psutil

from sim.clients import Client
from sim.matrix.events import JOIN_RULES, POWER_LEVELS, Event
from sim.matrix.signing import Json
from sim.remote.link import MAX_PDUS, Link
from sim.scenarios.chronicle import VERSION, Line
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn

PATIENCE_SECONDS = 900.0
"""For set-up, which is not what is being timed."""


class ScenarioError(RuntimeError):
    """The set-up failed, so nothing could be measured."""


@dataclass(frozen=True, slots=True)
class Setting:
    """Where a scenario runs."""

    directory: Path
    engine: str = "rocksdb"
    settings: dict[str, str] = field(default_factory=dict)
    cores: tuple[int, ...] = ()
    """The servers' own, if they have any."""

    def new_cairn(self, name: str, nodes: int, budget: str | None = None, shards: int = 0) -> Cairn:
        shutil.rmtree(self.directory / name, ignore_errors=True)
        return self.cairn(name, nodes, budget, shards)

    def cairn(self, name: str, nodes: int = 1, budget: str | None = None, shards: int = 0) -> Cairn:
        authority = Authority(self.directory / "ca")
        return Cairn(
            self.directory / name,
            authority,
            nodes=nodes,
            engine=self.engine,
            shards=shards,
            budget=budget,
            settings=self.settings,
            cores=self.cores,
        )


@dataclass(slots=True)
class Outcome:
    """A wrong answer is wrong on any machine. A missed limit may be the machine's doing."""

    figures: Json = field(default_factory=dict)
    wrong: list[str] = field(default_factory=list)
    missed: list[str] = field(default_factory=list)

    def require(self, holds: object, otherwise: str) -> None:
        if not holds:
            self.wrong.append(otherwise)

    def limit(self, name: str, value: float, most: float) -> None:
        if value > most:
            self.missed.append(f"{name} is {value:g}, over {most:g}")


class Signals:
    """Named moments that any number of processes can wait for."""

    def __init__(self, directory: Path) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        self._directory = directory

    def give(self, name: str) -> None:
        (self._directory / name).touch()

    async def wait(self, name: str) -> None:
        while not (self._directory / name).exists():
            await asyncio.sleep(0.25)


def progress(text: str) -> None:
    click.echo(f"{time.strftime('%H:%M:%S')} {text}", err=True)


async def open_line(host: Client, moderators: Sequence[str] = (), **options: object) -> Line:
    """A new public room, for remote users to join by sending their own events."""
    levels = {"users": dict.fromkeys(moderators, 100), "events": {}}
    room_id = await host.create_room(
        room_version=str(VERSION), power_level_content_override=levels, **options
    )
    tip = await host.send(room_id, {"msgtype": "m.text", "body": "Welcome"})
    state, now_ms = await host.state(room_id), time.time_ns() // 1_000_000
    # Clients are not told depths. Any that is too great does no harm.
    return Line(room_id, tip, 100, state[POWER_LEVELS], state[JOIN_RULES], {}, now_ms)


def batches(events: Iterable[Event], size: int = MAX_PDUS) -> Iterator[list[Event]]:
    remaining = iter(events)
    while batch := list(itertools.islice(remaining, size)):
        yield batch


async def feed(links: Sequence[Link], events: Iterable[Event]) -> None:
    """Send events while making the next ones, with a transaction under way on each link."""
    sending: list[asyncio.Task[dict[str, str]]] = []
    for link, batch in zip(
        itertools.cycle(links), itertools.chain(batches(events), [[]] * len(links))
    ):
        link.patience_seconds = PATIENCE_SECONDS
        must_wait = len(sending) == len(links) or (sending and not batch)
        if must_wait and (errors := await sending.pop(0)):
            raise ScenarioError(f"events were refused: {list(errors.items())[:3]}")
        if batch:
            sending.append(asyncio.create_task(link.send(batch)))
            await asyncio.sleep(0)


async def compact(server: Cairn, room_id: str, keep_newest: int) -> None:
    command = ("compact", *server.at_once, "--room", room_id, "--keep-newest", str(keep_newest))
    await asyncio.to_thread(server.run, *command, timeout_seconds=PATIENCE_SECONDS)


def shard_workers(server: Cairn) -> list[psutil.Process]:
    pids = [pid for name, pid in server.programs.cpu_by_process() if name == "shard_worker"]
    return [psutil.Process(pid) for pid in pids if psutil.pid_exists(pid)]


def cpu_seconds(processes: Iterable[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def largest_memory(processes: Iterable[psutil.Process]) -> int:
    return max(process.memory_info().rss for process in processes)


@contextlib.contextmanager
def sampling(measure: Callable[[], int], every_seconds: float) -> Iterator[list[int]]:
    """Gives a list that grows until the block ends."""
    samples, done = [measure()], threading.Event()

    def sample() -> None:
        due = time.monotonic()
        while not done.wait(max(0.0, (due := due + every_seconds) - time.monotonic())):
            samples.append(measure())

    thread = threading.Thread(target=sample, daemon=True)
    thread.start()
    try:
        yield samples
    finally:
        done.set()
        thread.join()
        samples.append(measure())
