"""Working out which events a state and its auth chain hold, from pages that all askers share.

The state is the sum of the changes that led to it, and its chain one sweep down the auth graph.
Nearly every replaced event stays in the chain, so both cost about what the answer holds.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import nullcontext
from functools import partial
from itertools import compress
from typing import NamedTuple

import orjson

from cairn.cluster.front import Front
from cairn.federation.serve.front.shared_reads import SharedReads
from cairn.rooms.serving import state_reads
from cairn.rooms.serving.state_reads import IN_STATE, GraphPage, Marks, Turnover, WholeState, having
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.shared_work import SharedWork

SELECTIONS = MemoryClass("marked states", 24 * MIB, is_needed=True)
LARGE_PAGES = 256
LARGE_AT_ONCE = 2
"""Working out a state of more pages than that holds its room's graph, at 20 bytes an event.
Its pages of IDs also outgrow the caches, so they would be unpacked once for each list."""


class _Marked(NamedTuple):
    page: GraphPage
    """With its numbers only."""
    marks: bytes


class WholeStates:
    def __init__(self, front: Front) -> None:
        self._call = front.cluster.call
        self._reads = front.service(SharedReads)
        self._under_way = SharedWork[list[_Marked]]()
        self._selections: Cache[tuple[str, WholeState], list[_Marked]] = Cache(SELECTIONS)
        self._large = asyncio.Semaphore(LARGE_AT_ONCE)

    async def numbers(
        self, origin: str, room_id: str, state: WholeState, flag: int
    ) -> AsyncIterator[list[int]]:
        """Of the events that are `IN_STATE` or `IN_CHAIN`, rising, a page at a time."""
        for page, marks in await self._selection(origin, room_id, state):
            yield list(compress(page.event_numbers(), having(marks, flag)))

    async def ids(
        self, origin: str, room_id: str, state: WholeState, flag: int
    ) -> AsyncIterator[bytes]:
        """Like `numbers`, as runs of a JSON array."""
        selection = await self._selection(origin, room_id, state)
        for page, marks in selection:
            if not any(selectors := having(marks, flag)):
                continue
            numbers = page.event_numbers()
            if flag == IN_STATE and len(selection) > LARGE_PAGES:
                own = list(compress(numbers, selectors))
                read = partial(self._call, state_reads.read_state_ids, room_id, own)
                name = "state IDs", numbers[0], selectors
                yield (await self._reads.shared(origin, room_id, name, read, len))[1:-1]
            else:
                read = partial(self._call, state_reads.read_ids, room_id, list(numbers))
                span = "IDs", numbers[0], numbers[-1]
                ids = orjson.loads(await self._reads.shared(origin, room_id, span, read, len))
                yield orjson.dumps(list(compress(ids, selectors)))[1:-1]

    async def _selection(self, origin: str, room_id: str, state: WholeState) -> list[_Marked]:
        key = room_id, state
        if (selection := self._selections.get(key)) is None:
            selection = await self._under_way.run(key, partial(self._select, origin, *key))
            size = sum(200 + len(page.numbers) + len(marks) for page, marks in selection)
            self._selections.put(key, selection, size)
        return selection

    async def _select(self, origin: str, room_id: str, state: WholeState) -> list[_Marked]:
        read_last = partial(self._call, state_reads.read_last_turnover, room_id, state.version)
        pages, last = await self._reads.in_turn(origin, room_id, read_last)
        async with self._large if pages > LARGE_PAGES else nullcontext():
            marks = Marks()
            for index in range(pages):
                marks.apply(await self._turnover(origin, room_id, index))
                await asyncio.sleep(0)
            marks.apply(last)
            if state.amendment:
                marks.apply(state.amendment)
            selection = []
            for page in reversed(await self._graph(origin, room_id, marks.highest)):
                selection.append(_Marked(GraphPage(page.numbers, b"", b""), marks.sweep(page)))
                await asyncio.sleep(0)
        return selection[::-1]

    async def _turnover(self, origin: str, room_id: str, index: int) -> Turnover:
        return await self._reads.shared(
            origin,
            room_id,
            ("turnover", index),
            partial(self._call, state_reads.read_turnover, room_id, index),
            lambda found: len(found.removed) + len(found.added),
        )

    async def _graph(self, origin: str, room_id: str, highest: int) -> list[GraphPage]:
        """A page that is not full may grow, so it is not kept."""

        def size_of(page: GraphPage) -> int:
            is_full = len(page.counts) == state_reads.PAGE_NODES
            return len(page.numbers) + len(page.counts) + len(page.cited) if is_full else 0

        pages, after = [], 0
        while after < highest:
            read = partial(self._call, state_reads.read_graph, room_id, after)
            page = await self._reads.shared(origin, room_id, ("graph", after), read, size_of)
            if not page.counts:  # That read may have begun before the state existed.
                page = await self._reads.in_turn(origin, room_id, read)
            pages.append(page)
            after = page.event_numbers()[-1]
        return pages
