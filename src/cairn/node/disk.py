"""Measuring a node's use of disk, as `du` would."""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path

from cairn.cluster.deployment.reports import SET_ASIDE
from cairn.runtime.clock import cpu_s, monotonic_s
from cairn.storage.files import NotingFailures, allocated_bytes

PARTS = ("log", "engines", "vault", "process-logs")
FRESH_S = 0.2
REST_FACTOR = 20
"""A measurement is reused for this many times as much CPU as it took. Waiting for a busy machine
is not counted, as that is when the disks fill fastest."""
LONGEST_REST_S = 1.0
"""Pacing relies on readings that are under two seconds old."""

Counters = Mapping[str, Callable[[], int]]
"""For parts that have too many files to walk, and that keep their own count."""


class SetAsideMeter:
    """It can have as many files as the vault, so no other reading waits for a walk of it."""

    def __init__(self, path: Path) -> None:
        self._path, self._size, self._stale_at = path, 0, 0.0
        self._measuring: asyncio.Task[None] | None = None

    async def part(self) -> dict[str, int]:
        if monotonic_s() > self._stale_at and (not self._measuring or self._measuring.done()):
            self._measuring = asyncio.create_task(asyncio.to_thread(self._measure))
            await asyncio.wait([self._measuring], timeout=FRESH_S)
        return {SET_ASIDE: self._size} if self._size else {}

    def _measure(self) -> None:
        started, failures = cpu_s(), list[OSError]()
        # A fragment there is a link, which the vault counts until it deletes its own.
        size = allocated_bytes(self._path, failures, with_shared=False)
        self._size = max(size, self._size) if failures else size
        self._stale_at = monotonic_s() + max(FRESH_S, (cpu_s() - started) * REST_FACTOR)


class DiskMeter:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.counters: Counters = {}
        self._set_aside = SetAsideMeter(directory / SET_ASIDE)
        self.failure = ""
        """Why the last measurement left something out."""
        self._parts: dict[str, int] = {}
        self._stale_at = 0.0
        self._measuring: asyncio.Task[None] | None = None

    async def parts(self) -> dict[str, int]:
        """Waits only a moment for a new measurement, as a busy disk can be slow to answer."""
        if monotonic_s() > self._stale_at and (not self._measuring or self._measuring.done()):
            self._measuring = asyncio.create_task(self._measure())
        if self._measuring:
            await asyncio.wait([self._measuring], timeout=FRESH_S if self._parts else None)
        return self._parts | await self._set_aside.part()

    async def _measure(self) -> None:
        failures: dict[str, list[OSError]] = {}

        def timed() -> tuple[dict[str, int], float]:
            started = cpu_s()
            return measure_parts(self._directory, self.counters, failures), cpu_s() - started

        parts, cost_s = await asyncio.to_thread(timed)
        self.failure = ""
        for part, errors in failures.items():
            if errors:  # What cannot be read has not gone.
                parts[part] = max(parts[part], self._parts.get(part, 0))
                self.failure = str(errors[0])
        self._parts = parts
        self._stale_at = monotonic_s() + min(max(FRESH_S, cost_s * REST_FACTOR), LONGEST_REST_S)


def measure_parts(
    directory: Path,
    counters: Counters | None = None,
    failures: dict[str, list[OSError]] | None = None,
) -> dict[str, int]:
    """All that can be read, except what is set aside. The rest goes in `failures`, by part."""
    parts, failures = dict.fromkeys((*PARTS, "other"), 0), {} if failures is None else failures
    children: list[Path] = []
    with NotingFailures(errors := list[OSError]()):
        parts["other"] = directory.stat().st_blocks * 512
        children = [child for child in directory.iterdir() if child.name != SET_ASIDE]
    failures.update({part: list(errors) for part in parts})
    for child in children:
        part = child.name if child.name in PARTS else "other"
        with NotingFailures(failures[part]):
            counter = counters.get(child.name) if counters else None
            parts[part] += counter() if counter else allocated_bytes(child, failures[part])
    strays = min(_beside_engines(directory / "engines", failures["engines"]), parts["engines"])
    return parts | {"engines": parts["engines"] - strays, "other": parts["other"] + strays}


def _beside_engines(folder: Path, failures: list[OSError]) -> int:
    """History may have to pay for what the engines take, and must not for a file among them."""
    with NotingFailures(failures):
        strays = [each for each in folder.iterdir() if not (each.name.isdigit() and each.is_dir())]
        return sum(allocated_bytes(each, failures) for each in strays)
    return 0
