"""Inviting another server's user. The room gets the invite only once that server has signed it."""

from functools import partial

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import membership_of
from cairn.federation.client import endpoint
from cairn.federation.fetch.shard.releasing import release_children
from cairn.federation.signer import Signer
from cairn.protocol.auth import check_against_state
from cairn.protocol.canonical import JsonObject, decode_object, is_same_json
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE, MEMBER
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.history.state_pages import read_state_event
from cairn.rooms.membership import machine, rows
from cairn.rooms.membership.expected_invites import is_judged
from cairn.rooms.membership.machine import Heard, Outcome, Signed
from cairn.rooms.model import Found, Missing, Verdict
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import REMOVALS
from cairn.rooms.write.after_restore import refuse_if_held
from cairn.services.membership.front.requests import outcome_of, put, send_alone, with_signatures_of
from cairn.services.membership.shard import store
from cairn.services.membership.shard.admission import (
    JOIN_PIN_S,
    is_overtaken,
    preview_of,
    withdrawal_of,
)
from cairn.services.membership.shard.joining import is_owed

REPEAT_MS = 60_000
"""The same invite within this time is a retry. A later one goes out, as the first may be lost."""


class Invitation(msgspec.Struct):
    """An invite, or the withdrawal of one, that is to be sent."""

    signed: Signed
    preview: list[Event]
    number: int = 0
    """Of the wish, if the event was made for this caller."""


async def invite_remote(
    front: Front, sender: str, room_id: str, invitee: str, content: JsonObject
) -> str:
    """Gives the invite's event ID. An earlier invite of that user is settled first."""
    call, content = front.cluster.call, {**content, "membership": "invite"}
    last_end = partial(_last_end, front, room_id, sender, invitee)
    known_ends, is_late = (None, await last_end()), False
    while True:
        # A kick during the wait for an earlier invite cancels this one too.
        if is_late and await last_end() not in known_ends:
            raise _overtaken()
        invitation = await call(prepare_invite, room_id, sender, invitee, content)
        if isinstance(invitation, str):
            return invitation
        if is_late and invitation.number and await last_end() not in known_ends:
            await call(settle_invite, room_id, invitation.signed.event, Outcome.UNSENT)
            await call(store.observe, room_id, invitee, machine.GaveUp(invitation.number, False))
            raise _overtaken()
        is_late = True
        try:
            is_stored = await _send(front, invitation)
        except MatrixError as error:
            if invitation.number:
                await call(
                    store.observe, room_id, invitee, machine.GaveUp(invitation.number, False)
                )
            elif outcome_of(error) is Outcome.REFUSED:
                continue
            raise
        if invitation.number:
            if not is_stored:
                raise _overtaken()
            return invitation.signed.event.event_id


async def _last_end(front: Front, room_id: str, sender: str, invitee: str) -> str | None:
    """The ID of the invitee's member event, if that is a leave or a ban."""
    shown = await front.cluster.call(read_state_event, room_id, sender, (MEMBER, invitee), True)
    event = msgspec.json.decode(shown) if shown else None
    is_end = event and event["content"].get("membership") in ("leave", "ban")
    return str(event["event_id"]) if event and is_end else None


def _overtaken() -> MatrixError:
    return forbidden("The room changed, and no longer allows the invite")


async def finish_invite(front: Front, room_id: str, invitee: str) -> None:
    while invitation := await front.cluster.call(unsettled_invite, room_id, invitee):
        await _send(front, invitation)
    for signed in await front.cluster.call(reminders, room_id, invitee):
        await _send(front, Invitation(signed, []))


async def _send(front: Front, invitation: Invitation) -> bool:
    """Whether the room has the event now."""
    event, server = invitation.signed.event, invitation.signed.server
    signer, version = front.service(Signer), ROOM_VERSIONS[invitation.signed.version]
    pdu = signer.pdu(event, version)
    try:
        if event.membership == "invite":
            preview = [decode_object(signer.pdu(each, version)) for each in invitation.preview]
            body: JsonObject = {"room_version": version.identifier, "event": decode_object(pdu)}
            uri = endpoint("v2/invite/{}/{}", event.room_id, event.event_id)
            answer = await put(front, server, uri, body | {"invite_room_state": preview})
            event = with_signatures_of(server, event, answer.get("event"), version)
        else:  # A withdrawal is in no room, so it goes in a transaction of its own.
            await send_alone(front, server, event, pdu)
    except MatrixError as error:
        if outcome := outcome_of(error):
            await front.cluster.call(settle_invite, event.room_id, event, outcome)
        raise
    return await front.cluster.call(settle_invite, event.room_id, event, Outcome.TAKEN)


@operation(
    "membership.prepare_invite",
    binds_request=True,
    is_ordered=True,
    subject=membership_of("invitee"),
)
def prepare_invite(
    shard: Shard, room_id: str, sender: str, invitee: str, content: JsonObject
) -> Invitation | str:
    """What is to be sent next, or the ID of the invite that this one merely repeats."""
    with store.holding(shard, room_id) as room:
        if room is None:
            raise forbidden("You are not in that room")
        event = room.build(sender, MEMBER, content, invitee)
        if earlier := unsettled_invite(shard, room_id, invitee, is_in_the_way=True):
            return earlier
        if (last := room.state_event(event.key)) and _repeats(shard, event, last):
            return last.event_id
        rows.refuse_if_crowded(shard, sender)
        preview = preview_of(room, [(MEMBER, sender)])
        signed = Signed(event, room.version.identifier, server_of(invitee))
        wished = machine.Wished(shard.next_position(), machine.Wish("invite"), ())
        rows.advance(shard, room_id, invitee, wished)
        row = rows.read(shard, room_id, invitee)
        rows.advance(shard, room_id, invitee, machine.Drafted(row.turn, signed))
    return Invitation(signed, preview, row.number)


