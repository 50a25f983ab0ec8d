"""Hooks by which other parts keep their own tables in step with a room.

Each is a decorator. An observer runs in the same step as the write, with the room locked and
already showing the change. It must not pause, raise or add events to the room.
"""

from collections.abc import Callable
from typing import TYPE_CHECKING, Generic, TypeVar

from cairn.rooms.model import Checkpoint, Entry, StateChange

if TYPE_CHECKING:
    from cairn.rooms.room import Room

F = TypeVar("F")


class Hook(Generic[F]):
    def __init__(self) -> None:
        self.observers: list[F] = []

    def __call__(self, observer: F) -> F:
        self.observers.append(observer)
        return observer


on_state_change: Hook[Callable[["Room", list[StateChange]], None]] = Hook()
"""The current state changed, at `room.position`. Comes before `on_event` for the event that did it.

Resolution alone and imports call it too, with no event to follow. A large change comes in
several calls, and `room.is_settled` is true in the last.
"""

on_event: Hook[Callable[["Room", Entry], None]] = Hook()
"""An accepted event joined the end of the timeline. `entry.position` is new."""

on_gap_filled: Hook[Callable[["Room", Entry], None]] = Hook()
"""An accepted event went into a gap, or before the oldest event we had."""

on_gap_hidden: Hook[Callable[["Room"], None]] = Hook()
"""An event that no reader sees joined the end without a parent. `room.position` is new."""

on_redaction: Hook[Callable[["Room", Entry, Entry], None]] = Hook()
"""A stored event was redacted: the target as it was until now, and the redaction."""

on_cut: Hook[Callable[["Room", Checkpoint], None]] = Hook()
"""A checkpoint was made. Rows about events up to `checkpoint.cut` can go."""
