"""Membership changes that local users ask for."""

from itertools import islice

from msgspec import Struct

from cairn.accounts.memberships import PENDING, Place, place_of
from cairn.accounts.profiles import MEMBER_FIELDS
from cairn.cluster.shard.migrating import finish_migration
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import membership_of
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, decode_object, is_same_json
from cairn.protocol.errors import MatrixError, forbidden, retry_later
from cairn.protocol.identifiers import server_of
from cairn.protocol.membership import join_rule_of
from cairn.rooms.actions import restricted
from cairn.rooms.actions.blocking import refuse_if_blocked
from cairn.rooms.actions.notices import refuse_if_unread_notice
from cairn.rooms.actions.sending import room_of_member, set_state
from cairn.rooms.intake.freezing import refuse_fetching
from cairn.rooms.membership import rows
from cairn.rooms.membership.expected_invites import is_on_its_way
from cairn.rooms.membership.machine import ChangedHere, needs_handshake, open_leave
from cairn.rooms.membership.precedence import outranks
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.views.gists import replaced_by

MAX_SUGGESTED_SERVERS = 20


class Elsewhere(Struct, tag=True):
    """Only another server can make this change."""

    last_known: list[str] = []
    """Who was in the room when this server left it."""
    authorisers: list[str] = []
    """Who can let a user into this restricted room, as no local user can."""


class NeedsRooms(Struct, tag=True):
    """The room is restricted, so ask again with the rooms that the user is in."""


@command("rooms.change_own_membership", subject=membership_of("user_id"))
def change_own_membership(
    shard: Shard,
    room_id: str,
    user_id: str,
    content: bytes,
    joined_rooms: list[str] | None,
    held_elsewhere: str = "",
    decline: Place | None = None,
) -> str | Elsewhere | NeedsRooms:
    """`held_elsewhere` is a membership from a handshake, which may have crossed our first join.

    If that is a leave which the room's server has taken, `decline` is its place.
    """
    change = room_id, user_id, content, joined_rooms, held_elsewhere, decline
    return change_own_dated(shard, *change, None)


def change_own_dated(
    shard: Shard,
    room_id: str,
    user_id: str,
    content: bytes,
    joined_rooms: list[str] | None,
    held_elsewhere: str,
    decline: Place | None,
    ts: int | None,
) -> str | Elsewhere | NeedsRooms:
    finish_migration(shard, rows.MIGRATION)
    fields = decode_object(content)
    if fields["membership"] in ("join", "knock"):
        refuse_if_blocked(shard, room_id)
    if (room := open_room(shard, room_id)) is None:
        return Elsewhere()
    with room.writing():
        if not room.is_joined:
            if fields["membership"] == "leave":
                # It may repeat our last member's leave, which their own shard must then know of.
                shard.await_effects()
            else:
                refuse_fetching(shard, room_id)
            return Elsewhere(last_known=other_servers(room))
        if fields["membership"] == "leave":
            refuse_if_unread_notice(room, user_id)
        is_crossing = _may_cross_handshake(room, user_id, held_elsewhere) and other_servers(room)
        if is_crossing and fields["membership"] != "join":
            return Elsewhere(last_known=other_servers(room))
        if leave := open_leave(rows.read(shard, room_id, user_id)):
            decline = place_of(leave)
        held_here = room.membership(user_id)
        is_unknown = held_elsewhere in PENDING and held_here not in ("join", held_elsewhere)
        if is_unknown and fields["membership"] != "join":
            return Elsewhere(last_known=other_servers(room))
        is_out = fields["membership"] == "leave" and held_here in (None, "leave")
        if is_out and is_on_its_way(room, user_id):  # The leave would change nothing.
            raise retry_later("An invite to that room is on its way", 1000)
        try:
            outcome = _change_here(
                room, user_id, fields, joined_rooms, decline if is_crossing else None, ts
            )
        except MatrixError as refusal:
            is_refused_join = fields["membership"] == "join" and refusal.status == 403
            if not (is_refused_join and (is_unknown or is_crossing)):
                raise
            return Elsewhere(last_known=other_servers(room))
        if isinstance(outcome, str):
            rows.advance(shard, room_id, user_id, ChangedHere(fields["membership"]))
        return outcome


def _may_cross_handshake(room: Room, user_id: str, held_elsewhere: str) -> bool:
    """Whether another server may have an event of the user's that a local one would not follow."""
    current = room.state_event((names.MEMBER, user_id))
    event_id, membership = (current.event_id, current.membership) if current else ("", None)
    if needs_handshake(rows.read(room.shard, room.room_id, user_id), event_id):
        return membership != "join"
    return held_elsewhere in ("leave", "ban") and membership in PENDING


