"""The timeline and state of one room between two positions, read from its shard for one reader.

The rules are in `sync_rules`.
"""

import heapq
from collections.abc import Iterable, Iterator
from functools import cached_property, partial
from itertools import chain
from operator import itemgetter

from msgspec.structs import replace

from cairn.protocol import names
from cairn.protocol.client_format import state_fields
from cairn.protocol.names import StateKey
from cairn.rooms.ephemeral.companions import PRESENT
from cairn.rooms.history.cursors import cursor_token
from cairn.rooms.history.handed import Handed, note_handed, take_back
from cairn.rooms.history.listing import listed_events
from cairn.rooms.history.trails import stretch_suffix
from cairn.rooms.model import EMPTY_STATE, START, Cursor, Entry, StateVersion
from cairn.rooms.notifications.recent import has_more_after
from cairn.rooms.past.past_states import PastState
from cairn.rooms.store.event_store import FEW_EVENTS
from cairn.rooms.sync.stand_ins import stand_in
from cairn.rooms.views.cards import ENCRYPTION_KEY
from cairn.rooms.views.filters import MAX_LIMIT
from cairn.rooms.views.news import ANY, Echo, News, View
from cairn.rooms.views.own_events import is_device_forgotten, last_sent, transaction_id_of
from cairn.rooms.views.rendering import render_member
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.summary import SUMMARY_TYPES, heroes_for
from cairn.rooms.views.sync_rules import (
    MAX_TIMELINE_BYTES,
    lazy_members,
    newest_loser,
    state_beside,
)
from cairn.rooms.views.updates import Summary

MAX_SCANNED = 5000
MAX_LAZY_MEMBER_CHANGES = 5000
"""Past this, a lazy reader is told only of the members who have gone."""
MAX_FOLLOWED_CHANGES = 250_000
"""The changes are listed in memory. Past this the members are, and if they too are more, a lazy
reader is not even told of those who have gone."""
MOST_PASSED_OVER = 4
MAX_EAGER_MEMBERS = 50_000
"""A larger room's members are loaded lazily for everyone, since a reply is built in memory."""


