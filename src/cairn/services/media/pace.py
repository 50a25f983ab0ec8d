"""Files under way share the event loop by party, as requests do before they start."""

import asyncio
from math import inf

from cairn.cluster.front import Front
from cairn.runtime.places import Places

PIECES_IN_A_TURN = 4


class Pace:
    def __init__(self, front: Front) -> None:
        self._places = Places(inf, share=PIECES_IN_A_TURN)

    async def next_piece(self) -> None:
        """Each step of everyone else's requests waits for the pieces of one turn."""
        async with self._places.take():
            await asyncio.sleep(0)
