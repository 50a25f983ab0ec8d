"""Reading a room: its timeline, its events, its state and its members."""

from cairn.accounts.memberships import forget, rooms_of
from cairn.api.client.auth import Requester, for_members
from cairn.api.http import Reply, Request, Response, route
from cairn.protocol.errors import invalid_param, not_found
from cairn.rooms.history.cursors import position_token
from cairn.rooms.history.pages import Walk
from cairn.rooms.history.state_pages import Selection, read_state_event
from cairn.rooms.views.filters import EVERYTHING, MAX_LIMIT, EventFilter, parse_event_filter
from cairn.services.bridges.shard.interest import member_in
from cairn.services.history import state, timeline
from cairn.services.history.viewers import check_remembered, viewing
from cairn.services.sync.homes import Homes
from cairn.services.sync.paging import PageRequest
from cairn.services.sync_tokens import checked_for_room

ROOM = "/_matrix/client/v3/rooms/{room_id}"
DEFAULT_LIMIT = 10


@route("GET", ROOM + "/messages", for_members())
async def messages(request: Request, who: Requester, room_id: str) -> Reply:
    wanted = _filter(request)
    limit = min(request.count("limit", wanted.capped_limit(DEFAULT_LIMIT)), MAX_LIMIT)
    start, stop = [await token_param(request, room_id, name) for name in ("from", "to")]
    walk = Walk(start, stop, request.is_backwards(), limit, wanted)
    asked = PageRequest(who.user_id, who.device_id, room_id, walk, who.author)
    return await request.front.service(Homes).page(asked)


@route("GET", ROOM + "/event/{event_id}", for_members())
async def event(request: Request, who: Requester, room_id: str, event_id: str) -> Reply:
    async with viewing(request.front, who.user_id, who.author) as viewer:
        return await timeline.event(request.front, room_id, viewer, event_id)


@route("GET", ROOM + "/context/{event_id}", for_members())
async def context(request: Request, who: Requester, room_id: str, event_id: str) -> Reply:
    limit, wanted = min(request.count("limit", DEFAULT_LIMIT), MAX_LIMIT), _filter(request)
    async with viewing(request.front, who.user_id, who.author, room_id) as viewer:
        body = await timeline.context(request.front, room_id, viewer, event_id, limit, wanted)
    return Response(body)


@route("GET", "/_matrix/client/v1/rooms/{room_id}/timestamp_to_event", for_members())
async def event_at(request: Request, who: Requester, room_id: str) -> Reply:
    request.required("ts")
    ts, backwards = request.count("ts", 0), request.is_backwards()
    return await timeline.event_at(request.front, room_id, who.user_id, ts, backwards)


@route("GET", ROOM + "/state", for_members())
async def whole_state(request: Request, who: Requester, room_id: str) -> Reply:
    user_id = await _reader(request, who, room_id)
    body = await state.state_events(request.front, room_id, user_id, Selection(), b"[", b"]")
    return Response(body)


@route("GET", ROOM + "/state/{kind}", for_members())
@route("GET", ROOM + "/state/{kind}/", for_members())
@route("GET", ROOM + "/state/{kind}/{state_key}", for_members())
async def state_event(
    request: Request, who: Requester, room_id: str, kind: str, state_key: str = ""
) -> Reply:
    user_id, form = await _reader(request, who, room_id), request.param("format") or "content"
    if form not in ("content", "event"):
        raise invalid_param("format must be content or event")
    key, whole = (kind, state_key), form == "event"
    found = await request.front.cluster.call(read_state_event, room_id, user_id, key, whole)
    if found is None:
        raise not_found("The room has no such state")
    return found


@route("GET", ROOM + "/members", for_members())
async def members(request: Request, who: Requester, room_id: str) -> Reply:
    user_id = await _reader(request, who, room_id)
    at = timeline.room_token(request.front, room_id, await token_param(request, room_id, "at"))
    selection = Selection(
        only_members=True,
        membership=request.param("membership"),
        not_membership=request.param("not_membership"),
        at=None if at == position_token(0) else at,
    )
    body = await state.state_events(
        request.front, room_id, user_id, selection, b'{"chunk":[', b"]}"
    )
    return Response(body)


@route("GET", ROOM + "/joined_members", for_members())
async def joined_members(request: Request, who: Requester, room_id: str) -> Reply:
    front, reader = request.front, who.user_id
    if who.bridge:  # The specification lets it ask if any of its users is in the room.
        reader = await front.cluster.call(member_in, room_id, who.bridge.id, reader)
    return Response(await state.joined_members(front, room_id, reader))


@route("GET", "/_matrix/client/v3/joined_rooms", for_members())
async def joined_rooms(request: Request, who: Requester) -> Reply:
    return {"joined_rooms": await request.front.cluster.call(rooms_of, who.user_id)}


@route("POST", ROOM + "/forget", for_members())
async def forget_room(request: Request, who: Requester, room_id: str) -> Reply:
    await request.front.cluster.call(forget, who.user_id, room_id)
    return {}


async def token_param(request: Request, room_id: str, name: str) -> str | None:
    return await checked_for_room(request.param(name), request.front.cluster, room_id)


async def _reader(request: Request, who: Requester, room_id: str) -> str:
    await check_remembered(request.front, who.user_id, room_id)
    return who.user_id


def _filter(request: Request) -> EventFilter:
    text = request.param("filter")
    return parse_event_filter(text) if text else EVERYTHING
