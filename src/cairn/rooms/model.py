"""What a room gives to the operations that use it."""

import enum
from typing import Protocol

from msgspec import Struct

from cairn.cluster.restores import Restore
from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event
from cairn.protocol.names import StateKey

StateVersion = int
"""Names one state of a room for ever. Versions are not ordered, and two may hold equal states."""

EMPTY_STATE: StateVersion = 0

Cursor = bytes
"""A place in a room's timeline, usually 6 bytes. Cursors compare as bytes, and any bytes are one.

An entry's cursor is the boundary just before it, and `entry.after` the boundary just after.
"""

START: Cursor = b""
END: Cursor = b"\xff"


class Verdict(enum.IntEnum):
    ACCEPTED = 0
    SOFT_FAILED = 1
    """Counts in its descendants' state, but is not shown to clients or cited by us."""
    REJECTED = 2


ACCEPTED, SOFT_FAILED, REJECTED = Verdict
"""For the path of every event, as reading a member from an enum is slow."""


class Entry(Struct, gc=False):
    """An event whose body we hold, and what the room knows about it."""

    event: Event
    """In its redacted form once a redaction applies."""
    number: int
    """Its place in the room's commit order, from 1. State refers to events by number."""
    verdict: Verdict
    cursor: Cursor | None
    """None for an outlier: an event held only because some state or auth chain has it."""
    position: int
    """In the shard's stream. It never falls along the timeline: an event that fills a gap has the
    position of the one that opened the gap."""
    state_before: StateVersion | None
    """None for an outlier."""
    state_after: StateVersion | None
    redacted_by: int = 0
    """The number of the redaction that applies, if one does."""

    @property
    def after(self) -> Cursor:
        return (self.cursor or START) + b"\0"


class Received(Struct, gc=False):
    """The event has its verdict, and sending it again changes nothing."""

    verdict: Verdict
    number: int
    """0 if it was refused without being stored."""
    reason: str | None = None
    is_duplicate: bool = False
    state_after: StateVersion | None = None
    """Of one that was judged but not stored, if it leaves the state as it was."""


class Delivery(Protocol):
    """What the inbox knows of an event that another server has given us."""

    origin: str
    hidden_parents: tuple[str, ...]
    """Those that were judged but not stored, and behind which nothing else is missing."""
    state_at_receipt: StateVersion
    """What was current when the event began to wait. Zero if it has not, or that is unknown."""
    descendant: int
    """The earliest in the timeline to which waiting events lead from it, or zero."""
    has_waiting_child: bool

    def keeps_refused(self, is_void: bool) -> bool:
        """Asked before a rejected or soft-failed event is stored, and told whether it leaves the
        state as it was."""


class Missing(Struct, gc=False):
    """The event cannot be judged yet, and nothing was stored."""

    parents: list[str]
    """Those whose state is unknown. Some may be held as outliers."""
    auth_events: list[str]


class Checkpoint(Struct, frozen=True):
    """The record of one cut. A front signs `body()` when it serves it."""

    room_id: str
    number: int
    cut: int
    """The last event number that is behind the cut."""
    state: StateVersion
    extremities: tuple[str, ...]
    state_digest: str
    state_events: int
    created_ts: int
    previous: str | None
    """The hash of the checkpoint before."""
    restore: Restore | None = None
    """Set in the first one after a restore, which may have lost others that were signed."""
    is_withheld: bool = False
    """Set in the copy for a reader who left before its cut, and gets only its number and hash."""

    def body(self) -> JsonObject:
        body: JsonObject = {
            "version": 1,
            "room_id": self.room_id,
            "number": self.number,
            "extremities": list(self.extremities),
            "state_digest": self.state_digest,
            "counts": {"events": self.cut, "state_events": self.state_events},
            "created_ts": self.created_ts,
            "previous": self.previous,
        }
        if restore := self.restore:
            times = {"backup_ts": restore.backup_ms, "restored_ts": restore.restored_ms}
            body["follows_restore"] = times
        return body


class Found(Struct, tag=True):
    """We hold the body. Look at the verdict before showing it. It may be behind the cut."""

    entry: Entry


class Compacted(Struct, tag=True):
    """We had the event, and dropped its body. The state around it is still exact."""

    event_id: str
    checkpoint: Checkpoint
    """The first one that covers the event."""
    verdict: Verdict
    state_before: StateVersion | None
    """Decides who could have seen the event. None if it was an outlier."""
    state_after: StateVersion | None
    number: int


class Unknown(Struct, tag=True):
    """No anchor has this ID."""

    may_have_expired: bool = False
    """Anchors have been dropped, so the event may instead be older than the horizon."""
    checkpoint: Checkpoint | None = None
    """The latest, if `may_have_expired` and a room was named."""


Lookup = Found | Compacted | Unknown


class Gap(Struct):
    """History that we never had, just before `cursor`."""

    cursor: Cursor
    missing: list[str]
    """The parents to ask for. None at the place where a restored backup ended."""


class Page(Struct):
    entries: list[Entry]
    """In the order of travel. It may be short, or empty, with more to come."""
    next: Cursor | None
    """Where to go on from. None at either end of what we hold, and at `stop`."""
    gaps: list[Gap]
    """Those in the stretch that was covered, oldest first."""
    cut: Checkpoint | None = None
    """Set if the stretch that was asked for reaches compacted history."""
    vacated: list[Cursor] = []
    """The places in the stretch that was covered from which an event has moved back."""


class StateChange(Struct, gc=False):
    """One key of the current state. `old` and `new` are event numbers, with 0 for none."""

    key: StateKey
    old: int
    new: int
    old_membership: str | None
    new_membership: str | None
