"""Changing a membership, in the room's shard if we are in the room and by handshake if not."""

from collections.abc import Sequence

from cairn.accounts.joins import begin_join
from cairn.accounts.memberships import PENDING, Membership, membership_in, rooms_of
from cairn.accounts.profiles import MEMBER_FIELDS, read_profile
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, encode_canonical, encode_checked
from cairn.protocol.errors import bad_json, forbidden, invalid_param, not_found
from cairn.protocol.identifiers import is_room_id, is_user_id, server_of
from cairn.rooms.actions import members
from cairn.rooms.actions.members import Elsewhere, NeedsRooms
from cairn.services.accounts.allowance import Allowances
from cairn.services.accounts.invite_blocking import refuse_blocked_invite
from cairn.services.accounts.profiles import member_fields, member_profile
from cairn.services.bridges.front.asking import can_be_invited
from cairn.services.bridges.shard.puppets import change_other_at, change_own_at
from cairn.services.membership.front.driver import change_by_handshake
from cairn.services.membership.front.invites import invite_remote


async def change_membership(
    front: Front,
    sender: str,
    room_id: str,
    target: str,
    membership: object,
    content: JsonObject,
    via: Sequence[str] = (),
    only_from: Sequence[str] = (),
    ts: int | None = None,
) -> str:
    """Returns the ID of the member event that is then in force.

    `ts` is a bridge's date for it. One that goes by a handshake is dated now, since dates settle
    which of two crossing handshakes stands.
    """
    if not is_room_id(room_id):
        raise invalid_param(f"{room_id!r} is not a room ID")
    if not is_user_id(target):
        raise invalid_param(f"{target!r} is not a user ID")
    if membership not in ("ban", "invite", "join", "knock", "leave"):
        raise bad_json("Unknown membership")
    content = content | {"membership": membership}
    content.pop(names.JOIN_AUTHORISER, None)
    shows_profile = membership in ("invite", "join", "knock") and front.is_local(target)
    if target == sender:
        if "ban" in only_from:
            raise forbidden("You cannot unban yourself")
        copied = _copied_fields(content) if shows_profile and membership == "join" else None
        stored, known = await front.cluster.call(begin_own_change, sender, room_id, copied)
        if shows_profile:
            content = await _with_profile(front, sender, member_fields(stored), content)
        return await _change_own(front, sender, room_id, content, via, known, ts)
    if shows_profile:
        if not await can_be_invited(front, target):
            raise not_found(f"There is no user {target}")
        if membership == "invite":
            await refuse_blocked_invite(front, sender, target)
        content = await _with_profile(front, sender, await member_profile(front, target), content)
    if membership == "invite" and not front.is_local(target):
        return await invite_remote(front, sender, room_id, target, content)
    change = room_id, sender, target, encode_checked(content, strict=False), list(only_from)
    if ts is not None:
        return await front.cluster.call(change_other_at, *change, ts)
    return await front.cluster.call(members.change_other_membership, *change)


async def note_join(front: Front, user_id: str, room_id: str, chosen: JsonObject) -> None:
    """Before any join. `chosen` is the content that the client gave."""
    await front.cluster.call(begin_join, user_id, room_id, _copied_fields(chosen))


@operation("accounts.begin_own_change")
def begin_own_change(
    shard: Shard, user_id: str, room_id: str, copied: list[str] | None
) -> tuple[bytes | None, Membership | None]:
    """Gives the user's profile and membership. `copied` is None unless the change is a join."""
    if copied is not None:
        begin_join(shard, user_id, room_id, copied)
    return read_profile(shard, user_id), membership_in(shard, user_id, room_id)


def _copied_fields(chosen: JsonObject) -> list[str]:
    return [field for field in MEMBER_FIELDS if field not in chosen]


async def _with_profile(
    front: Front, payer: str, profile: JsonObject, content: JsonObject
) -> JsonObject:
    await front.service(Allowances).count(payer, len(encode_canonical(profile)))
    return profile | content


async def _change_own(
    front: Front,
    user_id: str,
    room_id: str,
    content: JsonObject,
    via: Sequence[str],
    known: Membership | None,
    ts: int | None,
) -> str:
    call, encoded = front.cluster.call, encode_checked(content, strict=False)
    remote = (known.membership, known.ending) if known and not known.room_position else ("", None)

    async def change_here(joined: list[str] | None) -> str | Elsewhere | NeedsRooms:
        change = room_id, user_id, encoded, joined, *remote
        if ts is not None:
            return await call(change_own_at, *change, ts)
        return await call(members.change_own_membership, *change)

    if isinstance(outcome := await change_here(None), NeedsRooms):
        outcome = await change_here(await call(rooms_of, user_id))
    if isinstance(outcome, Elsewhere):
        # Guesses are only for a client that names no other server.
        named = [server for server in via if server != front.server_name]
        servers = outcome.authorisers + (named or [*outcome.last_known, server_of(room_id)])
        if known and known.membership in PENDING:
            servers.insert(0, server_of(known.sender))
        if content["membership"] not in ("join", "knock", "leave"):
            raise forbidden("You are not in this room")
        return await change_by_handshake(front, user_id, room_id, encoded, servers)
    if isinstance(outcome, NeedsRooms):
        raise RuntimeError("The shard asked twice for the user's rooms")
    return outcome
