"""Places and held memory count against parties, and are never left behind."""

import asyncio
import random
from contextlib import asynccontextmanager, suppress

import pytest

from cairn.protocol.errors import MatrixError
from cairn.runtime.memory import MemoryClass
from cairn.runtime.parties import act_for, party
from cairn.runtime.places import Places
from cairn.runtime.reserved import reserved
from cairn.runtime.shared_work import SharedWork
from tests.rigs.waiting import eventually


async def settle():
    for _ in range(10):
        await asyncio.sleep(0)


class Visits:
    """A visit is named by its party's letter and a number."""

    def __init__(self, take):
        self._take, self.inside, self.tasks = take, [], {}

    async def stay(self, name):
        async with self._take():
            self.inside.append(name)
            try:
                await asyncio.Event().wait()
            finally:
                self.inside.remove(name)

    async def begin(self, *names, step=None):
        async def visit(name):
            act_for(name[0])
            await (step or self.stay)(name)

        for name in names:
            self.tasks[name] = asyncio.create_task(visit(name))
            await settle()

    async def end(self, *names):
        for name in names:
            self.tasks.pop(name).cancel()
        await settle()


async def test_a_free_place_goes_to_the_party_that_holds_the_fewest():
    visits = Visits(Places(3).take)
    await visits.begin("a1", "a2", "a3", "a4", "b1", "b2", "c1")
    await visits.end("a1")
    await visits.end("a2")
    assert visits.inside == ["a3", "b1", "c1"]


async def test_spare_places_are_only_for_parties_that_hold_none():
    visits = Visits(Places(3, share=2, spare=2).take)
    await visits.begin("a1", "a2", "a3", "b1", "b2", "c1", "c2", "d1", "e1")
    assert visits.inside == ["a1", "a2", "b1", "c1", "d1"]


async def test_a_wait_ends_in_a_retry():
    visits = Visits((places := Places(1)).take)
    await visits.begin("a1")
    with pytest.raises(MatrixError) as refusal:
        async with places.take(0.01):
            pass
    assert refusal.value.status == 429 and refusal.value.extra["retry_after_ms"]


@pytest.mark.parametrize(
    ("is_dispensable", "leavers", "inside"),
    [(True, ["b1", "c1"], []), (True, ["b1"], ["work"]), (False, ["b1", "c1"], ["work"])],
)
async def test_shared_work_stops_waiting_with_its_last_caller(is_dispensable, leavers, inside):
    visits, shared = Visits(Places(1).take), SharedWork(is_dispensable)
    await visits.begin("a1")
    await visits.begin("b1", "c1", step=lambda _: shared.run(1, lambda: visits.stay("work")))
    await visits.end(*leavers)
    await visits.end("a1")
    assert visits.inside == inside


@pytest.mark.parametrize("seed", range(20))
async def test_hang_ups_at_any_step_lose_no_place_and_fail_nobody_else(seed):
    chance, places, shared = random.Random(seed), Places(3, share=2, spare=1), SharedWork(True)
    busy = 0

    async def pause():
        for _ in range(chance.randrange(12)):
            await asyncio.sleep(0)

    async def work():
        nonlocal busy
        async with places.take():
            busy += 1
            assert busy <= 4
            try:
                await pause()
            finally:
                busy -= 1

    async def ask():
        act_for(chance.choice("abcde"))
        await pause()
        task = asyncio.create_task(
            shared.run(key, work) if (key := chance.randrange(9)) else work()
        )
        await pause()
        if has_left := chance.random() < 0.7:
            task.cancel()
        with suppress(*[asyncio.CancelledError] * has_left):
            await task

    await asyncio.gather(*[ask() for _ in range(40)])
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
    await settle()
    assert not (places._taken or places._held or places._lines or shared._running)


async def test_held_memory_goes_to_a_lighter_party_once_it_lapses_and_an_equal_one_waits():
    @asynccontextmanager
    async def take():
        async with reserved(memory, party(), 10, 60) as hold:
            holds.append(hold)
            yield

    memory, visits, holds = MemoryClass("held in a test", 20, owner_bytes=20), Visits(take), []
    await visits.begin("a1", "a2", "b1")
    assert visits.inside == ["a1", "a2"]
    holds[1].lapse_in(0)
    await eventually(lambda: visits.inside == ["a1", "b1"])
    holds[0].lapse_in(0)
    await visits.begin("c1")
    assert visits.inside == ["a1", "b1"] and visits.tasks["a2"].exception().status == 429
    await visits.end("a1")
    while "c1" not in visits.inside:
        await asyncio.sleep(0.01)
    await visits.end("b1", "c1")
    assert memory.used_bytes == 0
