"""Whether a member's event would survive a decline of theirs that our copy of the room lacks."""

from collections.abc import Iterable

from cairn.accounts.memberships import Place
from cairn.protocol.events import Event
from cairn.protocol.names import POWER_LEVELS_KEY
from cairn.protocol.versions import ROOM_VERSIONS, Resolution
from cairn.rooms.membership.machine import Signed
from cairn.rooms.model import Found
from cairn.rooms.room import Room


def outranks(room: Room, event: Event, decline: Place) -> bool:
    """Whether a resolution of the two forks applies this invite or join after the decline.

    Version 1 goes by depth, and applies only each fork's last event, so no invite helps a join.
    Later versions go by the power levels that each event cites, and then by date.
    """
    if room.version.resolution is Resolution.V1:
        return event.membership == "join" and event.depth > decline.depth
    ours, theirs = _levels_among(room, event.auth_events), _levels_among(room, decline.auth_events)
    if not theirs and room.unknown_among(decline.auth_events):
        return False
    is_as_new = ours in (theirs, room.state_number(POWER_LEVELS_KEY))
    return is_as_new and event.origin_server_ts > decline.sent_ms


def is_applied_after(draft: Signed, decline: Event, older: Iterable[str]) -> bool:
    """The same for a join in a room that is not here, where any ID may be that of power levels.

    `older` is what an event that the join cites has cited, so the join's levels are no older.
    """
    if (join := draft.event).membership != "join":
        return False
    if ROOM_VERSIONS[draft.version].resolution is Resolution.V1:
        return join.depth > decline.depth
    is_as_new = set(decline.auth_events) <= {*join.auth_events, *older}
    return is_as_new and join.origin_server_ts > decline.origin_server_ts


def _levels_among(room: Room, event_ids: Iterable[str]) -> int:
    """The number of the power levels event, or 0."""
    entries = (each.entry for each in map(room.lookup, event_ids) if isinstance(each, Found))
    return next((entry.number for entry in entries if entry.event.key == POWER_LEVELS_KEY), 0)
