"""The clock for leases and retry deadlines."""

import time
from functools import partial

elapsed_s = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
"""Unlike `time.monotonic`, it counts a machine's suspension, so no lease outlives one."""