def _change_here(
    room: Room,
    user_id: str,
    fields: JsonObject,
    joined_rooms: list[str] | None,
    decline: Place | None,
    ts: int | None,
) -> str | Elsewhere | NeedsRooms:
    """A join goes beside a `decline` that our copy lacks only if it would stand after that."""
    allowed = restricted.allowed_rooms(room, user_id)
    last = room.state_event((names.MEMBER, user_id)) if decline else None
    if decline and not (last and last.membership == "invite" and outranks(room, last, decline)):
        allowed = restricted.admitting_rooms(room)
        if allowed is None and join_rule_of(room.state_lookup()) != "public":
            return Elsewhere(last_known=other_servers(room))
    if fields["membership"] == "join" and allowed is not None:
        if joined_rooms is None:
            return NeedsRooms()
        if (authoriser := restricted.local_authoriser(room)) is None:
            servers = {*map(server_of, restricted.named_authorisers(room))}
            return Elsewhere(authorisers=list(servers))
        if set(allowed).isdisjoint(joined_rooms):
            raise forbidden("You are in none of the rooms whose members may join this one")
        fields[names.JOIN_AUTHORISER] = authoriser
    if decline and not outranks(
        room, room.build(user_id, names.MEMBER, fields, user_id, ts), decline
    ):
        return Elsewhere(last_known=other_servers(room))
    return set_state(room, user_id, names.MEMBER, user_id, fields, ts)


@command("rooms.change_other_membership", subject=membership_of("target"))
def change_other_membership(
    shard: Shard, room_id: str, sender: str, target: str, content: bytes, only_from: list[str]
) -> str:
    """`only_from` lists the memberships that the target may have now. Empty text is for none."""
    return change_other_dated(shard, room_id, sender, target, content, only_from, None)


def change_other_dated(
    shard: Shard,
    room_id: str,
    sender: str,
    target: str,
    content: bytes,
    only_from: list[str],
    ts: int | None,
) -> str:
    room, fields = room_of_member(shard, room_id), decode_object(content)
    if fields["membership"] == "invite":
        refuse_if_blocked(shard, room_id)
    with room.writing():
        is_member = room.membership(sender) == "join"
        if (
            fields["membership"] == "leave"
            and only_from != ["ban"]
            and _is_being_invited(room, target)
        ):
            return room.send(sender, names.MEMBER, fields, target).event.event_id
        if (
            is_member
            and only_from
            and (room.membership(target) or "") not in only_from
            and not _repeats(room, sender, target, fields, only_from)
        ):
            expected = "banned" if only_from == ["ban"] else "in the room"
            raise MatrixError(403, "M_FORBIDDEN", f"{target} is not {expected}")
        return set_state(room, sender, names.MEMBER, target, fields, ts)


def _is_being_invited(room: Room, user_id: str) -> bool:
    """A kick cancels an invite that still awaits the other server's signature."""
    signed = rows.read(room.shard, room.room_id, user_id).signed
    if signed is None or signed.event.membership != "invite":
        return False
    last = room.state_event(signed.event.key)
    return last is None or last.event_id in signed.event.auth_events


def _repeats(
    room: Room, sender: str, target: str, content: JsonObject, only_from: list[str]
) -> bool:
    """Whether the target's event is this very change. A kick and an unban look alike."""
    number = room.state_number((names.MEMBER, target))
    entry = room.events.entry(number) if number else None
    if not entry or entry.event.sender != sender or not is_same_json(entry.event.content, content):
        return False
    replaced = replaced_by(room, entry)
    return replaced is not None and decode_object(replaced.content).get("membership") in only_from


@command("rooms.show_profile", subject=None)
def show_profile(
    shard: Shard, room_id: str, user_id: str, profile: JsonObject, kept: list[str], replaces: str
) -> tuple[str, bool] | None:
    """The member's event, and whether this made it. None if there is nothing to change.

    It writes only over the event that it `replaces`, which the caller saw before reading the
    profile. So a caller that was held up cannot undo a newer one. The `kept` fields stay.
    """
    if (room := open_room(shard, room_id)) is None:
        return None
    with room.writing():
        event = room.state_event((names.MEMBER, user_id))
        if event is None or event.membership != "join":
            return None
        shown = {field: event.content[field] for field in MEMBER_FIELDS if field in event.content}
        wanted = profile | {field: value for field, value in shown.items() if field in kept}
        if wanted == shown:
            return None
        if event.event_id != replaces:
            return event.event_id, False
        content = wanted | {"membership": "join"}
        return set_state(room, user_id, names.MEMBER, user_id, content), True


@operation("rooms.servers_of")
def servers_of(shard: Shard, room_id: str) -> list[str]:
    """The others in the room, once a join that is still importing it has ended."""
    room = open_room(shard, room_id)
    return [name for name in room.joined_servers if name != shard.server_name] if room else []


def other_servers(room: Room) -> list[str]:
    servers = room.joined_servers
    largest = sorted(servers, key=servers.__getitem__, reverse=True)
    others = (server for server in largest if server != room.shard.server_name)
    return list(islice(others, MAX_SUGGESTED_SERVERS))
