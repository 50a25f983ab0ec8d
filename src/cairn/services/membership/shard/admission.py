"""The shard's side of the handshakes by which other servers' users join, leave and knock."""

from collections.abc import Iterable
from itertools import chain, islice

import msgspec

from cairn.accounts.memberships import Membership
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.auth import check_against_state
from cairn.protocol.building import build_event
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, forbidden, not_found, retry_later
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.membership import join_rule_of
from cairn.protocol.versions import reads_alike, room_version
from cairn.rooms.actions.blocking import refuse_if_blocked
from cairn.rooms.actions.restricted import admitting_rooms, local_authoriser
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.intake import freezing
from cairn.rooms.membership import outsiders, rows
from cairn.rooms.membership.expected_invites import expect, is_judged
from cairn.rooms.membership.machine import Failed
from cairn.rooms.membership.roll_calls import call_roll
from cairn.rooms.model import Entry, Found, Missing, StateVersion, Verdict
from cairn.rooms.outbox.publishing import publish
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import check_acl
from cairn.rooms.views.previews import STRIPPED_TYPES

JOIN_PIN_S = 6 * 3600
"""A server that joined with partial state asks for the rest at the join's parents."""
MAX_ALLOWED_ROOMS = 100
MAX_CHANGES_MEANWHILE = 100
HEROES = 5
_STILL_ANSWERED = {"join": ("join",), "knock": ("knock", "invite", "join")}
"""The memberships during which a handshake may be repeated."""
_NAME_KEYS = (("m.room.name", ""), ("m.room.canonical_alias", ""))


class Door(msgspec.Struct):
    version: str
    allowed_rooms: list[str] | None
    """The user must be in one of these to be authorised. None if they need no authoriser."""
    is_restricted: bool
    rejoin_rooms: list[str] = []
    """A member in one of these is given an authoriser too, as their leave may be on its way."""


class Welcome(msgspec.Struct):
    """What a `send_join` answer is made from. The lists hold event numbers."""

    state: StateVersion
    partial_state: list[int]
    auth_chain: list[int]
    """With full state, only what that state's own chain may lack."""
    servers: list[str]


@operation("federation.door")
def door(shard: Shard, room_id: str, origin: str, user_id: str) -> Door:
    room = _resident_room(shard, room_id, origin)
    version, is_public = room.version.identifier, join_rule_of(room.state_lookup()) == "public"
    if is_public or room.membership(user_id) == "invite":
        return Door(version, None, False)
    rooms = admitting_rooms(room)
    allowed = (rooms or [])[:MAX_ALLOWED_ROOMS]
    if room.membership(user_id) == "join":
        return Door(version, None, False, allowed if allowed and local_authoriser(room) else [])
    return Door(version, allowed, rooms is not None)


@operation("federation.has_unsettled_invite")
def has_unsettled_invite(shard: Shard, room_id: str, invitee: str) -> bool:
    return rows.read(shard, room_id, invitee).signed is not None


@operation("federation.is_member")
def is_member(shard: Shard, room_id: str, user_id: str) -> bool | None:
    """None if this server is not in the room, and so cannot tell."""
    room = open_room(shard, room_id)
    return room.membership(user_id) == "join" if room and room.is_joined else None


@operation("federation.make_template")
def make_template(
    shard: Shard, room_id: str, origin: str, user_id: str, membership: str, authorise: bool
) -> Event:
    room = _resident_room(shard, room_id, origin)
    if membership == "leave" and _may_be_joining(room, user_id):
        raise retry_later("This server has yet to judge that user's join", 5000)
    with room.writing():
        signed = rows.read(shard, room_id, user_id).signed if membership == "leave" else None
        # The front has repeated any invite that was there when the request came.
        invite = signed.event if signed and signed.is_repeated else None
        if invite and invite.membership == "invite" and room.membership(user_id) in (None, "leave"):
            # They decline an invite that the room lacks, unless this request is an old one.
            withdrawal = withdrawal_of(room, invite)
            rows.advance(shard, room_id, user_id, Failed(invite.event_id, withdrawal))
        content: JsonObject = {"membership": membership}
        if authorise:
            if (authoriser := local_authoriser(room)) is None:
                raise MatrixError(400, "M_UNABLE_TO_GRANT_JOIN", "No user of ours may invite")
            content[names.JOIN_AUTHORISER] = authoriser
        return room.build(user_id, names.MEMBER, content, user_id)


def _may_be_joining(room: Room, user_id: str) -> bool:
    """Any answer would tell their server that they are out, though their join only waits here."""
    inbox, tray = room.shard.local(Inbox), (room.room_id, server_of(user_id))
    if room.membership(user_id) == "join" or tray[1] not in inbox.origins(room.room_id):
        return False
    for event in inbox.events(*tray):
        if (event.state_key, event.membership) == (user_id, "join"):
            return True
        room.shard.pause()
    return any(inbox.unverified(*tray, ""))


@operation("federation.admit_join")
def admit_join(shard: Shard, room_id: str, origin: str, join: Event, omit_members: bool) -> Welcome:
    room = _resident_room(shard, room_id, origin)
    with room.writing():
        servers = list(room.joined_servers) if omit_members else []
        state = _admit(room, origin, join).state_before or 0
        room.pin(join.prev_events, JOIN_PIN_S)
    if omit_members:
        numbers = _partial_state(room, state, join.sender)
        cited = room.auth_chain([join, *map(room.event, numbers)])
        return Welcome(state, numbers, sorted(set(cited) - set(numbers)), servers)
    is_covered = all(_is_in_state(room, state, event_id) for event_id in join.auth_events)
    return Welcome(state, [], [] if is_covered else room.auth_chain([join]), [])


