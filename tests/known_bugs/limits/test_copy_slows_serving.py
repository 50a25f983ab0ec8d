"""A move's copy more than halves the sends of an old cluster that is already short of CPU.

Both clusters share one core. In the control the standby runs, but no move starts.
"""

import asyncio
import os
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.move.moving_rig import in_thread, move, start_pair
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import Member
from tests.rigs.waiting import eventually

MEMBERS, WRITERS, UPLOADS_EACH = 64, 1200, 8
WATCHED_S = 45


@known_bug("copy-slows-serving", strict=False, slow=True)
@pytest.mark.timeout(900)
async def test_copy_slows_serving(start_cairn):
    shape = {"nodes": 3, "cores": [max(os.sched_getaffinity(0))]}
    old, new = await start_pair(start_cairn, shape | {"shards": 48}, shape)
    waits, is_over = [], threading.Event()

    def settle_in(number):
        member = Member(old, f"member{number}")
        for _ in range(UPLOADS_EACH):
            member.ok("POST", "/_matrix/media/v3/upload", os.urandom(300_000))
        return member, member.room()

    def write(member, room):
        while not is_over.is_set():
            began = time.monotonic()
            member.say(room, os.urandom(300).hex())
            waits.append(time.monotonic() - began)

    async def rate_during(step):
        first, began = len(waits), time.monotonic()
        await step
        seen, took = waits[first:], time.monotonic() - began
        rate, median = len(seen) / took, statistics.median(seen)
        print(f"{took:.0f} s: {rate:.0f} sends/s, median {median:.1f} s, most {max(seen):.1f} s")
        return rate

    with ThreadPoolExecutor(WRITERS) as pool:
        places = [settle_in(number) for number in range(MEMBERS)]
        writers = [pool.submit(write, *places[each % MEMBERS]) for each in range(WRITERS)]
        try:
            await eventually(lambda: len(waits) > WRITERS, 120)
            before = await rate_during(asyncio.sleep(WATCHED_S))
            step = asyncio.sleep(WATCHED_S) if CONTROL else move(old, "start", "--to", new.data)
            during = await rate_during(step)
        finally:
            is_over.set()
        for writer in writers:
            await in_thread(writer.result)
    bug_if(during < before / 2)
