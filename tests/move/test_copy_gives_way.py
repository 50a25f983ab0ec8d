"""A first copy slows down for an old cluster that is short of CPU."""

import asyncio
import contextlib
from math import inf
from types import SimpleNamespace

import pytest

from cairn.move import blob_copy, source
from cairn.move.blob_copy import MOST_SLOWING, Pipe, Shelf
from cairn.runtime.load import load
from tests.rigs.local import LocalCluster

SIZE, RATE = 1000, 10_000


@pytest.mark.parametrize(
    ("busy_share", "has_caught_up", "is_hurried", "slowing"),
    [
        (0.0, False, False, 1),
        (1.0, False, False, MOST_SLOWING),
        (1.0, True, False, 1),
        (1.0, False, True, 0),
    ],
)
async def test_the_time_that_a_blob_is_given(
    tmp_path, monkeypatch, busy_share, has_caught_up, is_hurried, slowing
):
    rests = []

    async def rest(seconds):
        rests.append(seconds)

    async def reach(_):
        return ""

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.vault.put("a/blob", bytes(SIZE))
        old = source.Source(SimpleNamespace(vault=local.vault), None)
        dialer = SimpleNamespace(call=lambda _, remote, *args: remote.function(old, *args))
        space = SimpleNamespace(refused_at=-inf, claiming=lambda **_: contextlib.nullcontext())
        peer = SimpleNamespace(reach=reach, dialer=dialer)
        pipe = Pipe(peer, local.vault, lambda: RATE, lambda: is_hurried, space)
        shelf = Shelf(0, pipe)
        shelf.gives_way = not has_caught_up
        monkeypatch.setattr(load, "busy_share", lambda: busy_share)
        monkeypatch.setattr(blob_copy, "monotonic_s", lambda: sum(rests) + 1e-9 * len(rests))
        monkeypatch.setattr(
            blob_copy, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": rest})
        )
        await shelf.fetch(["a/blob"], pipe.bulk_lane)
    assert sum(rests) == pytest.approx(slowing * SIZE / RATE, abs=1e-6)


@pytest.mark.parametrize(
    ("is_late", "is_hurried", "slowing"),
    [(False, False, 1), (True, False, MOST_SLOWING), (True, True, 1)],
)
async def test_a_copy_rests_while_requests_are_late(monkeypatch, is_late, is_hurried, slowing):
    """However small the blob, which a limit on the rate would not slow at all."""
    spent = [1.0]

    async def spend(seconds):
        spent.append(seconds)

    async def carry(*_):
        await spend(1.0)
        return 1

    pipe = Pipe(None, None, lambda: RATE, lambda: is_hurried, None)
    monkeypatch.setattr(pipe, "carry", carry)
    monkeypatch.setattr(blob_copy, "monotonic_s", lambda: sum(spent))
    monkeypatch.setattr(blob_copy, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": spend}))
    if is_late:
        pipe.note_lateness()
    await Shelf(0, pipe).fetch(["a/blob"], pipe.bulk_lane)
    assert sum(spent[1:]) == slowing
