"""Collecting a worker's garbage by the clock, so that no collection is long.

Python collects when allocations outnumber frees. Caches that are full free as much as they take,
so the young generation grows unnoticed to their whole size, and is then walked in one step.
"""

import asyncio
import ctypes
import gc
import sys
from itertools import count

from cairn.runtime.memory import CLASSES
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import aligned_rest_s

INTERVAL_S = 0.25
SAMPLE_EVERY, FEW_OBJECTS = 8, 50
WEIGH_EVERY, SPARE_BLOCKS = 40, 8_000_000
"""More than full caches take, as a full collection stops a worker for half a second."""
SPARE_BYTES = 256 << 20
"""A few cycles can hold large buffers, as an error does with the request that it refused."""
TRIM_EVERY = 240


class _HeapInfo(ctypes.Structure):
    _fields_ = (("counts", ctypes.c_size_t * 10),)


_MAPPED, _IN_USE = 4, 7
_libc = ctypes.CDLL(None)


def allocated_bytes() -> int:
    """By `malloc`, or 0 before glibc 2.33. Unlike the resident size, it falls with each free."""
    if (mallinfo2 := getattr(_libc, "mallinfo2", None)) is None:
        return 0
    mallinfo2.restype = _HeapInfo
    counts = mallinfo2().counts
    return int(counts[_MAPPED] + counts[_IN_USE])


def give_back_free_pages() -> None:
    """By itself, glibc gives back only the top of its heap, and not what lies between blocks."""
    if (malloc_trim := getattr(_libc, "malloc_trim", None)) is not None:
        malloc_trim(ctypes.c_size_t(0))


def unexplained_bytes() -> int:
    """Caches and connections that fill are no sign of garbage, and their classes count them.

    Classes count generously, and count small objects too, so they may explain only half.
    """
    allocated = allocated_bytes()
    counted = sum(each.used_bytes for each in CLASSES.values() if each.is_counted)
    return allocated - min(counted, allocated // 2)


async def collect_garbage(spare_blocks: int = SPARE_BLOCKS) -> None:
    """A worker makes almost no cycles, and walking its parked requests would take up to a fifth
    of its time. So new objects are set aside unseen, for as long as samples find few cycles among
    them. What that misses is collected when memory has doubled, and never by the clock,
    since that stops the process for up to half a second and finds next to nothing.
    """
    trim_turn = chance.randrange(TRIM_EVERY)  # Or those that start together would stop together.
    found, most_blocks, most_bytes = 0, spare_blocks, unexplained_bytes() + SPARE_BYTES
    for turn in count(1):
        await asyncio.sleep(aligned_rest_s(INTERVAL_S))
        if turn % WEIGH_EVERY == 0 and (
            sys.getallocatedblocks() > most_blocks or unexplained_bytes() > most_bytes
        ):
            gc.unfreeze()
            gc.collect()
            most_blocks = max(2 * sys.getallocatedblocks(), spare_blocks)
            most_bytes = unexplained_bytes() + max(unexplained_bytes(), SPARE_BYTES)
        elif found > FEW_OBJECTS or turn % SAMPLE_EVERY == 0:
            found = gc.collect(1)
        gc.freeze()
        if turn % TRIM_EVERY == trim_turn:
            give_back_free_pages()
