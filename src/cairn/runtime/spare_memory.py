"""Holding every memory class to what the process can still get.

The classes' own limits add up to more than a small machine has, and few are ever full at once.
So they are not divided up in advance. Each may grow by a part of what is spare just now.
When even the margin is being used up, caches give back what they hold, and then work under way is
refused.
"""

import re
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import AMPLE_BYTES, CLASSES, KIB, MIB, MemoryClass

INTERVAL_S = 0.25
PLENTY_BYTES, PLENTY_REST_S = 4096 * MIB, 0.9
"""With so much spare, looks are a second apart: a node cannot use it up in that time."""
MARGIN_BYTES = 64 * MIB
"""Left for what no class counts, such as a reply that is being put together."""
GROWTH_SHARE = 1 / 4
"""Of what is spare, for one class until the next look. Other classes and processes grow too."""
SHEDDING_STEP_BYTES = 8 * MIB
"""Caches are halved each time that so much more of the margin has gone."""
RESERVE_BYTES = 16 * MIB
"""The last of the margin, which is kept for small requests."""
MARGIN_SHARE = AMPLE_BYTES / (MARGIN_BYTES - RESERVE_BYTES)
"""Of the rest of the margin, for one class of work under way until the next look."""

PROC, CGROUPS = Path("/proc"), Path("/sys/fs/cgroup")


class Fitter:
    def __init__(self) -> None:
        self._shed_below = MARGIN_BYTES
        """The allocator keeps what caches drop and uses it again, so a shortage that gets no worse
        is no reason to drop more."""
        self._rest_until = 0.0

    async def fit_classes(self) -> None:
        if monotonic_s() < self._rest_until or (spare := min(_spare_bytes(), default=None)) is None:
            return
        if spare > PLENTY_BYTES:
            self._rest_until = monotonic_s() + PLENTY_REST_S
        must_shed = spare < self._shed_below
        next_line = min(MARGIN_BYTES, spare - SHEDDING_STEP_BYTES)
        self._shed_below = next_line if must_shed else max(self._shed_below, next_line)
        for each in list(CLASSES.values()):
            limit = min(each.most_bytes, max(each.least_bytes, _limit(each, spare, must_shed)))
            before, each.limit_bytes = each.limit_bytes, limit
            if each.refit and limit != before:
                each.refit()


def _limit(each: MemoryClass, spare: int, must_shed: bool) -> int:
    held = each.used_bytes if each.is_counted else each.limit_bytes
    if each.refit and must_shed:
        return held // 2
    if each.is_fixed and spare > MARGIN_BYTES // 2:
        return each.most_bytes
    usual = held + int(max(0, spare - MARGIN_BYTES) * GROWTH_SHARE)
    if each.refit or each.is_fixed:
        return usual
    from_margin = held + int((spare - RESERVE_BYTES) * MARGIN_SHARE)
    return min(max(usual, AMPLE_BYTES), from_margin)


def has_room_for(size: int) -> bool:
    """For one large allocation that no class counts. It costs a look at the system's figures."""
    return all(spare - RESERVE_BYTES >= size for spare in _spare_bytes())


def total_bytes() -> int | None:
    """All that this process and its children may have together, if that can be read."""
    totals = []
    with suppress(OSError, ValueError, KeyError):
        totals.append(_sum_of(PROC / "meminfo", "MemTotal") * KIB)
    for group in _own_groups():
        with suppress(OSError, ValueError):
            totals.append(int((group / "memory.max").read_text()))
    return min(totals, default=None)


def _spare_bytes() -> Iterator[int]:
    """Under each limit that can be read: the machine's, the process's, and its control groups'."""
    with suppress(OSError, ValueError, KeyError):
        yield _sum_of(PROC / "meminfo", "MemAvailable") * KIB
    for kind, field in ((resource.RLIMIT_DATA, "VmData"), (resource.RLIMIT_AS, "VmSize")):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            with suppress(OSError, ValueError, KeyError):
                yield limit - _sum_of(PROC / "self/status", field) * KIB
    for group in _own_groups():
        with suppress(OSError, ValueError, KeyError):  # No limit is written as "max".
            limit = int((group / "memory.max").read_text())
            yield limit - _sum_of(group / "memory.stat", "anon", "shmem")


def _own_groups() -> list[Path]:
    with suppress(OSError):
        for line in (PROC / "self/cgroup").read_text().splitlines():
            if line.startswith("0::"):
                own = Path(line.removeprefix("0::").lstrip("/"))
                return [CGROUPS / each for each in (own, *own.parents)]
    return []


def _sum_of(path: Path, *fields: str) -> int:
    """Of the numbers on the lines that begin with these names."""
    pattern = rf"^(?:{'|'.join(fields)}):?\s+(\d+)".encode()
    numbers = re.findall(pattern, path.read_bytes(), re.MULTILINE)
    if len(numbers) != len(fields):
        raise KeyError(fields)
    return sum(map(int, numbers))
