"""Holding a node's processes to a memory cap, with no privileges.

The kernel refuses any one process more than the cap, and records each one's highest resident size.
Those peaks add up to at least what the node ever used, so nothing slips between two looks.
"""

import contextlib
import os
import resource
from collections import Counter
from pathlib import Path

import psutil


def peaks_by_group(groups: set[int], cap_bytes: int) -> Counter[int]:
    """Also caps the processes of these groups. Those that they start inherit it."""
    peaks = Counter[int]()
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            if (group := os.getpgid(pid)) in groups:
                resource.prlimit(pid, resource.RLIMIT_DATA, (cap_bytes, cap_bytes))
                peaks[group] += _peak_bytes(pid)
    return peaks


def largest_in(group: int) -> dict[str, int]:
    sizes = Counter[str]()
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error, ProcessLookupError, FileNotFoundError):
            if os.getpgid(process.pid) == group:
                modules = [word for word in process.cmdline() if word.startswith("cairn.")]
                sizes[modules[0] if modules else process.name()] += _peak_bytes(process.pid)
    return dict(sizes.most_common())


def _peak_bytes(pid: int) -> int:
    """Zero for a process that has ended."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM:"))
