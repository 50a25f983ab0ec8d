"""What a reader wants to know of a room, and the answer, whether a shard or a front gives it."""

from typing import Annotated

import msgspec

from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.model import Checkpoint
from cairn.rooms.views.filters import EVERYTHING, EventFilter
from cairn.rooms.views.push_rules import HIGHLIGHT, SILENT
from cairn.rooms.views.updates import (
    MAIN_THREAD,
    PRIVATE_RECEIPT,
    Alert,
    DeviceChange,
    Presence,
    Receipt,
    Summary,
)

ANY = "*"
OWN_MEMBER = (names.MEMBER, "$ME")
"""Left so in a view, which members can then share: only the shard ever tells of that key."""
MAX_UNREAD_THREADS = 100
OLDER_THREADS = "older"
"""Stands for all the threads with unread events but the newest, which alone are listed."""


class View(msgspec.Struct, array_like=True, frozen=True, cache_hash=True):
    """The part of a request that shapes a room's news. Many readers have the same one."""

    limit: int
    timeline: EventFilter = EVERYTHING
    state: EventFilter = EVERYTHING
    ephemeral: EventFilter = EVERYTHING
    state_after: bool = False
    """Give the state at the end of the timeline, and not at its start."""
    keys: frozenset[StateKey] | None = None
    """The only state wanted, apart from lazily loaded members. Either half may be `ANY`."""
    may_grow: bool = False
    """The client named no limit, so a timeline may pass it to avoid an `Echo`."""

    def of(self, user_id: str) -> "View":
        if self.keys is None or OWN_MEMBER not in self.keys:
            return self
        return msgspec.structs.replace(self, keys=self.keys | {(names.MEMBER, user_id)})

    def wants_state(self, kind: str, state_key: str, sender: str) -> bool:
        return self.wants_key(kind, state_key) and self.state.allows(kind, sender)

    def wants_key(self, kind: str, state_key: str) -> bool:
        return (
            self.keys is None
            or (kind == names.MEMBER and self.state.lazy_load_members)
            or not self.keys.isdisjoint(
                ((kind, state_key), (kind, ANY), (ANY, state_key), (ANY, ANY))
            )
        )


QUIET = View(0, EventFilter(types=()), keys=frozenset())
"""For a room that is watched only for its device changes."""
COUNTS_ONLY = View(0, EventFilter(types=()), EventFilter(types=()), keys=frozenset())
"""A pusher's view. A shard says only that the room has news, and gives its unread counts."""


class Viewer(msgspec.Struct, array_like=True, frozen=True):
    user_id: str
    device_id: str = ""
    """With its incarnation, if it has one."""
    ignored: frozenset[str] = frozenset()
    rules: bytes = b""
    """Their push rules, if they have changed any."""

    def sees_receipt(self, receipt: Receipt) -> bool:
        is_shown = receipt.kind != PRIVATE_RECEIPT and receipt.user_id not in self.ignored
        return is_shown or receipt.user_id == self.user_id


class Unread(msgspec.Struct, array_like=True):
    through: int
    """Everything up to this position is counted."""
    counts: dict[str, list[int]] = {}
    """For each thread: notifications, highlights, and the position of the newest."""
    unjudged: int = 0
    """Events that may add to the counts, if the shard is asked again."""
    is_tallied: bool = False
    """It is known to have only messages that `tallies` has, of which a cut says what it leaves."""

    def add(self, alert: Alert, level: int) -> None:
        if level != SILENT:
            self.is_tallied &= alert.is_speech
            self.add_many(alert.thread, 1, int(level == HIGHLIGHT), alert.position)

    def add_many(self, thread: str, notifications: int, highlights: int, newest: int) -> None:
        if (count := self.counts.get(thread)) is None:
            self.counts[thread] = [notifications, highlights, newest]
            return
        count[0] += notifications
        count[1] += highlights
        if newest > count[2]:
            count[2] = newest

    def fold_older_threads(self) -> None:
        if len(self.counts) > MAX_UNREAD_THREADS:
            threads = self.counts.keys() - {MAIN_THREAD, OLDER_THREADS}
            for thread in sorted(threads, key=lambda each: self.counts[each][2])[
                :-MAX_UNREAD_THREADS
            ]:
                self.add_many(OLDER_THREADS, *self.counts.pop(thread))

    def totals(self) -> tuple[int, int]:
        notifications = highlights = 0
        for count in self.counts.values():
            notifications += count[0]
            highlights += count[1]
        return notifications, highlights

    def latest(self) -> int:
        return max((count[2] for count in self.counts.values()), default=0)


