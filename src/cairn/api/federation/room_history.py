"""Reading a room's events and state."""

import asyncio
from collections.abc import Awaitable
from typing import Annotated, TypeVar

import msgspec
import orjson

from cairn.api.federation.auth import Signed, authenticate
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


@route("GET", _V1 + "/event/{event_id}")
@route("GET", _V1 + "/event/{event_id}/")
async def event(request: Request, event_id: str) -> Reply:
    origin = (await _asker(request)).origin
    read = request.front.service(History).event(origin, event_id)
    return orjson.dumps(await _in_time(request, read))


@route("GET", _V1 + "/backfill/{room_id}")
@route("GET", _V1 + "/backfill/{room_id}/")
async def backfill(request: Request, room_id: str) -> Reply:
    origin, history = (await _asker(request)).origin, request.front.service(History)
    request.required("v")
    limit = min(max(request.count("limit", MAX_BACKFILL), 1), MAX_BACKFILL)
    read = history.backfill(origin, room_id, request.query["v"], limit)
    return orjson.dumps(await _in_time(request, read))


@route("POST", _V1 + "/get_missing_events/{room_id}")
async def get_missing_events(request: Request, room_id: str) -> Reply:
    signed = await _asker(request)
    gap = signed.parse(_Gap)
    limit = min(max(gap.limit, 1), MAX_MISSING_EVENTS)
    read = request.front.service(History).missing_events(
        signed.origin, room_id, gap.earliest_events, gap.latest_events, limit, gap.min_depth
    )
    return orjson.dumps(await _in_time(request, read))


@route("GET", _V1 + "/timestamp_to_event/{room_id}")
async def timestamp_to_event(request: Request, room_id: str) -> Reply:
    origin, history = (await _asker(request)).origin, request.front.service(History)
    request.required("ts")
    request.required("dir")
    backwards = request.is_backwards(default="")
    read = history.nearest(origin, room_id, request.count("ts", 0), backwards)
    return await _in_time(request, read)


@route("GET", _V1 + "/event_auth/{room_id}/{event_id}")
async def event_auth(request: Request, room_id: str, event_id: str) -> Reply:
    origin = (await _asker(request)).origin
    read = request.front.service(History).event_auth(origin, room_id, event_id)
    return Response(await _in_time(request, read))


@route("GET", _V1 + "/state/{room_id}")
@route("GET", _V1 + "/state/{room_id}/")
async def state(request: Request, room_id: str) -> Reply:
    return await _state(request, room_id, ids_only=False)


@route("GET", _V1 + "/state_ids/{room_id}")
@route("GET", _V1 + "/state_ids/{room_id}/")
async def state_ids(request: Request, room_id: str) -> Reply:
    return await _state(request, room_id, ids_only=True)


async def _state(request: Request, room_id: str, *, ids_only: bool) -> Reply:
    origin, history = (await _asker(request)).origin, request.front.service(History)
    event_id = request.required("event_id")
    read = history.state(origin, room_id, event_id, ids_only=ids_only)
    return Response(await _in_time(request, read))


async def _asker(request: Request) -> Signed:
    """A read leaves its queue when its asker gives up. Else each retry would wait behind it."""
    request.is_dispensable = True
    return await authenticate(request)


async def _in_time(request: Request, read: Awaitable[T]) -> T:
    """Refuse just before the asker would give up. A reply that has begun to flow is not cut."""
    try:
        async with asyncio.timeout(request.deadline_s - monotonic_s()):
            return await read
    except TimeoutError:
        raise busy() from None
