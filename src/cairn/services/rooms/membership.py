"""Changing a membership, in the room's shard if we are in the room and by handshake if not."""

from collections.abc import Sequence

from cairn.accounts.joins import begin_join
from cairn.accounts.memberships import PENDING, membership_in, rooms_of
from cairn.accounts.profiles import MEMBER_FIELDS
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, encode_canonical, encode_checked
from cairn.protocol.errors import bad_json, forbidden, invalid_param, not_found
from cairn.protocol.identifiers import is_room_id, is_user_id, server_of
from cairn.rooms.actions import members
from cairn.rooms.actions.members import Elsewhere, NeedsRooms
from cairn.services.accounts.allowance import Allowances
from cairn.services.accounts.profiles import member_profile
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
) -> str:
    """Returns the ID of the member event that is then in force."""
    if not is_room_id(room_id):
        raise invalid_param(f"{room_id!r} is not a room ID")
    if not is_user_id(target):
        raise invalid_param(f"{target!r} is not a user ID")
    if membership not in ("ban", "invite", "join", "knock", "leave"):
        raise bad_json("Unknown membership")
    content = content | {"membership": membership}
    content.pop(names.JOIN_AUTHORISER, None)
    if membership in ("invite", "join", "knock") and front.is_local(target):
        if target != sender and await front.cluster.call(read_account, target) is None:
            raise not_found(f"There is no user {target}")
        if target == sender and membership == "join":
            await note_join(front, sender, room_id, content)
        profile = await member_profile(front, target)
        await front.service(Allowances).count(sender, len(encode_canonical(profile)))
        content = profile | content
    if target == sender:
        if "ban" in only_from:
            raise forbidden("You cannot unban yourself")
        return await _change_own(front, sender, room_id, content, via)
    if membership == "invite" and not front.is_local(target):
        return await invite_remote(front, sender, room_id, target, content)
    encoded = encode_checked(content, strict=False)
    return await front.cluster.call(
        members.change_other_membership, room_id, sender, target, encoded, list(only_from)
    )


async def note_join(front: Front, user_id: str, room_id: str, chosen: JsonObject) -> None:
    """Before any join. `chosen` is the content that the client gave."""
    copied = [field for field in MEMBER_FIELDS if field not in chosen]
    await front.cluster.call(begin_join, user_id, room_id, copied)


async def _change_own(
    front: Front, user_id: str, room_id: str, content: JsonObject, via: Sequence[str]
) -> str:
    call, encoded = front.cluster.call, encode_checked(content, strict=False)
    known = await call(membership_in, user_id, room_id)
    remote = (known.membership, known.place) if known and not known.room_position else ("", None)
    outcome = await call(members.change_own_membership, room_id, user_id, encoded, None, *remote)
    if isinstance(outcome, NeedsRooms):
        joined = await call(rooms_of, user_id)
        outcome = await call(
            members.change_own_membership, room_id, user_id, encoded, joined, *remote
        )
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
