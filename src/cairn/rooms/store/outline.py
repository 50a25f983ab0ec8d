"""Member events without their bodies.

Old bodies are packed in the vault, where reading one costs as much as a hundred events do. But of
a member event that another cites, authorisation reads only the key and the membership, and of a
plain join or leave that it judges, little more. An outline is never stored or shown.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from cairn.protocol.events import Event
from cairn.protocol.names import JOIN_AUTHORISER, MEMBER, StateKey
from cairn.rooms.store.auth_graph import Node

_AUTHORISER = JOIN_AUTHORISER.encode()
_NO_CONTENT = b'{"content":{}}'


def outline(room_id: str, user_id: str, membership: str | None, event_id: str = "") -> Event:
    return Event(
        event_id, room_id, MEMBER, user_id, user_id, 0, 0, (), (), None, membership, _NO_CONTENT
    )


def outline_of(room_id: str, node: Node, cited: Iterable[StateKey]) -> Event | None:
    """An event that any state judges as it does the node's, if that can be told without the body.

    A ban, kick or unban was accepted only if it cites its sender, and it can cite nobody else.
    """
    user_id = node.key[1]
    if node.is_plain:
        return outline(room_id, user_id, node.membership)
    if node.key[0] == MEMBER and node.membership in ("ban", "leave"):
        others = [name for kind, name in cited if kind == MEMBER and name != user_id]
        if len(others) == 1:
            return replace(outline(room_id, user_id, node.membership), sender=others[0])
    return None


def is_plain(event: Event, create_id: str | None) -> bool:
    """Whether any state judges the event just as it would judge its outline."""
    return (
        event.sender == event.state_key
        and event.membership in ("join", "leave")
        and event.json.find(_AUTHORISER) < 0
        # A creator's first join is allowed for following the create event.
        and event.prev_events != (create_id,)
    )
