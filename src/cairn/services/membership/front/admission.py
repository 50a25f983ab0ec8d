"""Other servers' users joining, leaving and knocking through us, and inviting ours."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any

import orjson

from cairn.accounts.memberships import admit_invite, remote_membership
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import INVITES
from cairn.federation.serve.front.history import History, stream_object
from cairn.federation.serve.front.strangers import Strangers
from cairn.federation.signer import Signer
from cairn.federation.verify.front.verifier import Verifier
from cairn.protocol.building import require_room_to_sign
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, bad_json, forbidden, invalid_param
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.protocol.names import JOIN_AUTHORISER, MEMBER
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion
from cairn.rooms.serving.state_reads import WholeState
from cairn.services.accounts.invite_blocking import refuse_blocked_invite
from cairn.services.accounts.limits import Rate, limit_rate
from cairn.services.bridges.front.asking import can_be_invited
from cairn.services.membership.front.previews import verified_preview
from cairn.services.membership.front.retries import hasten_invite
from cairn.services.membership.shard import admission
from cairn.services.membership.shard.admission import Door

INVITES_FROM_SERVER = Rate(2, 200)


async def make_template(
    front: Front,
    origin: str,
    room_id: str,
    user_id: str,
    membership: str,
    versions: list[str] | None,
) -> JsonObject:
    if not is_user_id(user_id):
        raise invalid_param("That is not a user ID")
    if server_of(user_id) != origin:
        raise forbidden("A server may ask only for its own users")
    if await front.cluster.call(admission.has_unsettled_invite, room_id, user_id):
        await hasten_invite(front, room_id, user_id)
    door = await front.cluster.call(admission.door, room_id, origin, user_id)
    if versions is not None and door.version not in versions:
        raise incompatible(door.version)

    async def build(door: Door) -> Event:
        authorise = membership == "join" and door.is_restricted
        if authorise:
            await _require_allowed(front, door, user_id)
        elif membership == "join":
            authorise = any(await _memberships(front, door.rejoin_rooms, user_id))
        return await front.cluster.call(
            admission.make_template, room_id, origin, user_id, membership, authorise
        )

    try:
        event = await build(door)
    except MatrixError as refusal:
        if refusal.status != 403 or membership != "join":
            raise
        # A leave, an invite or new join rules may have come since the first look.
        if (changed := await front.cluster.call(admission.door, room_id, origin, user_id)) == door:
            raise
        event = await build(changed)
    template = {
        k: v for k, v in event.pdu().items() if k not in ("hashes", "signatures", "event_id")
    }
    return {"room_version": door.version, "event": template | {"origin": front.server_name}}


async def accept_join(
    front: Front, origin: str, room_id: str, event_id: str, pdu: JsonObject, omit_members: bool
) -> AsyncIterator[bytes]:
    join, version = await _check(front, origin, room_id, event_id, pdu, "join")
    welcome = await front.cluster.call(admission.admit_join, room_id, origin, join, omit_members)
    history = front.service(History)
    fields = {
        "origin": front.server_name,
        "event": orjson.Fragment(front.service(Signer).pdu(join, version)),
        "members_omitted": omit_members,
    }
    chain = [history.chain(origin, room_id, version, welcome.auth_chain)]
    if omit_members:
        fields["servers_in_room"] = welcome.servers
        state = history.events(origin, room_id, version, welcome.partial_state)
    else:
        state, cited = history.state_and_chain(origin, room_id, version, WholeState(welcome.state))
        chain.append(cited)
    return stream_object(fields, {"state": [state], "auth_chain": chain})


async def accept(
    front: Front, origin: str, room_id: str, event_id: str, pdu: JsonObject, membership: str
) -> list[orjson.Fragment]:
    """Take a leave or a knock. Gives what someone who knocks is shown of the room."""
    event, version = await _check(front, origin, room_id, event_id, pdu, membership)
    preview = await front.cluster.call(admission.admit, room_id, origin, event)
    return await front.service(History).signed(preview, version)


async def accept_invite(
    front: Front,
    origin: str,
    room_id: str,
    event_id: str,
    version_name: str,
    pdu: Any,
    preview: Any,
) -> orjson.Fragment:
    """Gives the invite with our signature."""
    if (version := ROOM_VERSIONS.get(version_name)) is None:
        raise incompatible(version_name)
    limit_rate(front, INVITES_FROM_SERVER, origin)
    invite = await Verifier(front).one(pdu, version)
    _require_shape(invite, origin, room_id, event_id, "invite")
    invitee, call = invite.state_key, front.cluster.call
    if not is_user_id(invitee) or not front.is_local(invitee):
        raise invalid_param("The invite is not for a user of this server")
    if not await can_be_invited(front, invitee):
        raise forbidden("There is no such user")
    await refuse_blocked_invite(front, invite.sender, invitee)
    payer = await front.service(Strangers).payer(invite.sender, INVITES)
    shown = await verified_preview(front, room_id, version, server_of(invite.sender), preview)
    membership = remote_membership(invite, version_name, shown, payer)
    if not await call(admission.consider_invite, room_id, invite, membership):
        await call(admit_invite, invitee, room_id, membership)
    return orjson.Fragment(front.service(Signer).countersign(invite, version))


def incompatible(version: str) -> MatrixError:
    message = "One of the two servers does not support the room's version"
    return MatrixError(400, "M_INCOMPATIBLE_ROOM_VERSION", message, {"room_version": version[:32]})


async def _check(
    front: Front, origin: str, room_id: str, event_id: str, pdu: JsonObject, membership: str
) -> tuple[Event, RoomVersion]:
    if not is_user_id(sender := pdu.get("sender")):
        raise bad_json("The event has no valid sender")
    door = await front.cluster.call(admission.door, room_id, origin, sender)
    version = ROOM_VERSIONS[door.version]
    event = await Verifier(front).one(pdu, version, countersigner=front.server_name)
    _require_shape(event, origin, room_id, event_id, membership)
    if event.state_key != event.sender:
        raise bad_json("The event is not about its sender")
    # Once it is stored, whatever its verdict, we sign it for anyone who asks.
    if front.service(Signer).vouches_for(event, version):
        require_room_to_sign(event, front.server_name)
        await _require_allowed(front, door, event.sender)
    elif membership == "join" and door.is_restricted and JOIN_AUTHORISER not in event.content:
        raise forbidden("The join names nobody to authorise it")
    return event, version


def _require_shape(event: Event, origin: str, room_id: str, event_id: str, membership: str) -> None:
    if event.type != MEMBER or event.state_key is None or event.membership != membership:
        raise bad_json(f"The event is not a {membership}")
    if event.room_id != room_id or event.event_id != event_id:
        raise bad_json("The event is not the one that the path names")
    if server_of(event.sender) != origin:
        raise forbidden("A server may send only its own users' events here")


async def _require_allowed(front: Front, door: Door, user_id: str) -> None:
    if door.allowed_rooms is None:
        return
    answers = await _memberships(front, door.allowed_rooms, user_id)
    if any(answers):
        return
    if None in answers:
        message = "This server is not in every room whose members may join"
        raise MatrixError(400, "M_UNABLE_TO_AUTHORISE_JOIN", message)
    raise forbidden("The user is in none of the rooms whose members may join")


async def _memberships(front: Front, room_ids: list[str], user_id: str) -> list[bool | None]:
    checks = [front.cluster.call(admission.is_member, room_id, user_id) for room_id in room_ids]
    return await asyncio.gather(*checks)
