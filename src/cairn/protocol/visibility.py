"""Who may see an event: https://spec.matrix.org/latest/client-server-api/#room-history-visibility"""

from collections.abc import Iterable

from cairn.protocol import names
from cairn.protocol.events import Event

_SETTINGS = ("world_readable", "shared", "invited", "joined")


def visibility_of(event: Event | None) -> str:
    """The setting that a room's `m.room.history_visibility` event, if it has one, stands for."""
    setting = None if event is None else event.content.get("history_visibility")
    return str(setting) if setting in _SETTINGS else "shared"


def strictest(*settings: str) -> str:
    return max(settings, key=_SETTINGS.index)


def visible(visibility: str, membership: str | None, *, joined_later: bool) -> bool:
    """The rule for one point in a room's history, given the user's membership at that point."""
    return (
        membership == "join"
        or visibility == "world_readable"
        or (visibility == "shared" and joined_later)
        or (visibility == "invited" and membership == "invite")
    )


def user_may_see(
    event: Event, user_id: str, visibility: str, membership: str | None, *, joined_later: bool
) -> bool:
    """Whether a user may see an event, given the setting and their membership just before it.

    An event that changes either is visible if the state on either side of it says so.
    """
    if visible(visibility, membership, joined_later=joined_later):
        return True
    if event.type == names.HISTORY_VISIBILITY and event.state_key == "":
        return visible(visibility_of(event), membership, joined_later=joined_later)
    if event.type == names.MEMBER and event.state_key == user_id:
        # Someone who declines an invite must see that they did, or their client keeps showing it.
        declined = event.membership == "leave" and membership in ("invite", "knock")
        return declined or visible(visibility, event.membership, joined_later=joined_later)
    return False


def server_may_see(visibility: str, memberships: Iterable[str | None]) -> bool:
    """Whether a server now in the room gets an event whole, rather than redacted.

    `memberships` are those of its users at the event. They are read only if they matter.
    """
    return visibility in ("world_readable", "shared") or any(
        visible(visibility, membership, joined_later=True) for membership in memberships
    )
