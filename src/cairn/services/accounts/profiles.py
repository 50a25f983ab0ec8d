"""Reading and changing profiles."""

import re
from typing import Any

from cairn.accounts.memberships import rooms_of
from cairn.accounts.profiles import MEMBER_FIELDS, read_profile, set_profile_field
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject, decode_object, encode_checked
from cairn.protocol.errors import MatrixError, invalid_param, not_found
from cairn.protocol.identifiers import fits_identifier, is_user_id, server_of
from cairn.services.accounts.allowance import Allowances
from cairn.services.bridges.front.asking import ask_for_user

MAX_LENGTHS = {"displayname": 256, "avatar_url": 1000, "m.tz": 64}
"""The fields that must be text."""
MAX_REMOTE_BYTES = 128 << 10
REMOTE_TIMEOUT_S = 10.0

_FIELD = re.compile(r"[a-z][a-z0-9_.-]*")


async def member_profile(front: Front, user_id: str) -> JsonObject:
    """The fields of a local user's profile that belong in a membership event."""
    return member_fields(await front.cluster.call(read_profile, user_id))


def member_fields(stored: bytes | None) -> JsonObject:
    profile = decode_object(stored) if stored else {}
    return {field: profile[field] for field in MEMBER_FIELDS if profile.get(field)}


async def profile_of(front: Front, user_id: str, field: str | None = None) -> JsonObject:
    """Any user's profile, or one field of it if they have that."""
    if not is_user_id(user_id):
        raise invalid_param("That is not a user ID")
    if not front.is_local(user_id):
        profile = await _remote_profile(front, user_id, field)
    elif stored := await _local_profile(front, user_id):
        profile = decode_object(stored)
    else:
        raise not_found("There is no such user")
    return {k: value for k, value in profile.items() if field in (None, k) and value is not None}


async def _local_profile(front: Front, user_id: str) -> bytes | None:
    stored = await front.cluster.call(read_profile, user_id)
    if stored is None and await ask_for_user(front, user_id):
        return await front.cluster.call(read_profile, user_id)
    return stored


async def change_profile(
    front: Front, user_id: str, field: str, value: Any, by_admin: bool = False
) -> None:
    """Set a field. None removes it, and so does an empty name or avatar."""
    value = checked_field(field, value)
    encoded = None if value is None else encode_checked(value, strict=False)
    if field in MEMBER_FIELDS and not by_admin and (allowances := front.service(Allowances)).is_on:
        events = len(await front.cluster.call(rooms_of, user_id))
        size = len(
            encode_checked(await member_profile(front, user_id) | {field: value}, strict=False)
        )
        await allowances.spend(user_id, events * size, events, is_state=events > 0)
    await front.cluster.call(set_profile_field, user_id, field, encoded, by_admin)


def checked_field(field: str, value: Any) -> Any:
    if not fits_identifier(field):
        raise MatrixError(400, "M_KEY_TOO_LARGE", "A field's name may have at most 255 bytes")
    if not _FIELD.fullmatch(field):
        raise invalid_param("A field's name must be a namespaced identifier")
    if field in MAX_LENGTHS and value is not None:
        if not isinstance(value, str) or len(value) > MAX_LENGTHS[field]:
            raise invalid_param(f"{field} must be text of at most {MAX_LENGTHS[field]} characters")
        return value or None
    return value


async def _remote_profile(front: Front, user_id: str, field: str | None) -> JsonObject:
    query = {"user_id": user_id} | ({"field": field} if field else {})
    uri = endpoint("v1/query/profile", query=query)
    return await remote(front).call(
        server_of(user_id),
        "GET",
        uri,
        JsonObject,
        timeout_s=REMOTE_TIMEOUT_S,
        limit=MAX_REMOTE_BYTES,
    )
