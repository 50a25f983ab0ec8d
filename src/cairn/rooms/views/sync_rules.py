"""What a sync shows of a stretch of a room, whether a shard reads it or a front has it in memory.

A client applies `state`, and then the state events of the timeline. Whatever forks there were, it
must end with the room's resolved state. So `state` holds every change that the timeline does not
show, and a timeline that would end a key on the loser of a conflict starts after that event.

The callers differ in how they name an event (`E`) and a key's value (`V`).
"""

from collections.abc import Callable, Container, Iterable, Mapping
from typing import TypeVar

from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import View, Viewer

E = TypeVar("E")
V = TypeVar("V")

MAX_TIMELINE_BYTES = 4 << 20


def is_wanted(
    wanted: EventFilter, viewer: Viewer, kind: str, sender: str, is_state: bool, has_url: bool
) -> bool:
    """State is shown even from someone who is ignored, as the room would be wrong without it."""
    return (is_state or sender not in viewer.ignored) and wanted.allows(kind, sender, has_url)


def newest_loser(
    view: View,
    newest_first: Iterable[tuple[StateKey, E]],
    is_final: Callable[[StateKey, E], bool],
) -> E | None:
    """Of a timeline's state events, the one after which it must start, and be `limited`."""
    seen: set[StateKey] = set()
    for key, event in () if view.state_after else newest_first:
        if key not in seen and not is_final(key, event):
            return event
        seen.add(key)
    return None


def state_beside(
    view: View,
    changes: dict[StateKey, V],
    first_shown: Mapping[StateKey, E],
    unknown_before: Callable[[StateKey, E], V | None],
) -> dict[StateKey, V]:
    """Turn the changes up to the timeline's end into the state that is sent with it.

    A key that the timeline sets gets the value that it had before that, if the reader lacks it.
    """
    for key, first in () if view.state_after else first_shown.items():
        changes.pop(key, None)
        if before := unknown_before(key, first):
            changes[key] = before
    return changes


def lazy_members(view: View, user_ids: Iterable[str], sent: Container[StateKey]) -> list[str]:
    """Whose member events are added: any that changed are in the timeline or the state already."""
    if not (view.state.lazy_load_members and view.state.allows_type(names.MEMBER)):
        return []
    return [user_id for user_id in dict.fromkeys(user_ids) if (names.MEMBER, user_id) not in sent]
