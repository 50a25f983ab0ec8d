"""Reading a room's events and state."""

import asyncio
from collections.abc import Awaitable
from typing import Annotated, TypeVar

import msgspec
import orjson

from cairn.api.federation.auth import Signed, for_servers
from cairn.api.http import Reply, Request, Response, route
from cairn.federation.serve.front.history import History
from cairn.net.http.connection import busy
from cairn.protocol.canonical import MAX_INTEGER
from cairn.runtime.clock import monotonic_s

T = TypeVar("T")

MAX_BACKFILL, MAX_MISSING_EVENTS = 100, 1000
_V1 = "/_matrix/federation/v1"


class _Gap(msgspec.Struct):
    earliest_events: list[str]
    latest_events: list[str]
    limit: int = 10
    min_depth: Annotated[int, msgspec.Meta(ge=-MAX_INTEGER, le=MAX_INTEGER)] = 0


async def _for_readers(request: Request) -> Signed:
    """A read leaves its queue when its asker gives up. Else each retry would wait behind it."""
    request.is_dispensable = True
    return await for_servers(request)


@route("GET", _V1 + "/event/{event_id}", _for_readers)
@route("GET", _V1 + "/event/{event_id}/", _for_readers)
async def event(request: Request, who: Signed, event_id: str) -> Reply:
    origin = who.origin
    read = request.front.service(History).event(origin, event_id)
    return orjson.dumps(await _in_time(request, read))


@route("GET", _V1 + "/backfill/{room_id}", _for_readers)
@route("GET", _V1 + "/backfill/{room_id}/", _for_readers)
async def backfill(request: Request, who: Signed, room_id: str) -> Reply:
    origin, history = who.origin, request.front.service(History)
    request.required("v")
    limit = min(max(request.count("limit", MAX_BACKFILL), 1), MAX_BACKFILL)
    read = history.backfill(origin, room_id, request.query["v"], limit)
    return orjson.dumps(await _in_time(request, read))


@route("POST", _V1 + "/get_missing_events/{room_id}", _for_readers)
async def get_missing_events(request: Request, who: Signed, room_id: str) -> Reply:
    gap = who.parse(_Gap)
    limit = min(max(gap.limit, 1), MAX_MISSING_EVENTS)
    read = request.front.service(History).missing_events(
        who.origin, room_id, gap.earliest_events, gap.latest_events, limit, gap.min_depth
    )
    return orjson.dumps(await _in_time(request, read))


@route("GET", _V1 + "/timestamp_to_event/{room_id}", _for_readers)
async def timestamp_to_event(request: Request, who: Signed, room_id: str) -> Reply:
    origin, history = who.origin, request.front.service(History)
    request.required("ts")
    request.required("dir")
    backwards = request.is_backwards(default="")
    read = history.nearest(origin, room_id, request.count("ts", 0), backwards)
    return await _in_time(request, read)


@route("GET", _V1 + "/event_auth/{room_id}/{event_id}", _for_readers)
async def event_auth(request: Request, who: Signed, room_id: str, event_id: str) -> Reply:
    origin = who.origin
    read = request.front.service(History).event_auth(origin, room_id, event_id)
    return Response(await _in_time(request, read))


@route("GET", _V1 + "/state/{room_id}", _for_readers)
@route("GET", _V1 + "/state/{room_id}/", _for_readers)
async def state(request: Request, who: Signed, room_id: str) -> Reply:
    return await _state(request, who, room_id, ids_only=False)


@route("GET", _V1 + "/state_ids/{room_id}", _for_readers)
@route("GET", _V1 + "/state_ids/{room_id}/", _for_readers)
async def state_ids(request: Request, who: Signed, room_id: str) -> Reply:
    return await _state(request, who, room_id, ids_only=True)


async def _state(request: Request, who: Signed, room_id: str, *, ids_only: bool) -> Reply:
    origin, history = who.origin, request.front.service(History)
    event_id = request.required("event_id")
    read = history.state(origin, room_id, event_id, ids_only=ids_only)
    return Response(await _in_time(request, read))


async def _in_time(request: Request, read: Awaitable[T]) -> T:
    """Refuse just before the asker would give up. A reply that has begun to flow is not cut."""
    try:
        async with asyncio.timeout(request.deadline_s - monotonic_s()):
            return await read
    except TimeoutError:
        raise busy() from None
