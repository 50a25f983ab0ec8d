"""The `everyday` workload, run through the same faults as the checker's own traffic.

It has processes of its own and checks its own answers. The record gets its report.
"""

import asyncio
import contextlib
import itertools
import math
import tempfile
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import orjson

from sim.matrix.signing import Json
from sim.promises import doors
from sim.promises.record import Recorder, now
from sim.servers.authority import Identity
from sim.target import Target, trusting
from sim.wire.client import HttpClient, Response
from sim.wire.retry import persist
from sim.workloads.fleet import Fleet
from sim.workloads.report import is_complete, report
from sim.workloads.spec import Site, Spec, Stage
from sim.workloads.trail import note_attempt
from sim.workloads.world import Census

DRAIN_SECONDS = 120.0
"""How long deliveries may lag behind the end of the load."""
READER_LAG_SECONDS = 90.0
"""Compaction by hand leaves this much of the busiest room: a reader cannot get what is gone."""
MIN_AGE_SECONDS = 45
"""The same for the governor, in a local trial that presses it."""
_LONGEST_STAGE_SECONDS = 100_000.0
_FIRST_WRITE_WAIT_SECONDS = 5.0
_READ_WAIT_SECONDS = 35.0


@dataclass(frozen=True, slots=True)
class Everyday:
    rate: float
    scale: float = 0.001
    processes: int = 1

    @property
    def census(self) -> Census:
        return Census.at(self.scale)

    @property
    def keep_newest(self) -> int:
        busiest_share = 1 / sum(1 / rank for rank in range(1, self.census.rooms + 1))
        return math.ceil(self.rate * busiest_share * READER_LAG_SECONDS)


@dataclass(frozen=True, slots=True)
class RoamingTarget(Target):
    """Its parties have the checker's patience, and follow a move."""

    signpost: Path
    """Lists the URLs that are in use now, for all processes."""

    @property
    def waits(self) -> Path:
        """Has a line for each request, of any process, that waited long."""
        return self.signpost.with_name("waits")

    def connect(self, first: int = 0) -> HttpClient:
        return _RoamingClient(self, first)

    def point_to(self, urls: Sequence[str]) -> None:
        draft = self.signpost.with_suffix(".draft")
        draft.write_text("\n".join(urls))
        draft.replace(self.signpost)


class _RoamingClient(HttpClient):
    def __init__(self, target: RoamingTarget, first: int) -> None:
        self._signpost = target.signpost
        self._waits = target.waits
        super().__init__(self._read_signpost(), trusting(target.ca_certificate), first)

    async def request(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        authorization: str | None = None,
        timeout_seconds: float = 60.0,
    ) -> Response:
        """A power cut closes no connection, so a write that may be repeated does not wait long."""
        may_repeat = method == "PUT" or "/receipt/" in path
        first = _FIRST_WRITE_WAIT_SECONDS if may_repeat else _READ_WAIT_SECONDS
        waits = (min(first * attempt, timeout_seconds) for attempt in itertools.count(1))
        wait, once = next(waits), super().request

        async def attempt() -> Response:
            nonlocal wait
            node, began = self._url.netloc, time.time()
            try:
                left = doors.with_time_left(path, asked)
                response = await once(method, left, body, authorization, wait)
            except OSError as error:
                note_attempt(node, began, type(error).__name__)
                wait = next(waits) if isinstance(error, TimeoutError) else wait
                self._urls = self._read_signpost()
                raise
            note_attempt(node, began, response.status)
            return response

        asked = now()
        try:
            return await persist(attempt, doors.PATIENCE_SECONDS)
        finally:
            if waited := doors.notable_wait(method, path, asked):
                with self._waits.open("ab") as file:
                    file.write(orjson.dumps(waited) + b"\n")

    def _read_signpost(self) -> list[str]:
        return self._signpost.read_text().split()


@contextlib.contextmanager
def roaming(target: Target) -> Iterator[RoamingTarget]:
    with tempfile.TemporaryDirectory(prefix="promises-") as directory:
        signpost = Path(directory) / "urls"
        result = RoamingTarget(target.server_name, target.urls, target.ca_certificate, signpost)
        result.point_to(target.urls)
        yield result


class Crowd:
    """Set up, started and stopped by the session. `names` are those of its scripted servers."""

    def __init__(
        self,
        everyday: Everyday,
        seed: int,
        target: RoamingTarget,
        names: Sequence[str],
        identity: Identity,
        bind: str,
        trails: Path,
    ) -> None:
        self._everyday = everyday
        self._spec = Spec("everyday", seed, everyday.census)
        self._site = Site(target, tuple(names), identity, bind, trails)
        self._until = target.signpost.with_name("until")
        self._waits = target.waits
        self._waits.touch()

    @contextlib.asynccontextmanager
    async def running(self, recorder: Recorder) -> AsyncIterator[None]:
        """The load begins on entry. After `stop`, the exit waits for its deliveries."""
        cells, loop = range(self._spec.census.cells), asyncio.get_running_loop()
        with (
            ThreadPoolExecutor(1) as thread,
            Fleet(self._spec, self._site, cells, self._everyday.processes) as fleet,
        ):
            await loop.run_in_executor(thread, fleet.set_up)
            outcome = loop.run_in_executor(thread, self._offer, fleet)
            try:
                yield
            except BaseException:
                outcome.cancel()  # Or it would report the death of the processes that we now kill.
                raise
            summary, late_replies = await outcome
            recorder.note("everyday", **summary)
            for waited in (
                *late_replies,
                *map(orjson.loads, self._waits.read_bytes().split(b"\n")[:-1]),
            ):
                recorder.note("waited", **waited)

    def stop(self) -> None:
        self._until.touch()

    def _offer(self, fleet: Fleet) -> tuple[Json, list[Json]]:
        """Gives the report, and each second's longest wait for a reply, from when it was due."""
        rate, began = self._everyday.rate, time.time()
        fleet.offer(Stage(1, rate, _LONGEST_STAGE_SECONDS, began, str(self._until)))
        seconds, ended = round(time.time() - began), now()
        while not is_complete(fleet.tally()) and now() < ended + DRAIN_SECONDS:
            time.sleep(2.0)
        drained = {"drained_after_s": round(now() - ended, 1)}
        tally = fleet.finish()
        late_replies = [
            {"request": "an event of the load", "began": began + due, "ended": began + due + lag}
            for due, lag in tally.longest_reply_by_second.items()
        ]
        return report(Stage(1, rate, seconds, began), tally) | drained, late_replies
