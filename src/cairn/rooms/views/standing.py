"""Where each local user stands in a room, and telling the user's own shard when that changes."""

import msgspec

from cairn.accounts.memberships import PENDING, Membership, place_of, record
from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol import names
from cairn.protocol.client_format import gist_of
from cairn.protocol.identifiers import server_of
from cairn.rooms.membership.expected_invites import hand_over
from cairn.rooms.membership.outdated_joins import is_taken_back
from cairn.rooms.membership.rows import HANDSHAKES
from cairn.rooms.model import EMPTY_STATE, StateChange, StateVersion
from cairn.rooms.room import Room
from cairn.rooms.views.gists import keep_gist
from cairn.rooms.views.previews import preview_for
from cairn.rooms.views.successors import on_first_join


class Standing(msgspec.Struct, array_like=True, gc=False):
    membership: str = "leave"
    position: int = 0
    """Where that membership began. A change of name or avatar does not move it."""
    left_position: int = 0
    """Where the user last stopped being joined, or 0."""
    left_state: StateVersion = EMPTY_STATE
    left_number: int = 0
    """The room's last event number at that point. Rows from before format 6 have 0."""


STANDINGS = Records(
    71, "local members", Standing, Retention(Keep.FLOOR, "One row a local user and room.")
)


def standing_of(room: Room, user_id: str) -> Standing:
    return STANDINGS.get(room.shard, room.room_id, user_id) or Standing()


def last_before_leaving(room: Room, standing: Standing) -> int:
    """The room's last event number when the membership ended, whatever ended it. 0 if unknown."""
    if standing.left_number or not standing.left_position:
        return standing.left_number
    number = room.events.last_at_position(standing.left_position)
    return number if number > room.head.horizon else 0


def track_local_members(room: Room, changes: list[StateChange]) -> None:
    for change in changes:
        kind, user_id = change.key
        if kind != names.MEMBER or server_of(user_id) != room.shard.server_name:
            continue
        if (change.old_membership, change.new_membership) != ("join", "join"):
            _move(room, user_id, change)
        if change.new_membership == "join":
            # Every first sync shows its reader's own member event.
            keep_gist(room, user_id, change.new, gist_of(room.event(change.new)))
    if not room.is_joined:
        hand_over(room)


def _move(room: Room, user_id: str, change: StateChange) -> None:
    standing = standing_of(room, user_id)
    if standing.membership == "join":
        standing.left_position, standing.left_state = room.position, room.current
        standing.left_number = room.last_number
    standing.membership, standing.position = change.new_membership or "leave", room.position
    STANDINGS.put(room.shard, room.room_id, user_id, value=standing)
    event = room.event(change.new or change.old)
    place, arrival = place_of(event), room.head.join
    if arrival and arrival.sender != user_id:
        if standing.membership == "join" and is_taken_back(room, event):
            return
        # Whatever its sender's clock says, its date outranks no handshake made during this join.
        if joiner := HANDSHAKES.get(room.shard, room.room_id, arrival.sender):
            place = msgspec.structs.replace(place, sent_ms=min(place.sent_ms, joiner[1]))
    shown = preview_for(room, event) if standing.membership in PENDING else b""
    membership = Membership(
        standing.membership,
        event.event_id,
        event.sender,
        room.position,
        shown,
        room.version.identifier,
        sent_ms=event.origin_server_ts,
        place=None if standing.membership == "join" else place,
    )
    is_first_join = standing.membership == "join" and not standing.left_position
    if is_first_join and not is_importing(room.shard):
        on_first_join(room, user_id)
    post(room.shard, record, user_id, room.room_id, membership)
