"""A room's state as one JSON body. A large one is streamed, holding a page and 8 B an event."""

import heapq
from array import array
from collections.abc import AsyncIterator
from itertools import islice

from cairn.cluster.front import Front
from cairn.protocol.client_format import state_fields
from cairn.protocol.errors import not_found
from cairn.rooms.history.state_pages import PAGE_EVENTS, Selection, read_listed, read_state
from cairn.rooms.views.filters import EVERYTHING, EventFilter
from cairn.services.history.markers import compacted_key

Body = bytes | AsyncIterator[bytes]


async def state_events(
    front: Front,
    room_id: str,
    user_id: str,
    selection: Selection,
    opening: bytes,
    closing: bytes,
    wanted: EventFilter = EVERYTHING,
) -> Body:
    def allowed(events: list[bytes]) -> list[bytes]:
        if wanted.allows_all:
            return events
        described = zip(events, map(state_fields, events), strict=True)
        return [event for event, fields in described if wanted.allows(fields.type, fields.sender)]

    first = await front.cluster.call(read_state, room_id, user_id, selection, None)
    if first.cut is not None:
        signed = compacted_key(front, room_id, first.cut)
        raise not_found("The state at that point has been compacted", signed)

    async def pages() -> AsyncIterator[list[bytes]]:
        page, call, listed = first, front.cluster.call, [array("Q", first.numbers)]
        yield allowed(page.events)
        while page.resume is not None:
            page = await call(read_state, room_id, user_id, selection, page.resume)
            listed.append(array("Q", page.numbers))
        in_order, numbers = heapq.merge(*listed), list[int]()
        while numbers := [*numbers, *islice(in_order, PAGE_EVENTS - len(numbers))]:
            events = await call(read_listed, room_id, user_id, selection, numbers)
            del numbers[: len(events)]
            yield allowed(events)

    if not first.numbers:
        return opening + b",".join(allowed(first.events)) + closing
    return _join(opening, pages(), closing)


async def joined_members(front: Front, room_id: str, user_id: str) -> Body:
    selection = Selection(as_profiles=True)
    return await state_events(front, room_id, user_id, selection, b'{"joined":{', b"}}")


async def _join(
    opening: bytes, pages: AsyncIterator[list[bytes]], closing: bytes
) -> AsyncIterator[bytes]:
    yield opening
    separator = b""
    async for page in pages:
        if page:
            page[:] = [separator + b",".join(page)]
            yield page.pop()  # So that nothing is held here while the client reads.
            separator = b","
    yield closing