@operation("federation.admit")
def admit(shard: Shard, room_id: str, origin: str, event: Event) -> list[Event]:
    """Take a leave or a knock. Gives what someone who knocks is shown of the room."""
    room = _resident_room(shard, room_id, origin)
    is_charged = outsiders.check_handshake(room, origin, event)
    with room.writing():
        last = room.last_number
        try:
            _admit(room, origin, event)
        finally:
            if is_charged and room.last_number != last:
                outsiders.count(shard, origin, len(event.json))
    return preview_of(room, ()) if event.membership == "knock" else []


@operation("federation.consider_invite")
def consider_invite(shard: Shard, room_id: str, invite: Event, membership: Membership) -> bool:
    """Note an invite that we are about to sign. True if the room will show it to the user."""
    refuse_if_blocked(shard, room_id)
    room, is_expected = open_room(shard, room_id), False
    if room is not None and not reads_alike(room.version, room_version(membership.room_version)):
        raise MatrixError(400, "M_INCOMPATIBLE_ROOM_VERSION", "The room has another version")
    if room is not None and room.is_joined:
        check_acl(room, server_of(invite.sender))
        is_expected = expect(room, invite, membership)
        if not is_judged(room, invite):
            call_roll(room)  # Its sender may think that we have left, and never send it.
    if room is not None and not is_expected:
        shard.await_effects()  # The user's shard may not have heard yet that they left.
    shard.next_position()  # Any commit will do: a sealed cluster or a deposed owner must not sign.
    return is_expected


def _resident_room(shard: Shard, room_id: str, origin: str | None) -> Room:
    room = open_room(shard, room_id)
    if room is None or not room.is_joined:
        raise not_found("This server is not in that room")
    if origin is not None:
        check_acl(room, origin)
    return room


def _admit(room: Room, origin: str, event: Event) -> Entry:
    if is_judged(room, event):
        # The answer tells of the room as it is now. A leave's tells nothing.
        standing = _STILL_ANSWERED.get(event.membership or "")
        if standing and room.membership(event.sender) not in standing:
            raise forbidden("The user's membership has changed since that event")
    elif (refusal := check_against_state(event, room.version, room.state_lookup())) is not None:
        # Otherwise it would be stored as refused, and anyone could fill the room with such events.
        raise forbidden(refusal)
    elif event.membership != "leave" and is_overtaken(room, event):
        # We may have refused a copy of it meanwhile, and then its server has forgotten it.
        raise forbidden("The user's membership has changed since that event")
    else:
        freezing.refuse_if_frozen(room, event)
    outcome = room.receive(event)
    if isinstance(outcome, Missing):
        raise forbidden("The event cites events that this server does not have")
    found = room.lookup(event.event_id)
    if outcome.verdict is not Verdict.ACCEPTED or not isinstance(found, Found):
        raise forbidden(outcome.reason or "The room does not allow the event")
    if not outcome.is_duplicate:
        # The answer may be lost. Synapse then neither stores the event nor asks again.
        others = room.joined_servers.get(origin, 0) - (room.membership(event.sender) == "join")
        publish(room, found.entry, skip="" if others else origin)
    return found.entry


def is_overtaken(room: Room, slow: Event) -> bool:
    """The event goes on a fork from before its handshake, and resolution applies a kick first.

    So a kick counts even if a knock or another member event has followed it. The user's own leave
    counts if it is later than the event.
    """
    event = room.state_event(slow.key)
    for _ in range(MAX_CHANGES_MEANWHILE):
        if event is None or event.event_id in slow.auth_events:
            return False
        is_later = event.origin_server_ts > slow.origin_server_ts
        if event.membership in ("leave", "ban") and (is_later or event.sender != slow.key[1]):
            return True
        cited = (
            each.entry.event
            for each in map(room.lookup, event.auth_events)
            if isinstance(each, Found)
        )
        event = next((each for each in cited if each.key == slow.key), None)
    return True


def withdrawal_of(room: Room, invite: Event) -> Event | None:
    """A leave that cites the invite, and that no room holds.

    It does not cite its sender's membership. So if a late copy finds its server in the room, the
    room's rules reject it.
    """
    if server_of(invite.key[1]) in room.joined_servers:
        return None

    def state_id(key: names.StateKey) -> str | None:
        if key == invite.key:
            return invite.event_id
        if key == (names.MEMBER, invite.sender):
            return None
        return room.event_id(number) if (number := room.state_number(key)) else None

    return build_event(
        room.version,
        room_id=room.room_id,
        sender=invite.sender,
        type=names.MEMBER,
        content={"membership": "leave"},
        state_key=invite.state_key,
        prev_events=[invite.event_id],
        depth=invite.depth + 1,
        origin_server_ts=invite.origin_server_ts + 1,
        state_id=state_id,
    )


def _partial_state(room: Room, state: StateVersion, joiner: str) -> list[int]:
    numbers = [number for _, number in room.state_items(state, without_members=True)]
    users = [joiner]
    if not any(room.state_number(key, state) for key in _NAME_KEYS):
        # Clients name such a room after its members.
        members = chain(room.members("join"), room.members("invite"))
        users += [user for user, _ in islice(members, HEROES + 1)]
    numbers += [room.state_number((names.MEMBER, user), state) for user in users]
    return sorted(set(numbers) - {0})


def _is_in_state(room: Room, state: StateVersion, event_id: str) -> bool:
    found = room.lookup(event_id)
    if not isinstance(found, Found):
        return False
    return room.state_number(found.entry.event.key, state) == found.entry.number


def preview_of(room: Room, more: Iterable[names.StateKey]) -> list[Event]:
    keys = [*((kind, "") for kind in STRIPPED_TYPES), *more]
    return [event for key in keys if (event := room.state_event(key))]