@operation("membership.unsettled_invite")
def unsettled_invite(
    shard: Shard, room_id: str, invitee: str, is_in_the_way: bool = False
) -> Invitation | None:
    """The event to send again.

    A forbidden invite that cannot be withdrawn may never have arrived. So it is sent only when a
    new invite is to follow, which a late copy of it would replace.
    """
    with store.holding(shard, room_id):
        room, row = open_room(shard, room_id), rows.read(shard, room_id, invitee)
        if room and row.strays and not (row.signed or is_in_the_way):
            _draft_withdrawal(room, invitee, row)
        signed = rows.read(shard, room_id, invitee).signed
        if room is None or signed is None:
            return None
        refuse_if_held(room)
        event = signed.event
        is_invite = event.membership == "invite"
        if is_judged(room, event) if is_invite else not _can_withdraw(room, invitee):
            # A withdrawal is kept until the earlier invite ends, as a kick cites only that one.
            if is_invite or is_in_the_way or signed.server in room.joined_servers:
                rows.advance(shard, room_id, invitee, Heard(event.event_id, Outcome.STORED))
            return None
        was_removed = not is_invite and REMOVALS.get(shard, room_id, signed.server) is not None
        if was_removed and is_owed(shard, room_id, signed.server):
            raise store.overtaken()  # It may think that it is in the room, and add the leave there.
        preview = preview_of(room, [(MEMBER, event.sender)]) if is_invite else []
        if is_invite and not _is_allowed(room, event):
            if not (is_in_the_way or _can_withdraw(room, invitee)):
                return None
            preview = [each for each in preview if each.type == CREATE]
        room.pin(event.prev_events, JOIN_PIN_S)
        rows.advance(shard, room_id, invitee, Heard(event.event_id, Outcome.REPEATING))
    return Invitation(signed, preview)


@operation("membership.reminders")
def reminders(shard: Shard, room_id: str, invitee: str) -> list[Signed]:
    room, is_behind = open_room(shard, room_id), is_owed(shard, room_id, server_of(invitee))
    if room is None or is_behind or not _can_withdraw(room, invitee):
        return []
    return list(machine.due_reminders(rows.read(shard, room_id, invitee)))


@operation("membership.settle_invite")
def settle_invite(shard: Shard, room_id: str, event: Event, outcome: Outcome) -> bool:
    """Take the answer to an invite or a withdrawal. Whether the room has the event."""
    invitee, event_id = event.key[1], event.event_id
    with store.holding(shard, room_id):
        room, row = open_room(shard, room_id), rows.read(shard, room_id, invitee)
        if room is None or row.signed is None or not row.has_signed(event_id):
            shard.await_effects()
            return room is not None and is_judged(room, event) and _store(room, event)
        is_invite = event.membership == "invite"
        is_stored = is_invite and outcome is Outcome.TAKEN and _store(room, event)
        seen: machine.Observation = Heard(event_id, Outcome.STORED if is_stored else outcome)
        is_void = not is_stored or room.membership(invitee) == "leave"  # A later event has won.
        if is_invite and is_void and machine.may_be_shown(row.signed, outcome):
            seen = machine.Failed(event_id, withdrawal_of(room, event), outcome is Outcome.REFUSED)
        rows.advance(shard, room_id, invitee, seen)
        if is_stored:
            if not row.signed.is_repeated:
                shard.local(rows.Schedule).prompt_invites.append(event_id)
            release_children(room, event_id)
    return is_stored


def _draft_withdrawal(room: Room, invitee: str, row: machine.Row) -> None:
    seen: machine.Observation = machine.NoRemedy(row.turn, "leave")
    found = room.lookup(row.strays[0])
    if isinstance(found, Found) and (leave := withdrawal_of(room, found.entry.event)):
        signed = Signed(leave, room.version.identifier, server_of(invitee), is_repeated=True)
        seen = machine.Drafted(row.turn, signed, is_remedy=True)
    rows.advance(room.shard, room.room_id, invitee, seen)


def _can_withdraw(room: Room, invitee: str) -> bool:
    """A server in the room would add the leave to the room. An earlier invite must stay shown."""
    return server_of(invitee) not in room.joined_servers and room.membership(invitee) != "invite"


def _store(room: Room, invite: Event) -> bool:
    if not is_judged(room, invite) and not _is_allowed(room, invite):
        return False
    outcome = room.receive(invite)
    return not isinstance(outcome, Missing) and outcome.verdict is Verdict.ACCEPTED


def _repeats(shard: Shard, invite: Event, last: Event) -> bool:
    """Not if the last one was slow, as its user may have declined before the room had it."""
    return (
        abs(invite.origin_server_ts - last.origin_server_ts) < REPEAT_MS
        and last.event_id in shard.local(rows.Schedule).prompt_invites
        and last.sender == invite.sender
        and is_same_json(last.content, invite.content)
    )


def _is_allowed(room: Room, invite: Event) -> bool:
    if not room.is_joined or check_against_state(invite, room.version, room.state_lookup()):
        return False
    return not is_overtaken(room, invite)
