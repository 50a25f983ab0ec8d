"""Where CPU is short, a copy keeps pace and yet never comes within 3 s of the old cluster."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cairn.api.gate import Gate, Stage
from cairn.move import driver
from cairn.move.cutover import Phase
from cairn.move.target import CopyProgress
from tests.move.moving_rig import (
    chatting,
    in_thread,
    move,
    patched_program,
    start_pair,
    target_of,
    tracebacks,
)

SLOW_WHILE_WRITTEN_TO = """
import asyncio, math, time
from cairn.api.gate import Gate
from cairn.move import operator, source

operator.TRAILING_PATIENCE_S = 1.0
serve, read, written_at = Gate._serve, source._recently_trimmed, [-math.inf]

async def note_writes(gate, request):
    if request.method == "PUT":
        written_at[0] = time.monotonic()
    return await serve(gate, request)

async def read_slowly(*arguments):
    if time.monotonic() < written_at[0] + 3:
        await asyncio.sleep(3.5)
    return await read(*arguments)

Gate._serve, source._recently_trimmed = note_writes, read_slowly
"""


async def test_the_commands_end_and_writes_only_wait(start_cairn, tmp_path):
    program = patched_program(tmp_path / "slow", SLOW_WHILE_WRITTEN_TO)
    options = {"program": program, "shards": 1, "settings": {"processes.fronts": "1"}}
    old, new = await start_pair(start_cairn, options)
    async with chatting(old, rooms=1) as chatter:
        while (status := await move(old, "start", "--to", new.data))["is_caught_up"]:
            await asyncio.sleep(1)  # Its first look at the log is not slowed.
        assert status["is_within_reach"]
        assert "would hold writes" in status["problems"][0]

        assert (await move(old, "cutover"))["is_active"]
        await chatter.stop()
        assert chatter.longest_wait() < 60
        await in_thread(old.stop)
        assert await chatter.faults(target_of(new, old)) == []
    assert not tracebacks(old, new)


@pytest.mark.parametrize(
    ("phase", "waited_s", "progress", "is_held"),
    [
        (Phase.READYING, 10, CopyProgress(lag_s=12.0), True),
        (Phase.READYING, 1, CopyProgress(lag_s=12.0), False),
        (Phase.READYING, 40, CopyProgress(lag_s=12.0), False),
        (Phase.COPYING, 10, CopyProgress(lag_s=12.0), False),
        (Phase.READYING, 10, CopyProgress(lag_s=1.0, is_caught_up=True), False),
        (Phase.READYING, 10, CopyProgress(lag_s=100.0), False),
        (Phase.READYING, 10, CopyProgress(lag_s=None), False),
        (Phase.READYING, 10, CopyProgress(lag_s=12.0, obstacle="cut off"), False),
    ],
)
async def test_writes_are_held_only_while_it_helps(monkeypatch, phase, waited_s, progress, is_held):
    now = [waited_s]
    monkeypatch.setattr(driver, "monotonic_s", lambda: now[0])
    watch = SimpleNamespace(standing=SimpleNamespace(phase=phase), since=0.0)
    peer = SimpleNamespace(call=AsyncMock(return_value=progress))
    driving = driver.Driver(SimpleNamespace(cluster=None), None, watch, peer)
    driving.tasks.cancel()

    await driving._hold_if_it_helps()
    assert driving.holds_writes() is is_held
    now[0] += driver.HOLD_LEASE_S
    assert not driving.holds_writes()


@pytest.mark.parametrize(("method", "is_served"), [("GET", 1), ("OPTIONS", 1), ("PUT", 0)])
def test_a_browser_can_read_while_writes_are_held(method, is_served):
    gate = SimpleNamespace(_holds_writes=lambda: True, _usher=SimpleNamespace(stage=Stage.SERVING))
    assert Gate._may_serve(gate, SimpleNamespace(method=method)) == is_served
