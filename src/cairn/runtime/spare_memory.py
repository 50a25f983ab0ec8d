"""Holding every memory class to what the process can still get.

The classes' own limits add up to more than a small machine has, and few are ever full at once.
So they are not divided up in advance. Each may grow by a part of what is spare just now.
"""

import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from cairn.runtime.memory import CLASSES, KIB, MIB

INTERVAL_S = 0.25
MARGIN_BYTES = 64 * MIB
"""Left for what no class counts, such as a reply that is being put together."""
GROWTH_SHARE = 1 / 4
"""Of what is spare, for one class until the next look. Other classes and processes grow too."""
LEAST_BYTES = 32 * MIB
"""No class is held below this, so the largest request can still be served."""

PROC, CGROUPS = Path("/proc"), Path("/sys/fs/cgroup")


async def fit_classes() -> None:
    if (spare := min(_spare_bytes(), default=None)) is None:
        return
    growth = int(max(0, spare - MARGIN_BYTES) * GROWTH_SHARE)
    for each in CLASSES.values():
        if not each.is_fixed:
            each.limit_bytes = min(each.most_bytes, max(LEAST_BYTES, each.used_bytes + growth))


def _spare_bytes() -> Iterator[int]:
    """Under each limit that can be read: the machine's, the process's, and its control groups'."""
    with suppress(OSError, ValueError, KeyError):
        yield _numbers(PROC / "meminfo")["MemAvailable"] * KIB
    for kind, field in ((resource.RLIMIT_DATA, "VmData"), (resource.RLIMIT_AS, "VmSize")):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            with suppress(OSError, ValueError, KeyError):
                yield limit - _numbers(PROC / "self/status")[field] * KIB
    for group in _own_groups():
        with suppress(OSError, ValueError, KeyError):  # No limit is written as "max".
            limit = int((group / "memory.max").read_text())
            used = _numbers(group / "memory.stat")
            yield limit - used["anon"] - used["shmem"]


def _own_groups() -> list[Path]:
    with suppress(OSError):
        for line in (PROC / "self/cgroup").read_text().splitlines():
            if line.startswith("0::"):
                own = Path(line.removeprefix("0::").lstrip("/"))
                return [CGROUPS / each for each in (own, *own.parents)]
    return []


def _numbers(path: Path) -> dict[str, int]:
    rows = (line.split() for line in path.read_text().splitlines())
    return {row[0].rstrip(":"): int(row[1]) for row in rows if row[1:] and row[1].isdigit()}
