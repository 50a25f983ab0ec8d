"""A room's history as the source tells it: its events, its verdicts and its states."""

from msgspec import Struct

from cairn.protocol.events import Event
from cairn.protocol.names import StateKey
from cairn.rooms.model import StateVersion, Verdict

StateChanges = list[tuple[StateKey, str | None]]
"""Event IDs by key. None removes the key."""


class Delta(Struct, array_like=True, gc=False):
    """A *group* is the source's number for a state. A delta gives one as changes from another."""

    base: int
    changes: StateChanges


class EventCopy(Struct, array_like=True, gc=False):
    event: Event
    """In its redacted form, if the source shows only that."""
    verdict: Verdict
    stream: int
    """Its position in the source's stream. Negative if it was fetched as history."""
    received_ms: int
    group: int | None
    """The state after the event. None for an outlier."""
    replaces: str | None = None
    """The event that had the same state key in the state before."""
    redacted_by: str | None = None
    has_effect: bool = False
    """Of a redaction: the source applies it."""
    is_extremity: bool = False
    original: tuple[Event, int] | None = None
    """Of a state event that was redacted lately: its whole form, and how many ms ago that was."""


class Placement(Struct, array_like=True, tag=1, gc=False):
    stream: int
    """For an event that was fetched as history, that of the live event which it precedes."""
    copy: EventCopy
    becomes_current: bool = False
    is_late: bool = False
    """The source gave the event its place after the copy had passed that position."""


class CurrentChange(Struct, array_like=True, tag=2, gc=False):
    """The current state changed by more than the event that was being stored."""

    stream: int
    changes: StateChanges


class Leaving(Struct, array_like=True, tag=3, gc=False):
    """The next events take the server's last member out. The source keeps no state after that."""

    stream: int


class Debt(Struct, array_like=True, tag=4, gc=False):
    """These servers are owed our events from here on."""

    stream: int
    servers: list[str]


Step = Placement | CurrentChange | Leaving | Debt


class Lack(Struct):
    """What a shard must be given before it can go on."""

    steps_done: int = 0
    event_ids: list[str] = []
    group: int = 0
    known_group: int = 0
    """One from which `group` can be given as changes. Group 0 is the empty state."""
    known_state: StateVersion = 0


class Lacking(Exception):
    def __init__(self, lack: Lack) -> None:
        self.lack = lack
