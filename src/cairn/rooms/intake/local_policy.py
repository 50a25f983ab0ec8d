"""What our own members may not send although the auth rules allow it.

Every local event passes here, whichever endpoint it came by.
"""

from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.local_checks import check_local_event
from cairn.protocol.names import ALIASES, CREATE_KEY, SERVER_ACL_KEY
from cairn.rooms.gaps import authorship
from cairn.rooms.intake import freezing
from cairn.rooms.store.record import KEPT
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import after_restore


def check(room: StoredRoom, event: Event, content: JsonObject, heeds_freeze: bool = True) -> None:
    """Raises a 400 or a 403, or a 429 in a frozen room or soon after a restore."""
    # Catching up can itself make a member leave, and a peer's join only asks for a template.
    is_leaving = event.membership == "leave" and event.state_key == event.sender
    if not is_leaving and server_of(event.sender) == room.shard.server_name:
        after_restore.refuse_if_held(room)
    if heeds_freeze:
        freezing.refuse_if_frozen(room, event)
    check_local_event(event, room.version, room.ground[CREATE_KEY].event, content)
    if event.type == ALIASES and room.membership(event.sender) != "join":
        raise forbidden("You are not in this room")
    if event.redacts is not None:
        _check_redaction(room, event.sender, event.redacts)


def _check_redaction(room: StoredRoom, sender: str, target_id: str) -> None:
    """Other servers would trust us here, since they compare only the senders' server names."""
    if room.membership(sender) != "join":
        return  # The auth rules refuse it, in words that say nothing of the target.
    if target_id == room.head.create_id:
        raise forbidden("The create event cannot be redacted")
    target = room.events.find(target_id)
    if target and target.flags & KEPT and room.graph.node(target.number).key == SERVER_ACL_KEY:
        # Even an old one, which state resolution can bring back.
        raise forbidden("A redacted server ACL would shut out every server. Send a new one instead")
    is_moderator = room.power_levels().may(sender, "redact")
    if not is_moderator and not authorship.has_sent(room, sender, target_id):
        raise forbidden(
            "You may redact only events that this server knows to be your own. "
            "Ask a moderator to redact it"
        )
