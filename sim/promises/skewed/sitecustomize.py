"""Shifts Python's wall clock by the seconds in the file `CLOCK_SHIFT_FILE`, which may change.

Linux has no namespace for the wall clock. etcd and RocksDB keep the true time.
A shard leaves a jump out of ages. The file's second number says that this one stands for time that
has really passed, and then it counts as no jump.
"""

import mmap
import os
import sys
import time

with open(os.environ["CLOCK_SHIFT_FILE"], "rb") as _file:
    _shift = memoryview(mmap.mmap(_file.fileno(), 16, access=mmap.ACCESS_READ)).cast("q")
_true_ns = time.time_ns


def _time_ns() -> int:
    seconds, has_passed = _shift
    if has_passed and (ages := sys.modules.get("cairn.cluster.shard.ages")):
        vars(ages)["TOLERANCE_MS"] = 2000 * seconds
    return _true_ns() + seconds * 10**9


time.time_ns = _time_ns
time.time = lambda: time.time_ns() / 1e9
