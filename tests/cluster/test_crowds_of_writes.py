"""However many members begin a write, few run at once, and requests that have begun go first.
The rest wait, or are refused before anything is written. The queue's clock moves only when told.
"""

import asyncio
import time

import pytest

from cairn.cluster import admission_queue as queue
from cairn.cluster.shard.operations import command, operation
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


@command("test.write_to_room", subject=None)
def write_to_room(shard: Shard, room_id: str) -> None:
    while room_id == "!locked" and not MAY_END:
        shard.wait(asyncio.sleep(0.1))


@operation("test.look")
def look(shard: Shard, index: int) -> None:
    pass


async def as_member(name, call):
    with abandoned_if(bool, lambda: name):
        await call


class Crowd:
    def __init__(self, local, size=CROWD):
        self.local, self.now_s = local, 0.0
        self.calls = [self.ask(f"@{number}") for number in range(size)]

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

    async def come_again(self):
        BEGUN.clear()
        MAY_END.clear()
        self.calls = [self.ask(f"@{number}") for number in range(CROWD)]
        await self.fill()

    async def end(self):
        """Gives the status of each call."""
        MAY_END.add("all")
        outcomes = await asyncio.gather(*self.calls, return_exceptions=True)
        return [200 if each is None else each.status for each in outcomes]


@pytest.fixture
async def local(tmp_path):
    BEGUN.clear()
    MAY_END.clear()
    async with LocalCluster(tmp_path, shards=1, settings={"failover": {"timeout": "10m"}}) as local:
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
    await eventually(lambda: not crowd.waiting(), 60)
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
    await crowd.come_again()
    MAY_END.update(["@early", "far.test"])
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


async def test_a_locked_room_holds_up_no_other(local):
    def write(number, room_id):
        return as_member(f"@{number}", local.call(write_to_room, room_id))

    stuck = asyncio.gather(*[write(n, "!locked") for n in range(500)], return_exceptions=True)
    await write(0, "!other")
    assert not stuck.done()
    MAY_END.add("all")
    await stuck


async def test_long_operations_that_are_in_no_line_keep_no_write_out(local):
    begun = asyncio.gather(*[local.call(long_write, 0, str(n)) for n in range(CROWD)])
    await eventually(lambda: len(BEGUN) == CROWD, 60)
    await as_member("@new", local.call(write_to_room, "!other"))
    MAY_END.add("all")
    await begun


async def test_a_crowd_of_second_steps_keeps_no_first_step_out(local, monkeypatch):
    async def two_steps(member):
        await local.call(look, 0)
        await local.call(long_write, 0, member)

    monkeypatch.setattr(queue, "monotonic_s", float)
    crowd = Crowd(local, 0)
    crowd.calls = [asyncio.create_task(as_member(f"@{n}", two_steps(f"@{n}"))) for n in range(100)]
    await eventually(lambda: (len(BEGUN), crowd.waiting()) == (WINDOW, 100 - WINDOW), 60)
    new = asyncio.create_task(as_member("@new", local.call(write_to_room, "!other")))
    await eventually(lambda: crowd.waiting() > 100 - WINDOW, 60)
    MAY_END.add(min(BEGUN))
    await new
    assert await crowd.end() == [200] * 100


async def test_a_request_that_has_had_a_turn_goes_ahead_of_new_ones(crowd):
    async def two_steps():
        await crowd.local.call(look, 0)
        looked.set()
        await may_go_on.wait()
        await crowd.local.call(long_write, 0, "@early")

    await crowd.end()
    looked, may_go_on = asyncio.Event(), asyncio.Event()
    early = asyncio.create_task(as_member("@early", two_steps()))
    await looked.wait()
    await crowd.come_again()
    may_go_on.set()
    await eventually(lambda: crowd.waiting() == CROWD - WINDOW + 1, 60)
    MAY_END.add(min(inside := set(BEGUN)))
    await eventually(lambda: BEGUN - inside, 60)
    assert BEGUN - inside == {"@early"}
    await crowd.end()
    await early


async def test_earlier_waits_count_against_a_request(crowd):
    async def ask():
        with abandoned_if(bool, lambda: "@late", queued_s=15):
            await crowd.local.call(long_write, 0, "@late")

    late = asyncio.create_task(ask())
    await eventually(lambda: crowd.waiting() > CROWD - WINDOW, 60)
    crowd.now_s = 6
    with pytest.raises(MatrixError, match="busy"):
        await late
    assert await crowd.end() == [200] * CROWD