def if_finished(unread: Unread | None) -> Unread | None:
    """A count that may still rise is told to nobody."""
    return None if unread is None or unread.unjudged else unread


class Missed(msgspec.Struct, array_like=True, gc=False):
    """A redaction that the reader's timelines leave out."""

    position: int
    target_id: str
    ts: int


_Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]


class Unlisted(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """What a reader lacks of a room, as no reply has had space for it. A token carries it."""

    after: _Count = 0
    last: _Count = 0
    """The changes of state between these two versions of the trunk."""
    with_members: bool = False
    done: _Count = 0
    """So many changes of the version that follows `after` have been sent."""
    redactions_after: _Count = 0
    """A position, if the room was left with more redactions than one reply could take."""
    receipts_after: _Count = 0
    receipts_through: _Count = 0
    """The receipts between these two positions."""

    def plus(self, other: "Unlisted | None") -> "Unlisted":
        if other is None:
            return self
        spans = [(each.after, each.done) for each in (self, other) if each.last]
        after, done = min(spans, default=(0, 0))
        redacted = min(filter(None, (self.redactions_after, other.redactions_after)), default=0)
        with_members = self.with_members or other.with_members
        read = [(e.receipts_after, e.receipts_through) for e in (self, other) if e.receipts_through]
        receipts = (min(read)[0], max(end for _, end in read)) if read else ()
        return Unlisted(after, max(self.last, other.last), with_members, done, redacted, *receipts)

    def without_receipts(self) -> "Unlisted | None":
        rest = msgspec.structs.replace(self, receipts_after=0, receipts_through=0)
        return rest if rest.last or rest.redactions_after else None

    def without_state(self) -> "Unlisted | None":
        return Unlisted(redactions_after=self.redactions_after) if self.redactions_after else None

    def without_redactions(self) -> "Unlisted | None":
        return msgspec.structs.replace(self, redactions_after=0) if self.last else None


class Echo(msgspec.Struct, array_like=True, gc=False):
    """The first event of a timeline that the reader's own device sent."""

    index: int
    position: int
    last_position: int
    """Of the whole timeline."""
    has_final_state: bool
    """No state changes after it, so the reply's state also holds for a timeline that ends there."""


class News(msgspec.Struct, array_like=True):
    """Events are in their client form, as JSON."""

    room_id: str
    timeline: list[bytes] = []
    is_limited: bool = False
    prev_batch: str = ""
    state: list[bytes] = []
    members: dict[str, bytes] = {}
    """Lazily loaded members by event ID, to be left out for a device that has them."""
    summary: Summary | None = None
    typing: list[str] | None = None
    receipts: list[Receipt] = []
    devices: list[DeviceChange] = []
    presence: list[Presence] = []
    cut: Checkpoint | None = None
    """Set if the timeline is short because it reached compacted history."""
    is_snapshot: bool = False
    """It stands alone, and does not build on what the reader had."""
    shown: tuple[int, int] | None = None
    """From a shard: the positions of the timeline's first and last events, or where it was left."""
    redactions: list[Missed] = []
    """Their stand-ins go ahead of the timeline."""
    has_more_redactions: bool = False
    echo: Echo | None = None
    """Set if the timeline is `limited`, and the device lacks an event before one of its own."""
    stops_at: tuple[int, int] | None = None
    """If later events are left for the next reply: the positions of this end, and of theirs."""
    unlisted: Unlisted | None = None
    """What the next replies must still bring."""
