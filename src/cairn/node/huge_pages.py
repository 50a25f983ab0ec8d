"""Putting a busy worker's heap on huge pages.

An event touches objects all over a heap of some hundreds of megabytes, and in a virtual machine
each miss of the TLB walks two sets of page tables. Linux gives huge pages unasked only where it is
set to `always`, and Python's allocator does not ask. See journal/a-shorter-pass.md.

Only stretches that are already resident are collapsed, so the process does not grow. A forked
worker does stop sharing those pages with its siblings, which is why an idle one is left alone.
"""

import asyncio
import ctypes
import mmap
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from cairn.runtime.load import load

INTERVAL_S = 2.0
LEAST_BUSY_SHARE = 0.3
HUGE_BYTES = 2 << 20
LEAST_RESIDENT_SHARE = 7 / 8
MAX_PAGES_AT_ONCE = 16
"""The loop may have to wait while one is copied."""
_SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_MADV_COLLAPSE = 25
_PRIVATE = re.compile(rb"^([0-9a-f]+)-([0-9a-f]+) rw-p 0+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)
_RESIDENT = bytes(byte & 1 for byte in range(256))

_libc = ctypes.CDLL(None)
_libc.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_libc.mincore.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p


async def keep_heap_on_huge_pages() -> None:
    """It is only advice, so a system that refuses it is no worse off."""
    with suppress(OSError):
        if "[never]" in _SETTING.read_text():
            return
        heap = Heap()
        while True:
            await asyncio.sleep(INTERVAL_S)
            if load.busy_share() >= LEAST_BUSY_SHARE:
                await asyncio.to_thread(heap.collapse_some)


class Heap:
    def __init__(self) -> None:
        self._tried: set[int] = set()
        """A page is tried again once it has been seen not to be resident, as after it was freed."""

    def collapse_some(self) -> list[int]:
        """Gives the addresses that were tried."""
        resident = set(_resident_pages())
        self._tried &= resident
        chosen = sorted(resident - self._tried)[:MAX_PAGES_AT_ONCE]
        for address in chosen:
            _libc.madvise(address, HUGE_BYTES, _MADV_COLLAPSE)
        self._tried.update(chosen)
        return chosen


def _resident_pages() -> Iterator[int]:
    """Where a huge page would fit in private memory, and nearly all of it is in use."""
    small_pages = HUGE_BYTES // mmap.PAGESIZE
    for low, high in _PRIVATE.findall(Path("/proc/self/maps").read_bytes()):
        start = -(-int(low, 16) // HUGE_BYTES) * HUGE_BYTES
        if (count := (int(high, 16) - start) // HUGE_BYTES) <= 0:
            continue
        flags = ctypes.create_string_buffer(count * small_pages)
        if _libc.mincore(start, count * HUGE_BYTES, flags) == 0:
            present = flags.raw.translate(_RESIDENT)
            for page in range(count):
                used = present.count(1, page * small_pages, (page + 1) * small_pages)
                if used >= LEAST_RESIDENT_SHARE * small_pages:
                    yield start + page * HUGE_BYTES
