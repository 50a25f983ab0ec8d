"""The kinds of change that other tables and caches follow. `rooms.indexers` lists the followers.

An indexer runs in the same step as the write, with the room locked and already showing the change.
It may read and write, but it may not refuse the event or add another. If it fails, the shard is
reopened without the write, so nothing is committed that an indexer has missed.
"""

from collections.abc import Callable
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar

from cairn.cluster.shard.shard import Shard
from cairn.rooms.model import Checkpoint, Entry, StateChange


class _OnShard(Protocol):
    shard: Shard
    room_id: str


R = TypeVar("R", bound=_OnShard)
T = TypeVar("T")
P = ParamSpec("P")


class Change(Generic[R, P]):
    """One kind of change, with its indexers in the order in which they run."""

    __slots__ = ("indexers",)

    def __init__(self) -> None:
        self.indexers: list[Callable[Concatenate[R, P], None]] = []

    def run(self, room: R, /, *args: P.args, **kwargs: P.kwargs) -> None:
        try:
            for indexer in self.indexers:
                indexer(room, *args, **kwargs)
        except Exception as failure:
            room.shard.host.give_up(room.shard, failure)  # Even a refusal must commit nothing.
            raise


class FrequentChange(Change[R, [T]]):
    """The same for the path of every event, on which unpacking arguments would show.

    Run it inside `Shard.atomically`.
    """

    __slots__ = ()

    def run(self, room: R, change: T, /) -> None:
        for indexer in self.indexers:
            indexer(room, change)


class Indexers(Generic[R]):
    def __init__(self) -> None:
        self.state_changed: FrequentChange[R, list[StateChange]] = FrequentChange()
        """The current state changed, at `room.position`. Comes before `event_added`.

        Resolution alone and imports call it too, with no event to follow. A large change comes in
        several calls, and `room.is_settled` is true in the last.
        """
        self.event_added: FrequentChange[R, Entry] = FrequentChange()
        """An accepted event joined the end of the timeline. `entry.position` is new."""
        self.gap_filled: Change[R, [Entry]] = Change()
        """An accepted event went into a gap, or before the oldest event we had."""
        self.moved: Change[R, [Entry]] = Change()
        """An event proved to be an ancestor of an earlier one, and has a new cursor."""
        self.gap_hidden: Change[R, []] = Change()
        """Syncs must be `limited` though the end has no new event: a refused one opened a gap, or
        one was sent to us for a gap. `room.position` is new."""
        self.redacted: Change[R, [Entry, Entry]] = Change()
        """A stored event was redacted: the target as it was until now, and the redaction."""
        self.cut: Change[R, [Checkpoint]] = Change()
        """A checkpoint was made."""
        self.sweepers: list[Callable[[R], None]] = []
        """Each deletes its rows about compacted events. Unlike indexers they pause, with the room
        unlocked, and a new owner runs them again."""


INDEXERS: Indexers[Any] = Indexers()
