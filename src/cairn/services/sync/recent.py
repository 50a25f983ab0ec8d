"""The pages of `/messages` that fill a `limited` sync, served from the front's tail and archive.

In a busy room every reader's sync is limited at once. Sent to the room's owner, their pages would
slow it, which makes the gaps longer still. What this cannot be sure of is left to the shard.
"""

import asyncio
import re

from msgspec import Raw

from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.rooms.history.cursors import position_token
from cairn.rooms.history.pages import MAX_PAGE_BYTES, MAX_SCANNED, Walk, read_event
from cairn.rooms.views.filters import EVERYTHING
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.rendering import with_room_id
from cairn.rooms.views.updates import Line
from cairn.services.sync.excerpts import as_seen
from cairn.services.sync.hub import Hub, Reader
from cairn.services.sync.tail import Tail
from cairn.services.sync_tokens import PREFIX, parse_token

_POSITIONS = re.compile("p([0-9]{1,19})(?:_([0-9]{1,19}))?")
MAX_STALE = 64
"""Events of a page that are fetched singly, as they have changed since they were pushed."""


async def recent_page(
    front: Front, user_id: str, device_id: str, room_id: str, walk: Walk
) -> JsonObject | None:
    """Only for a walk back from a sync's `prev_batch`, to an earlier sync or for a full page."""
    hub, start = front.service(Hub), _start_of(walk)
    reader = hub.readers.get(user_id)
    if not (start and reader and (tail := reader.tails.get(room_id))):
        return None
    newest = int(start[1])
    if not (holds_gap(front, reader, tail, walk) and await hub.is_current(reader, tail, newest)):
        return None
    after = _older_end(front, reader, tail, walk.stop)
    if after is None or not has_seen_all(reader, tail, after):
        return None
    viewer = Viewer(user_id, device_id, reader.ignored)
    page, reached = _page(tail, viewer, newest, after, walk.limit)
    if reached is None and not walk.stop:
        return None
    if (chunk := await _rendered(front, tail, viewer, page)) is None:
        return None
    reply: JsonObject = {"start": walk.start, "chunk": chunk}
    if reached is not None:
        reply["end"] = position_token(reached, int(start[2] or newest))
    return reply


def holds_gap(front: Front, reader: Reader, tail: Tail, walk: Walk) -> bool:
    """Whether this front can serve a walk, as things stand."""
    after = _older_end(front, reader, tail, walk.stop) if _start_of(walk) else None
    return after is not None and has_seen_all(reader, tail, after)


def _start_of(walk: Walk) -> re.Match[str] | None:
    is_plain = walk.backwards and walk.limit and walk.wanted == EVERYTHING
    return _POSITIONS.fullmatch(walk.start or "") if is_plain else None


def _older_end(front: Front, reader: Reader, tail: Tail, stop: str | None) -> int | None:
    if not stop:
        held = reader.memberships[tail.shard].get(tail.room_id)
        return max(tail.pages_from, held.room_position) if held else None
    if not stop.startswith(PREFIX):
        return None
    token = parse_token(stop, front.cluster.shard_count)
    after = token.position_in(tail.room_id, tail.shard)
    return after if tail.lineage.has(token.eras.get(tail.shard, 0), after) else None


def has_seen_all(reader: Reader, tail: Tail, after: int) -> bool:
    """Whether the tail reaches back to `after`, since when the reader has been a member."""
    if tail.hole is not None or tail.pages_from > after or not reader.is_ready():
        return False
    held = reader.memberships[tail.shard].get(tail.room_id)
    is_member = held is not None and held.membership == "join" and held.room_position <= after
    return is_member and tail.movers.get(reader.user_id, 0) <= after


def _page(
    tail: Tail, viewer: Viewer, newest: int, after: int, limit: int
) -> tuple[list[Line], int | None]:
    """With the position to go on from, if there is more."""
    page: list[Line] = []
    size = 0
    for scanned, line in enumerate(tail.events_back(newest, after)):
        if len(page) == limit or size > MAX_PAGE_BYTES or scanned == MAX_SCANNED:
            return page, line.position
        if line.state_key is not None or line.sender not in viewer.ignored:
            page.append(line)
            size += len(line.json)
    return page, None


async def _rendered(front: Front, tail: Tail, viewer: Viewer, page: list[Line]) -> list[Raw] | None:
    room_id, stale = tail.room_id, tail.archive.stale
    ending = with_room_id(b"}", room_id)
    chunk = [
        Raw((as_seen(line, viewer) if line.transaction else line.json)[:-1] + ending)
        for line in page
    ]
    changed = [index for index, line in enumerate(page) if line.position in stale] if stale else []
    if len(changed) > MAX_STALE:
        return None
    reads = [front.cluster.call(read_event, room_id, viewer, page[i].event_id) for i in changed]
    for index, found in zip(changed, await asyncio.gather(*reads), strict=True):
        if not isinstance(found, bytes):
            return None
        chunk[index] = Raw(found)
    return chunk
