"""A room's state as one JSON body. A large one is streamed, so it needs a page of memory."""

from collections.abc import AsyncIterator

from cairn.protocol.errors import not_found
from cairn.rooms.client.state_pages import Selection, read_joined, read_state
from cairn.services.front import Front
from cairn.services.history.markers import compacted_key

Body = bytes | AsyncIterator[bytes]


async def state_events(
    front: Front, room_id: str, user_id: str, selection: Selection, opening: bytes, closing: bytes
) -> Body:
    first = await front.cluster.call(read_state, room_id, user_id, selection, None)
    if first.cut is not None:
        signed = compacted_key(front, room_id, first.cut)
        raise not_found("The state at that point has been compacted", signed)

    async def pages() -> AsyncIterator[list[bytes]]:
        page = first
        yield page.events
        while page.resume is not None:
            page = await front.cluster.call(read_state, room_id, user_id, selection, page.resume)
            yield page.events

    if first.resume is None:
        return opening + b",".join(first.events) + closing
    return _join(opening, pages(), closing)


async def joined_members(front: Front, room_id: str, user_id: str) -> Body:
    first, resume = await front.cluster.call(read_joined, room_id, user_id, None)

    async def pages() -> AsyncIterator[list[bytes]]:
        profiles, after = first, resume
        yield profiles
        while after is not None:
            profiles, after = await front.cluster.call(read_joined, room_id, user_id, after)
            yield profiles

    if resume is None:
        return b'{"joined":{%b}}' % b",".join(first)
    return _join(b'{"joined":{', pages(), b"}}")


async def _join(
    opening: bytes, pages: AsyncIterator[list[bytes]], closing: bytes
) -> AsyncIterator[bytes]:
    yield opening
    separator = b""
    async for page in pages:
        if page:
            yield separator + b",".join(page)
            separator = b","
    yield closing
