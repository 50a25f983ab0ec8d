import asyncio
import gc
import weakref

import pytest

from cairn.net.http.connection import CONNECTIONS
from cairn.node import garbage


class Knot:
    def __init__(self):
        self.end = self


LONG = 10_000
"""Turns, which would take 40 minutes."""


@pytest.mark.parametrize(
    ("spare_blocks", "expected"), [(0, garbage.WEIGH_EVERY), (garbage.SPARE_BLOCKS << 10, LONG)]
)
async def test_a_cycle_that_was_set_aside_is_freed_only_when_memory_runs_out(
    monkeypatch, spare_blocks, expected
):
    monkeypatch.setattr(garbage, "INTERVAL_S", 0)
    knot, turns = Knot(), 0
    watched, collecting = (
        weakref.ref(knot),
        asyncio.create_task(garbage.collect_garbage(spare_blocks)),
    )
    try:
        while watched() is not None and turns < LONG:
            await asyncio.sleep(0)
            if (turns := turns + 1) == 5:
                del knot
    finally:
        collecting.cancel()
        gc.unfreeze()
    assert turns == pytest.approx(expected, abs=2)


@pytest.mark.parametrize("overcounted_bytes", [0, 1 << 30])
async def test_so_is_one_that_holds_a_large_buffer(monkeypatch, overcounted_bytes):
    monkeypatch.setattr(garbage, "INTERVAL_S", 0)
    watched = weakref.ref(knot := Knot())
    collecting = asyncio.create_task(garbage.collect_garbage(garbage.SPARE_BLOCKS << 10))
    try:
        for _ in range(5):
            await asyncio.sleep(0)
        monkeypatch.setattr(CONNECTIONS, "used_bytes", overcounted_bytes)
        knot.buffer = bytes(1 << 30)  # Never touched, so it takes no memory.
        del knot
        for _ in range(2 * garbage.WEIGH_EVERY):
            await asyncio.sleep(0)
        assert watched() is None
    finally:
        collecting.cancel()
        gc.unfreeze()
