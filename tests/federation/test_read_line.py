import asyncio

from cairn.federation.serve.front.read_line import LEAST_PLACES, MOST_PLACES, ReadLine


async def test_places_follow_the_length_of_the_line_and_none_is_lost():
    line = ReadLine()

    async def under_way(count):
        inside, leave = [], asyncio.Event()

        async def read(number):
            async with line:
                inside.append(number)
                await leave.wait()

        reads = [asyncio.create_task(read(number)) for number in range(count)]
        for _ in range(50):
            await asyncio.sleep(0)
        at_once = len(inside)
        reads.pop().cancel()
        leave.set()
        await asyncio.gather(*reads)
        assert inside == list(range(count - 1))
        return at_once

    found = [await under_way(count) for count in (10, 200, 2000, 10)]
    assert found == [LEAST_PLACES, 6, MOST_PLACES, LEAST_PLACES]
