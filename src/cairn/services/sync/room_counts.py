"""The unread counts that one device has been sent, and the rooms that must be counted again."""

from cairn.rooms.views.news import QUIET, Unread, View, Viewer
from cairn.services.sync.counting import (
    Unfinished,
    catch_up_count,
    mark_of_preferences,
)
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.harvest import Scope
from cairn.services.sync.tail import Tail
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import COUNTED_BY, Token


class RoomCounts:
    def __init__(self, watcher: Watcher, scope: Scope, viewer: Viewer) -> None:
        self._watcher, self._scope = watcher, scope
        self.unread: dict[str, Unread] = {}
        self.miscounted: set[str] = set()
        """Rooms whose counts the device lacks, or may have by rules which have since changed."""
        self.unfinished = Unfinished(watcher.wake)
        self.mark = mark_of_preferences(viewer)
        self.counted_by: int | None = None
        """The mark by which the device has, or is being sent, its counts."""

    def resume(self, token: Token) -> None:
        """Keep the counts only if the token has its own by the same preferences."""
        self.miscounted.clear()
        if (counted_by := token.streams.get(COUNTED_BY)) != self.counted_by:
            self.counted_by = counted_by
            self.unread.clear()

    def add(self, counts: dict[str, Unread]) -> None:
        """Take counts that a shard has made."""
        self.unread |= counts
        if self.unfinished.room_ids or any(count.unjudged for count in counts.values()):
            self.unfinished.review(self.unread, self._is_counted)
            self.miscounted |= self.unfinished.room_ids

    def _is_counted(self, room_id: str) -> bool:
        return room_id in self._watcher.reader.tails and self._scope.view_of(room_id) is not QUIET

    def recount(self, room_ids: set[str]) -> None:
        """Have these rooms' shards asked for their counts."""
        self.miscounted |= room_ids
        self._watcher.moved.update(map(self._watcher.hub.front.cluster.shard_of, self.miscounted))

    def recount_all(self) -> None:
        """Drop every count, as the preferences have changed."""
        if self.counted_by is not None:
            self.recount(self._watcher.reader.joined_rooms())
        self.counted_by = self.mark
        self.unread.clear()

    def catch_up(self, tail: Tail, view: View, viewer: Viewer, excerpt: Excerpt) -> bool:
        """Bring a room's count up to date from its tail. False if its shard must be asked."""
        unread = self.unread.get(tail.room_id)
        if unread is not None and catch_up_count(unread, tail, view, viewer, excerpt):
            return True
        self.unread.pop(tail.room_id, None)
        return False

    def note_in(self, token: Token) -> None:
        """Say in the token by which preferences the device has its counts, once it has them all."""
        if self.miscounted:
            self.miscounted &= self._watcher.reader.joined_rooms()
        if self.unfinished.room_ids:
            token.streams[COUNTED_BY] = 0  # So that any other session counts again.
        elif not self.miscounted:
            token.streams[COUNTED_BY] = self.mark
