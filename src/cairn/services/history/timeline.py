"""Pages of a room's timeline, filling gaps from other servers on the way."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager

from msgspec import Raw, json
from msgspec.structs import replace

from cairn.accounts.account_data import read_account_data
from cairn.accounts.memberships import event_of, membership_in
from cairn.accounts.read_marker import FULLY_READ
from cairn.cluster.front import Front
from cairn.federation.fetch.front.backfill import backfill
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError, not_found
from cairn.rooms.history.cursors import SYNAPSE_TOKEN, cursor_token, dated_token, position_token
from cairn.rooms.history.dates import find_by_date
from cairn.rooms.history.pages import Absent, Chunk, Walk, read_context, read_event, read_messages
from cairn.rooms.model import START, Checkpoint, Compacted, Gap, Unknown
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from cairn.runtime.clock import now_ms
from cairn.services.history import markers
from cairn.services.history.state import Body, state_events
from cairn.services.sync_tokens import PREFIX, parse_token

logger = logging.getLogger(__name__)

BACKFILL_EVENTS = 100
BACKFILL_PATIENCE_S = 15.0
"""Well inside the 30 s after which clients give a request up."""
MAX_BACKFILLS = 10

Viewing = Callable[[], AbstractAsyncContextManager[Viewer]]
"""Gives the viewer for one read, so that none is held while another server is awaited."""


def room_token(front: Front, room_id: str, token: str | None) -> str | None:
    """A pagination token as it is, or the part of a sync token that concerns one room."""
    if token and (imported := SYNAPSE_TOKEN.fullmatch(token)):
        return f"t{imported['depth'] or 0}-{imported['stream']}{imported['ahead']}"
    if not token or not token.startswith(PREFIX):
        return token or None
    parsed, shard = parse_token(token, front.cluster.shard_count), front.cluster.shard_of(room_id)
    return dated_token(parsed.position_in(room_id, shard), parsed.eras.get(shard, 0))


async def messages(front: Front, room_id: str, viewing: Viewing, walk: Walk) -> JsonObject:
    start = room_token(front, room_id, walk.start)
    if walk.backwards and start == position_token(0):
        # The token's holder was in no room of this shard, so it says nothing of this room.
        start = None
    asked = replace(walk, start=start, stop=room_token(front, room_id, walk.stop))
    return page_of(front, room_id, walk, await _read_filling_gaps(front, room_id, viewing, asked))


def page_of(front: Front, room_id: str, walk: Walk, chunk: Chunk) -> JsonObject:
    reply: JsonObject = {
        "start": walk.start or chunk.start,
        "chunk": _events(front, room_id, chunk, walk.wanted, walk.backwards),
        **_marks(front, room_id, [chunk]),
    }
    if chunk.end is not None:
        reply["end"] = chunk.end
    if chunk.members:
        reply["state"] = list(map(Raw, chunk.members))
    return reply


async def event(front: Front, room_id: str, viewer: Viewer, event_id: str) -> bytes:
    found = await front.cluster.call(read_event, room_id, viewer, event_id)
    if isinstance(found, bytes):
        return found
    # A push names an invite, which the room hides from its invitee or we may not have at all.
    held = await front.cluster.call(membership_in, viewer.user_id, room_id)
    if held and held.shown and held.event_id == event_id and held.sender not in viewer.ignored:
        return json.encode(event_of(held) | {"room_id": room_id})
    raise markers.no_such_event(front, room_id, event_id, found)


async def context(
    front: Front, room_id: str, viewer: Viewer, event_id: str, limit: int, wanted: EventFilter
) -> Body:
    found, absent = await front.cluster.call(read_context, room_id, viewer, event_id, limit, wanted)
    if found is None:
        absent = absent or Unknown()
        if cut := await _cut_that_took(front, room_id, viewer, event_id, absent):
            at_cut = await _context_at_cut(front, room_id, viewer, event_id, cut, limit, wanted)
            return json.encode(at_cut | markers.compacted_key(front, room_id, absent, event_id))
        raise markers.no_such_event(front, room_id, event_id, absent)
    fields = {
        "event": Raw(found.event),
        "events_before": _events(front, room_id, found.before, wanted, backwards=True),
        "events_after": _events(front, room_id, found.after, wanted, backwards=False),
        "start": found.before.end or found.before.reached,
        "end": found.after.end or found.after.reached,
        **_marks(front, room_id, [found.before, found.after]),
    }
    opening, user_id = json.encode(fields)[:-1] + b',"state":[', viewer.user_id
    if found.streamed is None:
        return b"%b%b]}" % (opening, b",".join(found.state))
    return await state_events(front, room_id, user_id, found.streamed, opening, b"]}", wanted)


async def _cut_that_took(
    front: Front, room_id: str, viewer: Viewer, event_id: str, absent: Absent
) -> Checkpoint | None:
    """An unknown event may be yet to come, and a client would keep a notice in its place for good.

    But the member has read the one that their marker is on.
    """
    if isinstance(absent, Compacted) or not absent.may_have_expired:
        return absent.checkpoint if isinstance(absent, Compacted) else None
    marker = await front.cluster.call(read_account_data, viewer.user_id, room_id, FULLY_READ)
    return absent.checkpoint if decode_object(marker or b"{}").get("event_id") == event_id else None


async def _context_at_cut(
    front: Front,
    room_id: str,
    viewer: Viewer,
    event_id: str,
    cut: Checkpoint,
    limit: int,
    wanted: EventFilter,
) -> JsonObject:
    """For a 404, clients show an error of their own, and nothing of the reply."""
    walk = Walk(None, None, False, max(limit, 1), wanted)
    after = await front.cluster.call(read_messages, room_id, viewer, walk)
    return {
        "event": markers.removal_notice(front, room_id, event_id, cut, after.first_ts),
        "events_before": [],
        "events_after": _events(front, room_id, after, wanted, backwards=False) if limit else [],
        "start": cursor_token(START),
        "end": after.reached if limit else cursor_token(START),
        "state": list(map(Raw, after.members)),
        **_marks(front, room_id, [after]),
    }


async def event_at(front: Front, room_id: str, user_id: str, ts: int, back: bool) -> JsonObject:
    deadline = asyncio.get_running_loop().time() + BACKFILL_PATIENCE_S
    nearest = await front.cluster.call(find_by_date, room_id, user_id, ts, back)
    for _ in range(MAX_BACKFILLS):
        if nearest.gap is None:
            break
        gap, has_gained = nearest.gap, await _fill(front, room_id, nearest.gap, deadline)
        nearest = await front.cluster.call(find_by_date, room_id, user_id, ts, back)
        if not has_gained and nearest.gap == gap:
            break
    signed = markers.compacted_key(front, room_id, nearest.cut) if nearest.cut else {}
    if nearest.event_id is None:
        raise not_found("There is no event in that direction", signed)
    return {"event_id": nearest.event_id, "origin_server_ts": nearest.origin_server_ts, **signed}


async def _read_filling_gaps(front: Front, room_id: str, viewing: Viewing, walk: Walk) -> Chunk:
    async def read(asked: Walk) -> Chunk:
        async with viewing() as viewer:
            return await front.cluster.call(read_messages, room_id, viewer, asked)

    deadline = asyncio.get_running_loop().time() + BACKFILL_PATIENCE_S
    chunk = await read(walk)
    for _ in range(MAX_BACKFILLS):
        if chunk.gap is None or (walk.backwards and len(chunk.events) >= walk.limit):
            break
        gap, has_gained = chunk.gap, await _fill(front, room_id, chunk.gap, deadline)
        # A push or another reader may have filled it meanwhile.
        chunk = await read(walk)
        if not has_gained and chunk.gap == gap:
            # A client takes an empty chunk to be the end, so go on to the other side.
            if walk.backwards and not chunk.events:
                return await read(replace(walk, start=chunk.end, crosses_gap=True))
            break
    return chunk


async def _fill(front: Front, room_id: str, gap: Gap, deadline: float) -> bool:
    """Whether anything went into the gap by the deadline. The fetching goes on regardless."""
    if not gap.missing:
        return False
    fetching = front.tasks.spawn(_backfill(front, room_id, gap))
    await asyncio.wait([fetching], timeout=max(0, deadline - asyncio.get_running_loop().time()))
    return fetching.done() and fetching.result()


async def _backfill(front: Front, room_id: str, gap: Gap) -> bool:
    try:
        return await backfill(front, room_id, BACKFILL_EVENTS, gap.missing) > 0
    except MatrixError as error:
        logger.info("No history of %s could be fetched: %s", room_id, error.message)
        return False


def _events(
    front: Front, room_id: str, chunk: Chunk, wanted: EventFilter, backwards: bool
) -> list[Raw | JsonObject]:
    """A chunk's events, with a notice for people at each place where history is missing."""
    events: list[Raw | JsonObject] = list(map(Raw, chunk.events))
    if not wanted.allows(markers.NOTICE_TYPE, markers.notice_sender(front)):
        return events
    if chunk.gap is not None and chunk.crosses_gap:
        events.insert(0, markers.gap_notice(front, room_id, chunk.gap, chunk.first_ts or now_ms()))
    elif chunk.gap is not None and not backwards:
        events.append(markers.gap_notice(front, room_id, chunk.gap, chunk.last_ts or now_ms()))
    if chunk.cut is not None and backwards:
        events.append(markers.cut_notice(front, room_id, chunk.cut, chunk.last_ts))
    elif chunk.cut is not None:
        events.insert(0, markers.cut_notice(front, room_id, chunk.cut, chunk.first_ts))
    return events


def _marks(front: Front, room_id: str, chunks: list[Chunk]) -> JsonObject:
    marks: JsonObject = {}
    for chunk in chunks:
        if chunk.gap is not None:
            gap = {"reason": markers.gap_reason(chunk.gap), "token": cursor_token(chunk.gap.cursor)}
            marks.setdefault(markers.GAPS_KEY, []).append(gap)
        if chunk.cut is not None:
            cut = {"reason": "compacted", "checkpoint": chunk.cut.number}
            marks.setdefault(markers.GAPS_KEY, []).append(cut)
            marks |= markers.compacted_key(front, room_id, chunk.cut)
    return marks
