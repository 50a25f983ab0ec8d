"""Account data, room tags and stored filters."""

from cairn.accounts import account_data
from cairn.accounts.account_data import GLOBAL, TAGS, read_account_data, tags_in
from cairn.accounts.filters import read_filter, store_filter
from cairn.api.client.auth import for_owner
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import decode_object, encode_checked
from cairn.protocol.errors import MatrixError, invalid_param, not_found
from cairn.protocol.identifiers import fits_identifier, is_room_id
from cairn.rooms.views.filters import MAX_FILTER_BYTES, parse_filter

USER = "/_matrix/client/v3/user/{user_id}"
SERVER_MANAGED = ("m.fully_read", "m.push_rules")
MAX_TAG_BYTES = 4 << 10


@route("GET", USER + "/account_data/{kind}", for_owner())
@route("GET", USER + "/rooms/{room_id}/account_data/{kind}", for_owner())
async def get_account_data(
    request: Request, user_id: str, kind: str, room_id: str | None = None
) -> Reply:
    content = await request.front.cluster.call(read_account_data, user_id, _scope(room_id), kind)
    if content is None:
        raise not_found("There is no account data of that type")
    return content


@route("PUT", USER + "/account_data/{kind}", for_owner())
@route("PUT", USER + "/rooms/{room_id}/account_data/{kind}", for_owner())
async def put_account_data(
    request: Request, user_id: str, kind: str, room_id: str | None = None
) -> Reply:
    if kind in SERVER_MANAGED:
        raise MatrixError(405, "M_BAD_JSON", f"{kind} has an API of its own")
    content = await _object_in(request, account_data.MAX_IMPORTED_BYTES)
    await request.front.cluster.call(
        account_data.write_account_data, user_id, _scope(room_id), _name(kind), content
    )
    return {}


@route("GET", USER + "/rooms/{room_id}/tags", for_owner())
async def get_tags(request: Request, user_id: str, room_id: str) -> Reply:
    content = await request.front.cluster.call(read_account_data, user_id, _scope(room_id), TAGS)
    return {"tags": tags_in(content)}


@route("PUT", USER + "/rooms/{room_id}/tags/{tag}", for_owner())
@route("DELETE", USER + "/rooms/{room_id}/tags/{tag}", for_owner())
async def change_tag(request: Request, user_id: str, room_id: str, tag: str) -> Reply:
    content = None
    if request.method == "PUT":  # An imported tag may have any name, and can still be removed.
        tag, content = _name(tag), await _object_in(request, MAX_TAG_BYTES)
    await request.front.cluster.call(account_data.write_tag, user_id, _scope(room_id), tag, content)
    return {}


@route("POST", USER + "/filter", for_owner())
async def post_filter(request: Request, user_id: str) -> Reply:
    definition = await _object_in(request, MAX_FILTER_BYTES)
    parse_filter(definition.decode())
    return {"filter_id": await request.front.cluster.call(store_filter, user_id, definition)}


@route("GET", USER + "/filter/{filter_id}", for_owner())
async def get_filter(request: Request, user_id: str, filter_id: str) -> Reply:
    definition = await request.front.cluster.call(read_filter, user_id, filter_id)
    if definition is None:
        raise not_found("There is no such filter")
    return definition


def _scope(room_id: str | None) -> str:
    if room_id is not None and not is_room_id(room_id):
        raise invalid_param("That is not a room ID")
    return room_id or GLOBAL


def _name(text: str) -> str:
    if not text or not fits_identifier(text):
        raise invalid_param("A type or tag must have 1 to 255 bytes")
    return text


async def _object_in(request: Request, limit: int) -> bytes:
    return encode_checked(decode_object(await request.body(limit)), strict=False)
