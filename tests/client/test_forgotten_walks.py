"""A walk through a space goes on at a new front, after the user's shard has a new owner."""

import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.sending import send_state
from cairn.services.rooms.creation import NewRoom, create_room
from cairn.services.rooms.spaces import Stop, Walks
from tests.accounts.test_joins_that_overlap_changes import ADA, front

__all__ = ["front"]


async def test_it_is_refused_only_if_the_earlier_pages_have_changed(front):
    async def place(room_id, order):
        link = b'{"via":["cairn.test"],"order":"%d"}' % order
        await front.call(send_state, space, ADA, "m.space.child", room_id, link)

    async def page(start):
        await front.local.reopen(0)
        found, stop = await Walks(front).page(ADA, space, 5, False, start, 3)
        return [room.room_id for room in found], stop

    front.cluster = front.local.cluster
    space = await create_room(front, ADA, NewRoom(creation_content={"type": "m.space"}))
    rooms = [await create_room(front, ADA, NewRoom()) for _ in range(4)]
    for order, room_id in enumerate(rooms, 1):
        await place(room_id, order)
    _, stop = await page(Stop(0, ""))
    assert await page(stop) == (rooms[2:], None)
    await place(rooms[3], 0)
    with pytest.raises(MatrixError, match="Start again"):
        await page(stop)
