"""A front's queue of history reads for one shard."""

import asyncio

LEAST_PLACES, MOST_PLACES = 3, 16
READS_PER_PLACE = 32


class ReadLine:
    """A longer line has more reads under way.

    The shard shares its time among the reads that reach it. With the same number from every
    front, those who happened to connect to the most crowded one would wait much the longest.
    """

    def __init__(self) -> None:
        self._present = 0
        self._places = LEAST_PLACES
        self._free = asyncio.Semaphore(LEAST_PLACES)

    async def __aenter__(self) -> None:
        self._present += 1
        if self._places < self._wanted():
            self._places += 1
            self._free.release()
        try:
            await self._free.acquire()
        except BaseException:
            self._present -= 1
            raise

    async def __aexit__(self, *_: object) -> None:
        self._present -= 1
        if self._places > self._wanted():
            self._places -= 1
        else:
            self._free.release()

    def _wanted(self) -> int:
        return min(max(self._present // READS_PER_PLACE, LEAST_PLACES), MOST_PLACES)
