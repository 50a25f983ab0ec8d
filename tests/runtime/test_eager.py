import asyncio
from contextvars import ContextVar

import pytest

from cairn.runtime.eager import EagerTask, Meter


def start(work):
    loop = asyncio.get_running_loop()
    task = EagerTask(loop, work, Meter())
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
