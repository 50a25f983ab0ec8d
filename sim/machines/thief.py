"""Taking a third of every core, as a virtual machine's host does when it runs others.

A host does not yield to its guest's priorities, so the thieves run in the real-time class. Their
time counts as busy, and not as stolen, in what the kernel reports.
"""

import os
import sys
import time
from pathlib import Path

from sim.servers.processes import Programs

SHARE, PERIOD_SECONDS = 1 / 3, 0.015


def steal_cpu(thieves: Programs, log: Path) -> None:
    """Until `thieves` are stopped. Raises `PermissionError` without the right to that class."""
    for core in os.sched_getaffinity(0):
        thief = thieves.start([sys.executable, "-m", __name__], log)
        os.sched_setaffinity(thief.pid, [core])
        os.sched_setscheduler(thief.pid, os.SCHED_FIFO, os.sched_param(1))


def _steal(parent: int) -> None:
    while os.getppid() == parent:
        began = time.monotonic()
        while time.monotonic() < began + SHARE * PERIOD_SECONDS:
            pass
        time.sleep(max(0.0, began + PERIOD_SECONDS - time.monotonic()))


if __name__ == "__main__":
    _steal(os.getppid())
