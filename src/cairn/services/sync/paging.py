"""A page of `/messages`, from the nearest place that has it: the room's tail, the pages that were
read ahead, or the room's shard."""

from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.rooms.history.pages import Walk
from cairn.rooms.views.news import Viewer
from cairn.services.history import timeline
from cairn.services.history.viewers import SMALL_LIST, viewing
from cairn.services.sync.hub import Hub
from cairn.services.sync.read_ahead import ReadAhead
from cairn.services.sync.recent import recent_page
from cairn.services.sync.sessions import Syncs

_encode = msgspec.json.Encoder().encode


@dataclass(slots=True)
class PageRequest:
    user_id: str
    device_id: str
    room_id: str
    walk: Walk
    author: str = ""
    """See `Requester.author`."""


async def read_page(front: Front, request: PageRequest) -> bytes:
    return _encode(await _page(front, request))


async def _page(front: Front, request: PageRequest) -> JsonObject:
    user_id, device_id = request.user_id, request.device_id
    room_id, walk = request.room_id, request.walk
    if gaps := front.service(ReadAhead).gaps_of(user_id, device_id, walk):
        front.service(Syncs).keep(user_id, device_id)
        gaps.begin(room_id, walk)
    if page := await recent_page(front, user_id, request.author, room_id, walk):
        return page
    if gaps and (chunk := await gaps.take(room_id, walk)):
        return timeline.page_of(front, room_id, walk, chunk)
    page = await timeline.messages(front, room_id, lambda: _viewing(front, request), walk)
    if gaps:
        gaps.go_on(room_id, replace(walk, start=page.get("end")))
    return page


def _viewing(front: Front, request: PageRequest) -> AbstractAsyncContextManager[Viewer]:
    """With no call, for a member who syncs here."""
    hub, author = front.service(Hub), request.author
    reader = hub.followed_reader(request.user_id)
    is_known = reader and reader.is_ready() and hub.is_in(reader, request.room_id)
    if reader and is_known and len(reader.ignored) <= SMALL_LIST:
        return nullcontext(Viewer(request.user_id, author, reader.ignored))
    return viewing(front, request.user_id, author, request.room_id)
