"""Redacting all of a user's events, at Synapse's paths."""

import secrets
from typing import Annotated

from msgspec import Meta, Struct

from cairn.accounts.users import read_account
from cairn.api.admin.auth import for_admins
from cairn.api.admin.users import V1
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.errors import invalid_param, not_found
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.rooms.actions.aliases import standing_in
from cairn.rooms.actions.bulk_redaction import Order, order_redactions, redaction_progress

MAX_ROOMS = 1000
MAX_REASON_BYTES = 500
"""A frozen room takes only small events."""


class _Wish(Struct, forbid_unknown_fields=True):
    """An option that we ignored could have been meant to spare some events."""

    rooms: Annotated[list[str], Meta(max_length=MAX_ROOMS)]
    reason: str | None = None
    limit: Annotated[int, Meta(gt=0, lt=2**53)] | None = None
    use_admin: bool = False


@route("POST", V1 + "/user/{user_id}/redact", for_admins)
async def redact_user(request: Request, who: str | None, user_id: str) -> Reply:
    wish, call = await request.json(_Wish), request.front.cluster.call
    if not is_user_id(user_id):
        raise invalid_param("That is not a user ID")
    if wish.reason and len(encode_canonical(wish.reason)) - len('""') > MAX_REASON_BYTES:
        raise invalid_param(f"A reason has at most {MAX_REASON_BYTES} bytes")
    if wish.use_admin and who is None:
        raise invalid_param("use_admin needs an admin's access token")
    if server_of(user_id) == request.front.server_name and not await call(read_account, user_id):
        raise not_found("There is no such user")
    for room_id in wish.rooms:
        if await call(standing_in, room_id, user_id) is None:
            raise not_found(f"This server knows no room with the ID {room_id[:255]}")
    job_id, rooms = secrets.token_hex(12), wish.rooms or None
    order = Order(job_id, user_id, rooms, wish.reason, wish.limit, who, wish.use_admin)
    await call(order_redactions, user_id, order)
    return {"redact_id": job_id}


@route("GET", V1 + "/user/redact_status/{job_id}", for_admins)
async def get_redaction_status(request: Request, job_id: str) -> Reply:
    answers = await request.front.cluster.call_all(redaction_progress, job_id)
    parts = [part for part in answers if part]
    is_done = all(part.is_done for part in parts)
    if is_done and len(parts) < len(answers):
        raise not_found("There is no such redaction, or its status has expired")
    return {
        "status": "complete" if is_done else "active",
        "failed_redactions": {key: why for part in parts for key, why in part.failures.items()},
        "redacted": sum(part.redacted for part in parts),
        "failed": sum(part.failed for part in parts),
        "compacted_rooms": sorted(room for part in parts for room in part.compacted_rooms),
        "rooms_with_gaps": sorted(room for part in parts for room in part.rooms_with_gaps),
    }
