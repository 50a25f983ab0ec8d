"""What our own members may not send although the auth rules allow it.

Every local event passes here, whichever endpoint it came by.
"""

from cairn.protocol.errors import forbidden
from cairn.protocol.events import Event
from cairn.protocol.local_checks import check_local_event
from cairn.protocol.names import CREATE, CREATE_KEY
from cairn.rooms.model import Found
from cairn.rooms.stored_room import StoredRoom


def check(room: StoredRoom, event: Event) -> None:
    """Raises a 400 or a 403."""
    check_local_event(event, room.version, room.state_event(CREATE_KEY))
    if event.redacts is not None:
        _check_redaction(room, event.sender, event.redacts)


def _check_redaction(room: StoredRoom, sender: str, target_id: str) -> None:
    """Other servers would trust us here, since they compare only the senders' server names."""
    if room.membership(sender) != "join":
        return  # The auth rules refuse it, in words that say nothing of the target.
    found = room.lookup(target_id)
    target = found.entry.event if isinstance(found, Found) else None
    if target is not None and target.type == CREATE:
        raise forbidden("The create event cannot be redacted")
    is_own = target is not None and target.sender == sender
    if not is_own and not room.power_levels().may(sender, "redact"):
        raise forbidden("You may redact only your own events that this server still holds")