class Stretch:
    def __init__(
        self, sight: Sight, view: View, news: News, since: int | None, through: int
    ) -> None:
        room = self._room = sight.room
        self._sight = sight
        view = self._view = view.of(sight.viewer.user_id)
        if sum(room.head.member_counts.values()) > MAX_EAGER_MEMBERS:
            self._view = replace(view, state=replace(view.state, lazy_load_members=True))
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
        self._sent: set[StateKey] = set()
        self._crowd: set[int] = set()
        """Changes that are many, and so are read together and known only by their numbers."""
        self._skips_members = self._holds_other = False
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

    def add_state(self, *, full: bool, holds_other: bool = False) -> bool:
        """Returns whether the room's summary may have changed.

        `holds_other`: the device may have some state of the room, but not that at `since`.
        """
        self._holds_other = holds_other
        old = None if full or self._since is None else self._room.state_at(self._since)
        in_timeline = {
            entry.event.key: entry
            for entry in reversed(self._entries)
            if entry.event.state_key is not None
        }
        changes = self._changes(old, in_timeline) if self._shows_state else {}
        if self._skips_members and not self._farewell:
            changes |= self._removals(with_members=False)
        if self._farewell:
            self._amend_left_state(changes)
            changes[self._own_key] = self._farewell
        changes_summary = old is None or bool(self._crowd) or self._skips_members
        changes_summary = changes_summary or any(kind in SUMMARY_TYPES for kind, _ in changes)
        changes = state_beside(self._view, changes, in_timeline, partial(self._unknown_before, old))
        for key, number in sorted(changes.items(), key=itemgetter(1)):  # As they are stored.
            self._add(key, number)
            self._room.shard.pause()
        if self._crowd:
            self._add_crowd()
        self._sent.update(changes, in_timeline)
        if self._shows_state:
            self._add_members([*(e.event.sender for e in self._entries), *self._last_senders])
        return changes_summary

    def add_heroes(self, summary: Summary) -> None:
        self._add_members(heroes_for(summary, self._sight.viewer.user_id))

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
                if (entry.cursor or START) < floor:
                    break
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

    def _changes(
        self, old: StateVersion | None, in_timeline: dict[StateKey, Entry]
    ) -> dict[StateKey, int]:
        """What the reader lacks of the state at the end, apart from the crowd. 0 is a removal."""
        if old == self._state:
            return {}
        needed = {self._own_key, *in_timeline}
        changes = self._whole_state_again(needed) if old is None else self._difference(old, needed)
        for key in needed if self._crowd else ():
            if (number := self._room.state_number(key, self._state)) in self._crowd:
                self._crowd.remove(number)
                changes[key] = number
        return changes

    def _whole_state_again(self, needed: set[StateKey]) -> dict[StateKey, int]:
        """A client merges it into what it has, and a lazy one never asks for the members again."""
        room, since = self._room, self._since
        is_lazy = self._view.state.lazy_load_members
        if self._farewell or (since is None and not self._holds_other):
            return self._whole_state(needed, is_lazy)
        if since is not None and self._holds_other:
            since = min(since, self._sight.standing.left_position or since)
        held = None if since is None else room.state_at(since)
        most = MAX_EAGER_MEMBERS if room.state_number(ENCRYPTION_KEY) else MAX_LAZY_MEMBER_CHANGES
        can_list = self._view.keys is None and sum(room.head.member_counts.values()) <= most
        if held is None or (self._holds_other and (can_list or not is_lazy)):
            is_lazy = is_lazy and not can_list
            lists_newest = is_lazy and self._view.keys is None and self._wants_all_members()
            if lists_newest:
                members = self._member_numbers(self._state)
                self._crowd.update(heapq.nlargest(MAX_LAZY_MEMBER_CHANGES, members))
            removals = self._removals(with_members=lists_newest or not is_lazy)
            return self._whole_state(needed, is_lazy) | removals
        changes = self._difference(held, needed) | self._whole_state(needed, is_lazy)
        self._crowd.difference_update(changes.values())
        return changes

    def _member_numbers(self, state: StateVersion) -> Iterator[int]:
        for _, number in self._room.state_items(state, type=names.MEMBER):
            yield number
            self._room.shard.pause()

    def _difference(self, old: StateVersion, needed: set[StateKey]) -> dict[StateKey, int]:
        room, new = self._room, self._state
        is_lazy, distance = self._view.state.lazy_load_members, room.history.distance(old, new)
        if is_lazy and self._news.is_limited and distance > MAX_FOLLOWED_CHANGES:
            can_list = sum(room.head.member_counts.values()) <= MAX_FOLLOWED_CHANGES
            held = [*self._member_numbers(old)] if can_list else []
            return self._departures(held) | self._difference_of_few(old, needed)
        gone, entered = room.history.turnover(old, new)
        changes = self._departures(gone)
        if is_lazy and len(entered) > MAX_LAZY_MEMBER_CHANGES:
            return changes | self._difference_of_few(old, needed)
        if len(entered) > FEW_EVENTS and self._wants_all_members():
            self._crowd.update(entered)
            return {key: number for key, number in changes.items() if not number}
        for number in sorted(entered):
            changes[room.graph.node(number).key] = number
            room.shard.pause()
        return changes

    def _departures(self, gone: list[int]) -> dict[StateKey, int]:
        """Keys that were removed, and members who are out. Clients must not encrypt for those."""
        room, changes = self._room, {}
        for old in sorted(gone):
            node = room.graph.node(old)
            number = room.state_number(node.key, self._state)
            was_in = node.membership in PRESENT
            if not number or (was_in and room.history.membership(node.key, number) not in PRESENT):
                changes[node.key] = number
            room.shard.pause()
        return changes

    def _difference_of_few(self, old: StateVersion, needed: set[StateKey]) -> dict[StateKey, int]:
        """With no members but those needed. A limited timeline tells a lazy client to refetch."""
        room, changes, self._skips_members = self._room, {}, True
        own = ((key, room.state_number(key, self._state)) for key in needed)
        for key, number in chain(room.state_items(self._state, without_members=True), own):
            if number and number != room.state_number(key, old):
                changes[key] = number
            room.shard.pause()
        return changes

    def _removals(self, *, with_members: bool) -> dict[StateKey, int]:
        """What the reader holds is not known, so it may be any key that was ever removed."""
        room, changes = self._room, {}
        for key in room.history.removed(not with_members):
            if key and not room.state_number(key, self._state):
                changes[key] = 0
            room.shard.pause()
        return changes

    def _whole_state(self, needed: set[StateKey], is_lazy: bool) -> dict[StateKey, int]:
        room, view = self._room, self._view
        named = {key for key in view.keys or () if ANY not in key}
        wild_types = {ANY} if view.keys is None else {key[0] for key in view.keys - named}
        is_lazy = is_lazy or not view.state.allows_type(names.MEMBER)
        members = sum(room.head.member_counts.values())
        is_crowded = members > FEW_EVENTS and self._wants_all_members()
        # To pass over a few members costs less than a second scan.
        skips = is_lazy and members > MOST_PASSED_OVER
        state: dict[StateKey, int] = {}
        for kind in [ANY] if ANY in wild_types else wild_types:
            if kind == names.MEMBER and is_lazy:
                continue
            only = None if kind == ANY else kind
            for key, number in room.state_items(self._state, type=only, without_members=skips):
                if key[0] != names.MEMBER or not (is_lazy or is_crowded):
                    state[key] = number
                elif not is_lazy:
                    self._crowd.add(number)
                room.shard.pause()
        for key in (needed | named) - state.keys():
            if (number := room.state_number(key, self._state)) and number not in self._crowd:
                state[key] = number
        return state

    def _wants_all_members(self) -> bool:
        view = self._view
        return view.wants_key(names.MEMBER, ANY) and view.state.allows_type(names.MEMBER)

    def _unknown_before(self, old: StateVersion | None, key: StateKey, first: Entry) -> int:
        if not self._shows_state or self._is_after_leaving(first):
            return 0
        room = self._room
        version = room.current if first.state_before is None else first.state_before
        before = PastState.at_event(room, version, first.number).number(room, key)
        return 0 if old is not None and before == room.state_number(key, old) else before

    def _amend_left_state(self, changes: dict[StateKey, int]) -> None:
        """A member is sent a late-verified event as a change, but one who has left gets none."""
        amendments = self._sight.left_state().amendments(self._room) if self._shows_state else {}
        for key, (wrong, number) in amendments.items():
            self._crowd.discard(wrong)
            changes[key] = number

    def _add_crowd(self) -> None:
        view = self._view
        takes_all = view.keys is None and view.state.allows_all
        for batch in listed_events(self._room, sorted(self._crowd), with_room_id=False):
            self._news.state += batch if takes_all else filter(self._is_wanted_state, batch)

    def _is_wanted_state(self, json: bytes) -> bool:
        fields = state_fields(json)
        return self._view.wants_state(fields.type, fields.state_key, fields.sender)

    def _add(self, key: StateKey, number: int) -> None:
        view = self._view
        if view.wants_key(*key) and view.state.allows_type(key[0]):
            if not number:
                event = stand_in(self._room, key)
            elif key[0] == names.MEMBER and view.state.lazy_load_members and key != self._own_key:
                event = render_member(self._room, key[1], number)
            else:
                event = self._sight.render_state(key, number)
            if view.state.allows(key[0], event.sender):
                self._news.state.append(event.json)

    def _add_members(self, user_ids: Iterable[str]) -> None:
        for user_id in lazy_members(self._view, user_ids, self._sent):
            self._sent.add(key := (names.MEMBER, user_id))
            number = self._room.state_number(key, self._state)
            if number and number not in self._crowd:
                member = render_member(self._room, user_id, number)
                self._news.members[member.event_id] = member.json
