"""Room aliases, ours and other servers'."""

from typing import Any

from msgspec import Struct

from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.federation.client import endpoint
from cairn.federation.errors import RemoteError
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, not_found
from cairn.protocol.identifiers import is_room_alias, server_of
from cairn.rooms.actions import aliases
from cairn.rooms.actions.aliases import Alias
from cairn.rooms.actions.founding import CANONICAL_ALIAS
from cairn.rooms.actions.sending import state_content
from cairn.services.accounts.allowance import Allowances
from cairn.services.accounts.authenticator import Requester
from cairn.services.accounts.state_allowance import charge_state
from cairn.services.bridges.front.asking import ask_for_alias
from cairn.services.bridges.front.registry import bridges_of

MAX_NEW_CANONICAL_ALIASES = 100


class Resolved(Struct):
    room_id: str
    servers: list[str] = []


async def resolve_alias(front: Front, alias: str) -> Resolved:
    if not front.is_local(checked_alias(alias)):
        uri = endpoint("v1/query/directory", query={"room_alias": alias})
        found = await remote(front).call(server_of(alias), "GET", uri, Resolved)
        return Resolved(found.room_id, list(dict.fromkeys([server_of(alias), *found.servers])))
    known = await front.cluster.call(aliases.read_alias, alias)
    if known is None:
        await ask_for_alias(front, alias)
    room_id = (known or await _existing(front, alias)).room_id
    return Resolved(room_id, await front.cluster.call(aliases.servers_in, room_id))


async def create_alias(front: Front, requester: Requester, alias: str, room_id: str) -> None:
    if not front.is_local(checked_alias(alias)):
        raise invalid_param("The alias belongs to another server")
    (await bridges_of(front)).check_alias(alias, requester.bridge)
    standing = await front.cluster.call(aliases.standing_in, room_id, requester.user_id)
    if standing is None or not (standing.is_member or requester.is_admin or requester.bridge):
        raise forbidden("You must be in a room to give it an alias")
    allowances = front.service(Allowances)
    size = ROW_COST * (2 * len((alias + room_id).encode()) + len(requester.user_id))
    await allowances.spend(requester.user_id, size, 0, is_state=True)
    if not await front.cluster.call(
        aliases.swap_alias, alias, None, Alias(room_id, requester.user_id)
    ):
        raise MatrixError(409, "M_UNKNOWN", f"The alias {alias} is taken")
    if allowances.is_on:
        await front.cluster.call(charge_state, allowances.payer_of(requester.user_id), size)


async def delete_alias(front: Front, requester: Requester, alias: str) -> None:
    found = await _existing(front, checked_alias(alias))
    is_bridges = requester.bridge is not None and alias in requester.bridge.aliases
    if not requester.is_admin:
        (await bridges_of(front)).check_alias(alias, requester.bridge if is_bridges else None)
    if found.creator != requester.user_id and not (requester.is_admin or is_bridges):
        standing = await front.cluster.call(aliases.standing_in, found.room_id, requester.user_id)
        if standing is None or not standing.may_curate:
            raise forbidden("You may not delete this alias")
    # In this order, a request that stops half way can be repeated, and frees no advertised alias.
    await front.cluster.call(aliases.unadvertise, found.room_id, requester.user_id, alias)
    await front.cluster.call(aliases.swap_alias, alias, found.room_id, None)


async def check_canonical_aliases(front: Front, room_id: str, content: JsonObject) -> None:
    """Every alias that the room does not already advertise must lead to it."""
    _check_shape(content)
    stored = await front.cluster.call(state_content, room_id, CANONICAL_ALIAS, "")
    known = _advertised(decode_object(stored)["content"]) if stored else []
    added = [alias for alias in _advertised(content) if alias not in known]
    if len(added) > MAX_NEW_CANONICAL_ALIASES:
        raise invalid_param(f"At most {MAX_NEW_CANONICAL_ALIASES} aliases can be added at once")
    for alias in map(checked_alias, added):
        try:
            target = (await resolve_alias(front, alias)).room_id
        except MatrixError as error:
            if error.is_passing if isinstance(error, RemoteError) else error.status != 404:
                raise
            target = None
        if target != room_id:
            raise _bad_alias(alias)


def check_first_aliases(content: JsonObject, own: str | None) -> None:
    """Only the alias that is made with a new room can lead to it."""
    _check_shape(content)
    for alias in map(checked_alias, _advertised(content)):
        if alias != own:
            raise _bad_alias(alias)


def _check_shape(content: JsonObject) -> None:
    if not isinstance(content.get("alt_aliases") or [], list):
        raise invalid_param("alt_aliases must be a list")


def _bad_alias(alias: str) -> MatrixError:
    return MatrixError(400, "M_BAD_ALIAS", f"{alias} does not lead to this room")


def checked_alias(alias: object) -> str:
    if not is_room_alias(alias) or any(map(str.isspace, alias)) or alias.startswith("#:"):
        raise invalid_param(f"{alias!r} is not a room alias")
    return alias


def _advertised(content: JsonObject) -> list[Any]:
    others = content.get("alt_aliases")
    main = [content["alias"]] if content.get("alias") else []
    return main + (others if isinstance(others, list) else [])


async def _existing(front: Front, alias: str) -> Alias:
    if (found := await front.cluster.call(aliases.read_alias, alias)) is None:
        raise not_found(f"There is no alias {alias}")
    return found
