import asyncio
import gc
import itertools
import time
import weakref
from contextvars import ContextVar

import pytest

from cairn.native.eager import EagerTask
from cairn.net.http.request import Meter


def start(work):
    loop = asyncio.get_running_loop()
    task = EagerTask(loop, work, time.monotonic, [Meter()])
    loop.call_soon(task.start)
    return task


async def test_timeouts_errors_and_context_work_as_in_a_task():
    note, seen, ended = ContextVar("note", default=None), [], asyncio.Event()

    async def fail():
        raise KeyError(note.get())

    async def work():
        note.set("mine")
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.01):
                await asyncio.Future()
        await asyncio.sleep(0)
        with pytest.raises(KeyError, match="mine"):
            await asyncio.gather(fail())
        seen.extend([asyncio.current_task(), asyncio.current_task().cancelling()])
        ended.set()

    task = start(work())
    await asyncio.wait_for(ended.wait(), 10)
    assert (seen, note.get(), task.done(), task.cancel()) == ([task, 0], None, True, False)


@pytest.mark.parametrize("when", ["waiting", "already woken", "by itself"])
async def test_a_cancellation_is_never_lost(when):
    awaited, has_begun, ended = asyncio.Future(), asyncio.Event(), asyncio.Future()

    async def work():
        has_begun.set()
        if when == "by itself":
            asyncio.current_task().cancel()
        try:
            await awaited
        except asyncio.CancelledError:
            ended.set_result(None)
            raise

    task = start(work())
    await has_begun.wait()
    if when == "already woken":
        awaited.set_result(None)
    if when != "by itself":
        task.cancel()
    await asyncio.wait_for(ended, 10)
    assert task.done()


async def test_every_step_is_charged_and_an_error_reaches_the_loop():
    loop, meters, reported = asyncio.get_running_loop(), [Meter(), Meter()], asyncio.Future()
    loop.set_exception_handler(lambda _, report: reported.set_result(report["exception"]))

    async def work():
        await asyncio.sleep(0)
        await asyncio.sleep(0.001)
        raise KeyError

    task = EagerTask(loop, work(), itertools.count().__next__, meters)
    loop.call_soon(task.start)
    assert isinstance(await asyncio.wait_for(reported, 10), KeyError)
    assert task.done() and [meter.used_s for meter in meters] == [3, 3]


async def test_a_task_that_nothing_can_wake_is_collected():
    async def work():
        await asyncio.Future()

    task = weakref.ref(start(work()))
    await asyncio.sleep(0)
    gc.collect()
    assert task() is None
