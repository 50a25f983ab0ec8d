"""A member's request writes in two places at once, and one of those has a long line. It is refused
there after it has written in the other. In the control it writes in one after the other.
"""
# ruff: noqa: F811

import asyncio

from cairn.cluster import admission_queue as queue
from tests.cluster.test_crowds_of_writes import (  # noqa: F401
    MAY_END,
    Crowd,
    as_member,
    local,
    write_to_room,
)
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.waiting import eventually


@known_bug("split-writes-waste-work")
async def test_a_request_that_has_written_is_finished(local, monkeypatch):
    async def write_twice():
        first = asyncio.create_task(local.call(write_to_room, "!other"))
        if CONTROL:
            await first
        second = asyncio.create_task(local.call(write_to_room, "!locked"))
        await first
        has_written.set()
        await second

    crowd, has_written = Crowd(local, 0), asyncio.Event()
    monkeypatch.setattr(queue, "monotonic_s", lambda: crowd.now_s)
    calls = [as_member(f"@{n}", local.call(write_to_room, "!locked")) for n in range(17)]
    others = asyncio.gather(*calls, return_exceptions=True)
    await eventually(crowd.waiting, 60)
    request = asyncio.create_task(as_member("@ada", write_twice()))
    await has_written.wait()
    await eventually(lambda: crowd.waiting() == 2 - CONTROL, 60)
    crowd.now_s = 21
    await eventually(lambda: not crowd.waiting(), 60)
    MAY_END.add("all")
    await asyncio.wait([others, request])
    bug_if(request.exception())
