"""Writes are let in at the rate that the governor publishes."""

import asyncio
import selectors
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cairn.api.admission import admitted, lane_of
from cairn.api.http import Request
from cairn.cluster.budget import pacing
from cairn.cluster.budget.pacing import BURST_S, Bucket, Lane, Pacing, share_of
from cairn.cluster.directory import View
from cairn.protocol.errors import MatrixError
from cairn.runtime import clock
from cairn.runtime.tasks import Tasks
from cairn.services.accounts.allowance import Allowances
from cairn.services.rooms.upgrade import _pay_for_copies
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

RATE, SECONDS = 400_000, 30


@pytest.fixture
async def closed():
    cluster, tasks = SimpleNamespace(view=View(pace=(0, 0, 0))), Tasks()
    yield cluster, Bucket("front", cluster, tasks, Lane.WRITES)
    tasks.cancel()


@pytest.mark.parametrize(
    ("path", "lane"),
    [
        ("/_matrix/client/v3/rooms/r/send/m.room.message/1", Lane.WRITES),
        ("/_matrix/federation/v1/send/1", Lane.WRITES),
        ("/_matrix/client/v3/rooms/r/redact/e/1", Lane.ESSENTIALS),
        ("/_matrix/client/v3/user/u/filter", Lane.ESSENTIALS),
        ("/_matrix/client/v3/logout", None),
        ("/_matrix/client/v3/refresh", None),
        ("/_matrix/client/v3/user/u/openid/request_token", None),
    ],
)
def test_whatever_stores_has_a_lane(path, lane):
    assert lane_of(SimpleNamespace(method="PUT", path=path)) is lane


async def test_a_light_sender_passes_a_heavy_one_s_queue(closed):
    (cluster, bucket), order = closed, []

    async def write(owner, size):
        await bucket.take(owner, size, size)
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
        await closed[1].take("anyone", 1, 1)
    assert (refusal.value.status, "retry_after_ms" in refusal.value.extra) == (429, True)


async def test_a_large_write_waits_for_room_again_once_its_body_has_come(monkeypatch):
    monkeypatch.setattr(pacing, "HOLD_S", 0.05)
    cluster, written = SimpleNamespace(view=View(pace=(0, 1 << 30, 0))), []
    front = SimpleNamespace(name="front", cluster=cluster, tasks=Tasks())
    front.service = {Pacing: Pacing(front)}.get

    class Slow(Request):
        header, peer_address, chunks = {}.get, None, None

        async def gather_body(self, limit):
            cluster.view = View(pace=(0, 0, 0))
            return bytes(480_000)

    async def write():
        written.append(await request.body())

    (request := Slow()).front = front
    with pytest.raises(MatrixError, match="budget is full"):
        await admitted(request, Lane.WRITES, write)
    assert written == []
    front.tasks.cancel()


class Leaping(selectors.SelectSelector):
    """Moves its clock on instead of waiting."""

    now = 1000.0

    def select(self, timeout=None):
        self.now += timeout + 1e-6
        return []


@pytest.fixture
def contend(monkeypatch):
    """Gives each sender's longest wait and admitted bytes. A sender is a size and a rest."""

    def run(senders):
        waits, written = defaultdict(float), Counter()

        async def send(front, name, size, rest_s):
            headers = {"content-length": str(size - 1000), "authorization": name}
            request = SimpleNamespace(front=front, header=headers.get)
            while True:
                began = loop.time()
                await admitted(request, Lane.WRITES, lambda: asyncio.sleep(0))
                waits[name] = max(waits[name], loop.time() - began)
                written[name] += size
                await asyncio.sleep(rest_s)

        async def main():
            cluster = SimpleNamespace(view=View(pace=(0, RATE, 0)))
            front = SimpleNamespace(name="front", cluster=cluster, tasks=Tasks())
            front.service = {Pacing: Pacing(front)}.get
            for name, (size, rest_s) in senders.items():
                front.tasks.spawn(send(front, name, size, rest_s))
            await asyncio.sleep(SECONDS)

        loop = asyncio.SelectorEventLoop(time := Leaping())
        loop.time = lambda: time.now
        monkeypatch.setattr(clock, "monotonic_s", loop.time)
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(main())
        return waits, written

    return run


@pytest.mark.parametrize(
    ("count", "size"), [(1, 60_000), (4, 60_000), (1, 3_000_000), (2, 500_000)]
)
def test_a_light_sender_does_not_wait_for_what_heavy_ones_wrote(contend, count, size):
    light = {f"light{n}": (2000, 0.05 + n / 100) for n in range(3)}
    heavy = {f"heavy{n}": (size, 0) for n in range(count)}
    waits, written = contend(heavy | light)
    assert max(waits[name] for name in light) < 2 * len(light) * 2000 / RATE
    assert RATE * SECONDS - size < written.total() < RATE * (SECONDS + BURST_S) + count * size
    shares = [written[name] for name in heavy]
    assert max(shares) - min(shares) <= size


@pytest.mark.parametrize("size", [60_000, 500_000])
def test_a_flood_of_small_requests_starves_no_large_one(contend, size):
    _, written = contend({"small": (2000, 0), "also small": (2000, 0), "large": (size, 0)})
    assert written["large"] > RATE * SECONDS / 5
    assert written["small"] > RATE * SECONDS / 5


async def test_the_front_that_has_the_clients_gets_more_of_the_rate(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        busy, quiet, _ = fronts = [local.add_front()[0] for _ in range(3)]
        busy.demand, quiet.demand = (lambda: [0, 90, 0]), (lambda: [5, 10, 0])

        def shares(lane):
            return [share_of(busy.view, front.node, lane) for front in fronts]

        def expected(*parts):
            even = 1 / max(1, len(busy.view.fronts()))
            return pytest.approx([(even + part) / 2 for part in parts])

        await eventually(lambda: shares(Lane.WRITES) == expected(0.9, 0.1, 0))
        assert shares(Lane.MEDIA) == expected(0, 1, 0)
        assert len(set(shares(Lane.ESSENTIALS))) == 1


async def test_demand_counts_requests_and_fades(monkeypatch):
    monkeypatch.setattr(clock, "monotonic_s", lambda: now)
    now, cluster = 1000.0, SimpleNamespace(view=View())
    lanes = Pacing(SimpleNamespace(name="front", cluster=cluster, tasks=None)).lanes
    cluster.demand()
    for size in (1, 1000, 1_000_000):
        await lanes[Lane.WRITES].take("anyone", size, size)
    assert cluster.demand() == [0, 3, 0]
    for _ in range(10):
        now += 1
        cluster.demand()
    assert cluster.demand() == [0, 0, 0]


async def test_an_upgrade_waits_in_the_lane_for_the_state_that_it_copies():
    lane = AsyncMock()
    services = {Allowances: AsyncMock(is_on=False), Pacing: Mock(lanes={Lane.WRITES: lane})}
    front = Mock(service=services.get, cluster=Mock(call=AsyncMock(return_value=[])))
    await _pay_for_copies(front, "@a:b", Mock(settings=[Mock(content=bytes(60_000))] * 6))
    assert sum(call.args[2] for call in lane.take.await_args_list) > 360_000
