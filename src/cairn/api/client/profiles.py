"""Profiles."""

from cairn.accounts.profiles import MAX_PROFILE_BYTES, MEMBER_FIELDS
from cairn.api.client.auth import (
    for_owner,
    for_visitors,
)
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import missing_param, not_found
from cairn.protocol.identifiers import is_user_id
from cairn.services.accounts.limits import PROFILE
from cairn.services.accounts.profiles import change_profile, profile_of

PATH = "/_matrix/client/v3/profile/{user_id}"


@route("GET", PATH, for_anyone)
@route("GET", PATH + "/{field}", for_anyone)
async def get_profile(request: Request, user_id: str, field: str | None = None) -> Reply:
    if is_user_id(user_id) and not request.front.is_local(user_id):
        # This makes the server call another, so a visitor is counted by address.
        await for_visitors(request)
    profile = await profile_of(request.front, user_id, field)
    if not profile and field not in (None, *MEMBER_FIELDS):
        raise not_found("The profile has no such field")
    return profile


@route("PUT", PATH + "/{field}", for_owner(PROFILE, reaches_others=True))
async def put_profile_field(request: Request, user_id: str, field: str) -> Reply:
    body = await request.json(JsonObject, 2 * MAX_PROFILE_BYTES)
    if field not in body:
        raise missing_param(field)
    await change_profile(request.front, user_id, field, body[field])
    return {}


@route("DELETE", PATH + "/{field}", for_owner(PROFILE, reaches_others=True))
async def delete_profile_field(request: Request, user_id: str, field: str) -> Reply:
    await change_profile(request.front, user_id, field, None)
    return {}
