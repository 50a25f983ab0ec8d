"""The timeline and state of one room between two positions, read from its shard for one reader.

The rules are in `sync_rules`, and `state_news` works out the state.
"""

from functools import cached_property

from msgspec.structs import replace

from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.history.cursors import cursor_token
from cairn.rooms.history.handed import Handed, note_handed, take_back
from cairn.rooms.history.trails import stretch_suffix
from cairn.rooms.model import EMPTY_STATE, START, Cursor, Entry
from cairn.rooms.notifications.recent import has_more_after
from cairn.rooms.sync.state_news import StateNews
from cairn.rooms.sync.unlisted import Held
from cairn.rooms.views.filters import MAX_LIMIT
from cairn.rooms.views.news import Echo, News, View
from cairn.rooms.views.own_events import is_device_forgotten, last_sent, transaction_id_of
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.summary import heroes_for
from cairn.rooms.views.sync_rules import (
    MAX_TIMELINE_BYTES,
    newest_loser,
)
from cairn.rooms.views.updates import Summary

MAX_SCANNED = 5000


class Stretch:
    def __init__(
        self, sight: Sight, view: View, news: News, since: int | None, through: int
    ) -> None:
        room = self._room = sight.room
        self._sight = sight
        self._view = view
        self._news = news
        self._since, self._through = since, through
        is_now = room.position <= through
        self._state = room.current if is_now else room.state_at(through) or EMPTY_STATE
        self._end = room.end if is_now else room.cursor_at(through)
        self._own_key = (names.MEMBER, sight.viewer.user_id)
        self._farewell = 0
        """The number of the event that ended the reader's membership. They always see it."""
        self._is_farewell_unplaced = False
        """It came with a peer's state, and is not in this stretch of the timeline."""
        self._shows_state = True
        self._entries: list[Entry] = []
        self._last_senders: list[str] = []
        """Of what the timeline has after `_entries`."""
        self._put_off: int | None = None

    def resume_after(self, position: int) -> None:
        """The last reply stopped here, before the reader's own message, and marked any gap."""
        self._put_off = position + 1

    def end_at_departure(self, was_in: bool) -> None:
        """Show no state past what the reader had as a member, and none if they were not one."""
        # A change that came with a peer's state, at a join, is in no state of the timeline yet.
        is_latest = self._sight.standing.position == self._through
        state = self._room.current if is_latest else self._state
        self._farewell = self._room.state_number(self._own_key, state)
        self._is_farewell_unplaced = self._farewell != self._room.state_number(
            self._own_key, self._state
        )
        self._state = self._sight.standing.left_state
        self._shows_state = was_in
        self._through = min(self._through, self._sight.standing.left_position)

    def read_timeline(self) -> tuple[list[Entry], Cursor | None, int]:
        """Newest first, with where it stops and the room's count of moves. Sets `is_limited`."""
        room = self._room
        stop = None if self._since is None else room.cursor_since(self._since)
        while True:
            moves = room.head.moves
            newest_first = self._read_back(stop)
            if moves == room.head.moves:
                break
        if self._shows_state:
            self._stop_at_loser(newest_first)
        return newest_first, stop, moves

    def add_timeline(self) -> None:
        room, viewer = self._room, self._sight.viewer
        newest_first, stop, moves = self.read_timeline()
        farewell = self._unplaced_farewell(newest_first)
        entries = self._entries = newest_first[::-1]
        self._news.timeline = [self._sight.render(entry, with_room_id=False) for entry in entries]
        if farewell:
            self._news.timeline.append(self._sight.render(farewell, with_room_id=False))
            self._last_senders.append(farewell.event.sender)
        if entries:
            self._news.shown = entries[0].position, entries[-1].position
        low = (entries[0].cursor or START) if entries else self._end
        self._news.prev_batch = cursor_token(low) + stretch_suffix(moves, self._end)
        if stop is not None:
            take_back(room, viewer, stop)
            movable = {
                e.number: e.cursor
                for e in entries
                if e.cursor and room.order.may_move(e.event, e.number)
            }
            note_handed(room, viewer, self._view.timeline, Handed(low, self._end, moves), movable)

    def shown_redactions(self) -> set[int]:
        return {entry.number for entry in self._entries if entry.event.redacts}

    def add_echo(self, *, may_close_gap: bool) -> None:
        """For a `limited` timeline, before its state is added. It may read the timeline anew."""
        news, view = self._news, self._view
        if may_close_gap and view.may_grow and self._has_closable_echo():
            self._view = replace(view, limit=MAX_LIMIT)
            self.add_timeline()
        news.echo = self._echo(self._entries) if news.is_limited else None

    def oldest_part(self) -> "tuple[Stretch, News] | None":
        """As much of a `limited` stretch's start as one reply can bring with no gap.

        Only if the device has sent a message in the stretch, after an event that it lacks.
        """
        room, since = self._room, self._since or 0
        if not self._view.may_grow or self._last_sent <= since:
            return None
        start, view = room.cursor_since(since), replace(self._view, limit=MAX_LIMIT)
        if start < room.cut or room.order.gaps(start, self._end, 1):
            return None
        entries = room.timeline(start, MAX_LIMIT, backwards=False).entries
        lacked = (each.position for each in entries if not self._is_echo(each))
        if min(lacked, default=entries[-1].position if entries else 0) >= self._last_sent:
            return None
        ends = sorted(each.position for each in entries if since < each.position < self._through)
        while ends:
            news = News(room.room_id, stops_at=(ends[-1], min(room.position, self._through)))
            part = Stretch(self._sight, view, news, since, ends[-1])
            part.read_timeline()
            if not news.is_limited:
                return part, news
            del ends[len(ends) // 2 :]
        return None

    @cached_property
    def _last_sent(self) -> int:
        return last_sent(self._room, self._sight.viewer.user_id, self._sight.viewer.device_id)

    def _has_closable_echo(self) -> bool:
        """Whether one is in the timeline or in its gap, and a reply can hold them both."""
        room, since = self._room, self._since or 0
        if has_more_after(room, since, MAX_LIMIT):
            return False
        entries = self._entries
        if self._last_sent > since:
            stop = room.cursor_since(since)
            entries = room.timeline(self._end, MAX_LIMIT, backwards=True, stop=stop).entries[::-1]
        return self._echo(entries) is not None

    def _echo(self, entries: list[Entry]) -> Echo | None:
        joined_at = self._sight.standing.position
        own = [each for each in entries if each.position > joined_at and self._is_echo(each)]
        if not (own and self._lacks_any_before(own[-1])):
            return None
        index = sum(each.position < own[0].position for each in entries)
        is_final = self._room.state_at(own[0].position - 1) == self._state
        is_final &= all(each.event.state_key is None for each in entries[index:])
        return Echo(index, own[0].position, entries[-1].position, is_final)

    def _lacks_any_before(self, entry: Entry) -> bool:
        room, start, batch = self._room, entry.cursor, 1
        stop = None if self._since is None else room.cursor_since(self._since)
        while start is not None and batch <= MAX_SCANNED:
            page = room.timeline(start, batch, backwards=True, stop=stop)
            if page.gaps or page.cut or page.vacated or not all(map(self._is_echo, page.entries)):
                return True
            start, batch = page.next, 2 * batch
            room.shard.pause()
        return start is not None

    def add_state(self, *, full: bool, other: Held | None = None) -> bool:
        """See `StateNews.add_changes`. It also goes on with what is unlisted."""
        state = self._beside = StateNews(self._sight, self._view, self._news, self._state)
        state.end_on(self._farewell, self._shows_state)
        changes_summary = state.add_changes(self._entries, self._since, full=full, other=other)
        state.add_page()
        state.add_members([*(each.event.sender for each in self._entries), *self._last_senders])
        return changes_summary

    def add_heroes(self, summary: Summary) -> None:
        """After `add_state`."""
        self._beside.add_members(heroes_for(summary, self._sight.viewer.user_id))

    def _read_back(self, stop: Cursor | None) -> list[Entry]:
        """Visible entries from the end, as far as the limit, the nearest gap or the cut.

        If an event has moved out of the stretch, the reader must page back for it.
        """
        room, news, wanted = self._room, self._news, self._view.timeline
        found: list[Entry] = []
        if not wanted.allows_room(room.room_id):
            return found
        start, scanned, size, has_lost = self._end, 0, 0, False
        while scanned < MAX_SCANNED:
            batch = max(self._view.limit + 1 - len(found), min(scanned, 256))
            page = room.timeline(start, batch, backwards=True, stop=stop)
            has_lost |= any(stop and room.order.has_left(each, stop) for each in page.vacated)
            floor = page.gaps[-1].cursor if page.gaps else START
            for entry in page.entries:
                if (cursor := entry.cursor or START) < floor:
                    break
                if stop is not None and room.order.is_before(cursor, stop):
                    continue
                if self._is_wanted(entry):
                    if len(found) == self._view.limit or size > MAX_TIMELINE_BYTES:
                        news.is_limited = True
                        return found
                    found.append(entry)
                    size += len(entry.event.json)
            if page.gaps or page.next is None:
                is_marked = bool(found) and found[-1].position == self._put_off
                news.cut = None if page.gaps or is_marked else self._sight.checkpoint(page.cut)
                news.is_limited = has_lost or (bool(page.gaps or page.cut) and not is_marked)
                return found
            start, scanned = page.next, scanned + batch
            room.shard.pause()
        news.is_limited = True
        return found

    def _is_echo(self, entry: Entry) -> bool:
        """Whether the reader's device may have sent it."""
        viewer = self._sight.viewer
        if entry.event.sender != viewer.user_id or entry.event.state_key is not None:
            return False
        if self._view.may_grow and is_device_forgotten(self._room, entry):
            return entry.position <= self._last_sent
        return transaction_id_of(self._room, entry, viewer.device_id) is not None

    def _is_wanted(self, entry: Entry) -> bool:
        if entry.number == self._farewell:
            return self._view.timeline.allows(entry.event.type, entry.event.sender)
        return self._sight.wants(entry, self._view.timeline)

    def _stop_at_loser(self, newest_first: list[Entry]) -> None:
        keyed = ((e.event.key, e) for e in newest_first if e.event.state_key is not None)
        if loser := newest_loser(self._view, keyed, self._is_final):
            del newest_first[newest_first.index(loser) :]
            self._news.is_limited, self._news.cut = True, None

    def _unplaced_farewell(self, newest_first: list[Entry]) -> Entry | None:
        """What must end a timeline that has an older membership of the reader's. Makes room for it.

        If the timeline has none, the farewell goes in the state.
        """
        own = (e for e in newest_first if (e.event.type, e.event.state_key) == self._own_key)
        last = next(own, None) if self._is_farewell_unplaced else None
        if last is None or any(entry.number == self._farewell for entry in newest_first):
            return None
        farewell = self._room.entry(self._farewell) if self._farewell else None
        if farewell is None or not self._is_wanted(farewell):
            del newest_first[newest_first.index(last) :]
        elif len(newest_first) == self._view.limit:
            newest_first.pop()
        else:
            return farewell
        self._news.is_limited, self._news.cut = True, None
        return farewell if last in newest_first else None

    def _is_final(self, key: StateKey, entry: Entry) -> bool:
        winner = self._room.state_number(key, self._state)
        return entry.number in (winner, self._farewell) or self._is_after_leaving(entry)

    def _is_after_leaving(self, entry: Entry) -> bool:
        return bool(self._farewell) and entry.position > self._sight.standing.left_position
