"""Whether the room needs an event that it has refused.

A soft-failed state event changes nothing by itself. But it is part of its descendants' state, so
once one of them is accepted, every server in the room resolves with it, and so must this one.
"""

from collections.abc import Iterable
from itertools import chain, islice

from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.rooms.inbox.backlog import Waiter
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.unverified.blank_copies import is_blank
from cairn.rooms.write import unjudged
from cairn.rooms.write.arrival import authorities

MOST_HEIRS = 500
"""The nearest that are looked at. Past them, the room goes on as across any other gap."""


def is_built_on(room: Room, event_ids: Iterable[str]) -> bool:
    """By a waiting event from a joined member that the current state allows. Pauses."""
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    for heir in islice(backlog.heirs(event_ids), MOST_HEIRS) if backlog else ():
        if (copy := copy_of(room, heir)) and _is_welcome(room, copy[1]):
            return True
        room.shard.pause()
    return False


def copy_to_judge(room: Room, waiter: Waiter) -> tuple[str, Event] | None:
    """A later ACL drops no event that a shown message may need for its verdict. Pauses."""
    if (copy := copy_of(room, waiter)) or not (room.head.stranded_needs or room.head.gaps):
        return copy
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    heirs = backlog.heirs([waiter.event_id]) if backlog else ()
    for count, each in enumerate(islice(chain([waiter], heirs), MOST_HEIRS + 1)):
        may_be_further = count == MOST_HEIRS and room.head.stranded_needs
        if may_be_further or unjudged.is_needed(room, each.event_id):
            return copy_of(room, waiter, heeds_acl=False)
        room.shard.pause()
    return None


def copy_of(room: Room, waiter: Waiter, heeds_acl: bool = True) -> tuple[str, Event] | None:
    """The event and who sent it, unless it has left or the ACL shuts out all who did."""
    inbox, blank = room.shard.local(Inbox), None
    for origin, depth in list(waiter.copies):
        if (not heeds_acl or is_allowed(room, origin)) and (
            event := inbox.get(room.room_id, origin, depth, waiter.event_id)
        ):
            if len(waiter.copies) == 1 or not is_blank(event, room.version):
                return origin, event
            blank = blank or (origin, event)
    return blank


def _is_welcome(room: Room, event: Event) -> bool:
    if room.membership(event.sender) != "join":
        return False
    return check_against_state(event, room.version, authorities(room, room.current)) is None
