"""Walking back through history that other servers hold, and storing none of it."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Container, Mapping, Sequence
from heapq import nlargest
from typing import NamedTuple

from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.backfill import MAX_EVENTS, MAX_STARTS
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.gaps import further_sources, plan_backfill, unknown_events
from cairn.protocol.events import Event
from cairn.protocol.versions import ROOM_VERSIONS, EventIds

ANY_DEPTH = 2**63
"""For where a walk begins, if no child is at hand."""
REST_S = 5.0

Ends = Callable[[list[Event]], Awaitable[Container[str | tuple[str, str]]]]
"""Where to stop, among some events and their parents: at an ID, or between a child and a parent."""


class Page(NamedTuple):
    source: Source
    events: list[Event]
    """Proven ancestors of where the walk began."""
    sound: set[str]
    """Those whose signatures hold. Of the others, only the ID and what it covers are proven."""


class Walk:
    """It goes deepest first, so branches meet, and it need not remember where it has been."""

    def __init__(self, front: Front, room_id: str, wanted: Mapping[str, int], ends: Ends) -> None:
        self._front, self._room_id, self._ends = front, room_id, ends
        self.wanted = dict(wanted)
        """What it has yet to fetch, with the depth of a child. Between pages, another walk can
        go on from here. At the end, it is what no server gave."""
        self.failure: RemoteError | None = None
        """Set if a server that might have given more was not reached."""

    async def pages(
        self, ask_first: Sequence[str] = (), is_patient: bool = False
    ) -> AsyncIterator[Page]:
        """`is_patient` is for a walk that saves no progress: it outlasts passing failures."""
        while True:
            has_advanced, self.failure = False, None
            async for page in self._round(ask_first):
                has_advanced = True
                yield page
            if not (is_patient and has_advanced and self.wanted and self.failure):
                return
            await asyncio.sleep(REST_S)

    async def _round(self, ask_first: Sequence[str]) -> AsyncIterator[Page]:
        """Each server is asked for what those before it did not give."""
        call, room_id = self._front.cluster.call, self._room_id
        survey, _ = await call(plan_backfill, room_id)
        has_chosen_ids = ROOM_VERSIONS[survey.version].event_ids is EventIds.CHOSEN
        further = await call(further_sources, room_id)
        for server in dict.fromkeys([*ask_first, *survey.sources, *further]):
            source, withheld = Source(self._front, server, room_id, survey), set[str]()
            while starts := nlargest(
                MAX_STARTS, self.wanted.keys() - withheld, self.wanted.__getitem__
            ):
                try:
                    sound, unproven = await source.history_with_unproven(starts, MAX_EVENTS)
                except RemoteError as error:
                    self.failure = error
                    break
                given = {event.event_id: event for event in (*unproven, *sound)}
                if given.keys().isdisjoint(starts):
                    withheld.update(starts)
                else:
                    reached = await self._advance(given, has_chosen_ids)
                    yield Page(source, reached, {event.event_id for event in sound})

    async def _advance(self, given: dict[str, Event], has_chosen_ids: bool) -> list[Event]:
        ends, wanted = await self._ends(list(given.values())), self.wanted
        pending, reached = list(wanted.keys() & given.keys()), dict[str, Event]()
        while pending:
            if (child_depth := wanted.pop(event_id := pending.pop(), None)) is None:
                continue
            if event_id in ends or event_id in reached:
                continue
            event = reached[event_id] = given[event_id]
            if has_chosen_ids and event.depth >= child_depth:
                continue  # Only a hash as its ID rules out a cycle.
            for parent in event.prev_events:
                if parent in ends or (event_id, parent) in ends:
                    continue
                wanted[parent] = max(event.depth, wanted.get(parent, 0))
                if parent in given:
                    pending.append(parent)
        return list(reached.values())


def through_our_time(
    front: Front, room_id: str, first_depth: int
) -> Callable[[list[Event]], Awaitable[set[str]]]:
    """Down to where our first member came, and further for as long as readers had paged back."""

    async def ends(events: list[Event]) -> set[str]:
        older = [event.event_id for event in events if event.depth < first_depth]
        unknown = await front.cluster.call(unknown_events, room_id, older) if older else []
        return set(older) if len(unknown) == len(older) else set()

    return ends
