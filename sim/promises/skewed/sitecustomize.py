"""Shifts Python's wall clock by the seconds in the file `CLOCK_SHIFT_FILE`, which may change.

Linux has no namespace for the wall clock. etcd and RocksDB keep the true time.
"""

import mmap
import os
import time

with open(os.environ["CLOCK_SHIFT_FILE"], "rb") as _file:
    _shift_seconds = memoryview(mmap.mmap(_file.fileno(), 8, access=mmap.ACCESS_READ)).cast("q")
_true_ns = time.time_ns
time.time_ns = lambda: _true_ns() + _shift_seconds[0] * 10**9
time.time = lambda: time.time_ns() / 1e9
