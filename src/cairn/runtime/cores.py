"""The cores that this process may use, and how much they are used by anyone."""

import math
import os
import zlib
from contextlib import suppress
from pathlib import Path

from cairn.runtime.clock import monotonic_s

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def usable_cores() -> int:
    cores = len(os.sched_getaffinity(0))
    with suppress(OSError, ValueError):
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        cores = min(cores, math.ceil(int(quota) / int(period)))
    return cores


def cores_mark() -> int:
    """Equal in processes that may use the same cores of the same machine."""
    return zlib.crc32(f"{machine_boot()} {sorted(os.sched_getaffinity(0))}".encode())


def machine_boot() -> str:
    """Cloned machines may share either part."""
    with suppress(OSError):
        return os.uname().nodename + Path("/proc/sys/kernel/random/boot_id").read_text()
    return os.uname().nodename


def machine_busy_s() -> float:
    """A clock that keeps time while every usable core is busy, and stands while all are idle.

    It errs towards busy. A quota is set against all the work on the cores that it is taken from,
    and a system that does not tell of idle time has none.
    """
    return (len(os.sched_getaffinity(0)) * monotonic_s() - machine_idle_s()) / usable_cores()


def machine_idle_s() -> float:
    """The sum over the cores that this process may run on."""
    names, idle_ticks = {b"cpu%d" % core for core in os.sched_getaffinity(0)}, 0
    with suppress(OSError, ValueError), open("/proc/stat", "rb") as lines:
        for line in lines:
            if not line.startswith(b"cpu"):
                break
            name, _, _, _, idle, waiting_for_disk, _ = line.split(maxsplit=6)
            if name in names:
                idle_ticks += int(idle) + int(waiting_for_disk)
    return idle_ticks / _TICKS_PER_S
