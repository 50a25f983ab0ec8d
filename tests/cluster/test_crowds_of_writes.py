"""However many members begin a write, few run at once, and requests that have begun go first.
The rest wait, or are refused before anything is written. The queue's clock moves only when told.
"""

import asyncio
import time

import pytest

from cairn.cluster import admission_queue as queue
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import abandoned_if
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

WINDOW, CROWD = 64, 150
BEGUN, MAY_END = set(), set()


@command("test.long_write", subject=None)
def long_write(shard: Shard, index: int, member: str) -> None:
    BEGUN.add(member)
    while not MAY_END & {member, "all"}:
        time.sleep(0.0001)
        shard.pause()


class Crowd:
    def __init__(self, local):
        self.local, self.now_s = local, 0.0
        self.calls = [self.ask(f"@{number}") for number in range(CROWD)]

    def ask(self, sender, between_steps=None):
        async def request():
            with abandoned_if(bool, lambda: sender):
                await self.local.call(long_write, 0, sender)
                if between_steps:
                    await between_steps()
                    await self.local.call(long_write, 0, sender)

        return asyncio.create_task(request())

    def queues(self):
        return [each.worker._queues[queue.FIRST_WRITES] for each in self.local.running.values()]

    def waiting(self):
        return sum(each._waiting_weight for each in self.queues()) // queue.LEAST_WEIGHT

    async def fill(self):
        await eventually(lambda: len(BEGUN - MAY_END) + self.waiting() == CROWD, 60)
        assert len(BEGUN - MAY_END) == WINDOW

    async def end(self):
        """Gives the status of each call."""
        MAY_END.add("all")
        outcomes = await asyncio.gather(*self.calls, return_exceptions=True)
        return [200 if each is None else each.status for each in outcomes]


@pytest.fixture
async def local(tmp_path):
    BEGUN.clear()
    MAY_END.clear()
    async with LocalCluster(tmp_path, settings={"failover": {"timeout": "10m"}}) as local:
        yield local
        MAY_END.add("all")


@pytest.fixture
async def crowd(local, monkeypatch):
    crowd = Crowd(local)
    monkeypatch.setattr(queue, "monotonic_s", lambda: crowd.now_s)
    await crowd.fill()
    return crowd


async def test_a_burst_is_served_whole(crowd):
    assert await crowd.end() == [200] * CROWD


async def test_overload_is_refused_with_a_retry_and_ends_with_its_cause(crowd):
    crowd.now_s = 11
    with pytest.raises(MatrixError) as refusal:
        await crowd.ask("@newcomer")
    assert refusal.value.status == 429 and refusal.value.extra["retry_after_ms"]
    crowd.now_s = 21
    statuses = await crowd.end()
    assert sorted(statuses) == [200] * WINDOW + [429] * (CROWD - WINDOW)
    assert {f"@{n}" for n, status in enumerate(statuses) if status == 200} == BEGUN
    await asyncio.gather(*[crowd.ask(f"@{number}") for number in range(CROWD)])


async def test_a_server_and_the_second_step_of_a_request_pass_the_line(crowd):
    async def rest():
        has_written.set()
        await may_go_on.wait()

    has_written, may_go_on = asyncio.Event(), asyncio.Event()
    await crowd.end()
    begun = crowd.ask("@early", rest)
    await has_written.wait()
    BEGUN.clear()
    MAY_END.symmetric_difference_update({"all", "@early", "far.test"})
    crowd.calls = [crowd.ask(f"@{number}") for number in range(CROWD)]
    await crowd.fill()
    crowd.now_s = 11
    may_go_on.set()
    await asyncio.gather(begun, crowd.ask("far.test"))
    assert crowd.waiting() == CROWD - WINDOW
    await crowd.end()


async def test_a_write_that_may_have_run_is_never_refused(crowd):
    def follow_ups():
        lines = (each._lines for each in crowd.queues())
        found = [each.get((0, long_write.name, queue.Stage.FOLLOW_UP)) for each in lines]
        return sum(len(line.parties) for line in found if line)

    crowd.now_s = 11
    for link in list(crowd.local.cluster.dialer.connections.values()):
        link.close()
    await eventually(lambda: follow_ups() == CROWD, 60)
    crowd.now_s = 40
    assert await crowd.end() == [200] * CROWD
