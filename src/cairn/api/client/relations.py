"""Relations and threads."""

from msgspec import Raw

from cairn.api.client.auth import Requester, for_members
from cairn.api.client.history import token_param
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param
from cairn.rooms.history.descendants import RECURSION_DEPTH
from cairn.rooms.history.relations import Listed, LostRoot, Query, read_relations, read_threads
from cairn.rooms.model import Unknown
from cairn.services.history import markers
from cairn.services.history.timeline import room_token
from cairn.services.history.viewers import viewing

DEFAULT_LIMIT, MAX_LIMIT = 20, 500
_ROOM = "/_matrix/client/v1/rooms/{room_id}"


@route("GET", _ROOM + "/relations/{event_id}", for_members())
@route("GET", _ROOM + "/relations/{event_id}/{rel_type}", for_members())
@route("GET", _ROOM + "/relations/{event_id}/{rel_type}/{type}", for_members())
async def relations(
    request: Request,
    who: Requester,
    room_id: str,
    event_id: str,
    rel_type: str | None = None,
    type: str | None = None,
) -> Reply:
    front, backwards = request.front, request.is_backwards(default="b")
    given = [await token_param(request, room_id, name) for name in ("from", "to")]
    start, stop = (room_token(front, room_id, token) for token in given)
    recurse = request.flag("recurse")
    query = Query(start, stop, backwards, _limit(request), rel_type, type, recurse)
    async with viewing(front, who.user_id, who.author, room_id) as viewer:
        listed, absent = await front.cluster.call(read_relations, room_id, viewer, event_id, query)
    if listed is None:
        raise markers.no_such_event(front, room_id, event_id, absent or Unknown())
    reply = _page(request, room_id, listed)
    if start is not None:
        reply["prev_batch"] = request.param("from")
    if "recurse" in request.query:
        reply["recursion_depth"] = RECURSION_DEPTH if recurse else 1
    return reply


@route("GET", _ROOM + "/threads", for_members())
async def threads(request: Request, who: Requester, room_id: str) -> Reply:
    if (include := request.param("include") or "all") not in ("all", "participated"):
        raise invalid_param("include must be all or participated")
    async with viewing(request.front, who.user_id, who.author, room_id) as viewer:
        listed = await request.front.cluster.call(
            read_threads, room_id, viewer, include != "all", request.param("from"), _limit(request)
        )
    return _page(request, room_id, listed)


def _limit(request: Request) -> int:
    return max(1, min(request.count("limit", DEFAULT_LIMIT), MAX_LIMIT))


def _shown(request: Request, room_id: str, event: bytes | LostRoot) -> Raw | JsonObject:
    """The notice of the cut stands in for a thread's root, or clients could not list the thread."""
    if not isinstance(event, LostRoot):
        return Raw(event)
    notice = markers.cut_notice(request.front, room_id, event.cut, 0)
    unsigned = notice["unsigned"] | {"m.relations": {"m.thread": Raw(event.thread)}}
    return notice | {"event_id": event.event_id, "unsigned": unsigned}


def _page(request: Request, room_id: str, listed: Listed) -> JsonObject:
    page: JsonObject = {"chunk": [_shown(request, room_id, each) for each in listed.events]}
    if listed.next is not None:
        page["next_batch"] = listed.next
    if listed.cut is not None:
        page |= markers.compacted_key(request.front, room_id, listed.cut)
    return page
