"""Writes are let in at the rate that the governor publishes."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.api.admission import lane_of
from cairn.cluster.budget import pacing
from cairn.cluster.budget.pacing import Bucket, Lane
from cairn.cluster.ownership.directory import View
from cairn.protocol.errors import MatrixError
from cairn.runtime.tasks import Tasks


@pytest.fixture
async def closed():
    cluster, tasks = SimpleNamespace(view=View(pace=(0, 0, 0))), Tasks()
    yield cluster, Bucket(cluster, tasks, Lane.WRITES)
    tasks.cancel()


@pytest.mark.parametrize(
    ("path", "lane"),
    [
        ("/_matrix/client/v3/rooms/r/send/m.room.message/1", Lane.WRITES),
        ("/_matrix/federation/v1/send/1", Lane.WRITES),
        ("/_matrix/client/v3/rooms/r/redact/e/1", Lane.ESSENTIALS),
        ("/_matrix/client/v3/user/u/filter", Lane.ESSENTIALS),
        ("/_matrix/client/v3/logout", None),
    ],
)
def test_whatever_stores_has_a_lane(path, lane):
    assert lane_of(SimpleNamespace(method="PUT", path=path)) is lane


async def test_a_light_sender_passes_a_heavy_one_s_queue(closed):
    (cluster, bucket), order = closed, []

    async def write(owner, size):
        await bucket.take(owner, size)
        order.append(owner)

    waiting = asyncio.gather(*[write("heavy", 60_000) for _ in range(20)], write("light", 1000))
    await asyncio.sleep(0)
    assert order == []
    cluster.view = View(pace=(0, 10**8, 0))
    await waiting
    assert order.index("light") == 0


async def test_a_closed_lane_refuses_with_a_retry(closed, monkeypatch):
    monkeypatch.setattr(pacing, "HOLD_S", 0.05)
    with pytest.raises(MatrixError) as refusal:
        await closed[1].take("anyone", 1)
    assert (refusal.value.status, "retry_after_ms" in refusal.value.extra) == (429, True)
