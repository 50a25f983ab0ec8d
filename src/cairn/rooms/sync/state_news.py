"""The state that goes beside a timeline: what the reader lacks, as far as one reply can hold it.

Whatever a bound here leaves out is noted in `News.unlisted`, and the next replies bring it.
"""

import heapq
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain
from operator import itemgetter

from msgspec.structs import replace

from cairn.cluster.shard.level import level_of
from cairn.protocol.client_format import state_fields
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.ephemeral.companions import PRESENT
from cairn.rooms.history.listing import listed_events
from cairn.rooms.model import EMPTY_STATE, Entry, StateVersion
from cairn.rooms.past.past_states import PastState
from cairn.rooms.store.event_store import FEW_EVENTS
from cairn.rooms.sync import unlisted
from cairn.rooms.sync.stand_ins import CLEARABLE_KEYS, stand_in
from cairn.rooms.sync.unlisted import Held
from cairn.rooms.views.cards import ENCRYPTION_KEY
from cairn.rooms.views.news import ANY, News, Unlisted, View
from cairn.rooms.views.rendering import render_member
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.summary import SUMMARY_TYPES
from cairn.rooms.views.sync_rules import lazy_members, state_beside

MAX_LAZY_MEMBER_CHANGES = 5000
"""Past this, a lazy reader is first told only of the members who have gone."""
MAX_FOLLOWED_CHANGES = 250_000
"""The changes are listed in memory. Past this the members are, unless they too are more."""
MOST_PASSED_OVER = 4
MAX_EAGER_MEMBERS = 50_000
"""A larger room's first reply has only the members that a lazy reader would get."""
MAX_STATE_BYTES = 32 << 20
FROM_LEVEL, MAX_STATE_BYTES_BEFORE = 8, 100 << 20
"""A front of 0.7.0 asks for no more, so beside it a reply is as full as a message can be."""
MEMBERS_AT_ONCE = 256


class StateNews:
    def __init__(self, sight: Sight, view: View, news: News, state: StateVersion) -> None:
        """`state` is the one with which the reader must end."""
        room = self._room = sight.room
        self._sight, self._news, self._state = sight, news, state
        view = self._view = view.of(sight.viewer.user_id)
        self._members = sum(room.head.member_counts.values())
        self._is_lazy = view.state.lazy_load_members or self._members > MAX_EAGER_MEMBERS
        self._defers_members = self._is_lazy and not view.state.lazy_load_members
        self._own_key = (MEMBER, sight.viewer.user_id)
        self._farewell = 0
        self._shows_state = True
        self._sent: set[StateKey] = set()
        self._crowd: set[int] = set()
        """Changes that are many, and so are read together and known only by their numbers."""
        self._skips_members = False
        self._bytes = 0
        self._is_sequel = news.unlisted is not None

    def end_on(self, farewell: int, was_in: bool) -> None:
        """For one who has left. `farewell` is the number of the event that ended it."""
        self._farewell, self._shows_state = farewell, was_in

    def add_changes(
        self, entries: list[Entry], since: int | None, *, full: bool, other: Held | None
    ) -> bool:
        """Returns whether the room's summary may have changed.

        `other`: the device may have some state of the room, but not that at `since`.
        """
        old = None if full or since is None else self._room.state_at(since)
        in_timeline = {e.event.key: e for e in reversed(entries) if e.event.state_key is not None}
        if old == self._state and not (in_timeline or self._farewell):
            return False
        needed, changes = {self._own_key, *in_timeline}, {}
        if self._shows_state and old != self._state:
            changes = self._changes(old, since, other, needed)
        if self._skips_members and not self._farewell:
            changes |= self._removals(with_members=False)
        if self._farewell:
            for key, (wrong, number) in self._amendments().items():
                self._crowd.discard(wrong)
                changes[key] = number
            changes[self._own_key] = self._farewell
        changes_summary = old is None or bool(self._crowd) or self._skips_members
        changes_summary = changes_summary or any(kind in SUMMARY_TYPES for kind, _ in changes)
        changes = state_beside(self._view, changes, in_timeline, partial(self._unknown_before, old))
        if (changes or self._crowd) and not self._add_all(changes):
            is_first = since is None and other is None
            with_members = not (is_first and self._view.state.lazy_load_members)
            self._owe(Unlisted(old or EMPTY_STATE, self._state, with_members))
        self._sent.update(changes, in_timeline)
        return changes_summary

    def add_page(self) -> None:
        """Go on with what is unlisted. Pauses."""
        news = self._news
        if not (owed := news.unlisted) or not self._shows_state:
            return
        if self._skips_members and not self._is_sequel:
            return  # One who is far behind gets the newest messages without waiting for members.
        if not self._sight.is_joined:
            self._sent.update(self._amendments(), [self._own_key])
        changes = unlisted.walk(self._room, self._state, owed)
        members: list[int] = []
        news.unlisted = owed.without_state()
        for count, (rest, key, number) in enumerate(changes):
            if count == unlisted.PAGE_CHANGES or self._bytes > unlisted.PAGE_BYTES:
                news.unlisted = rest
                break
            if key is None or key in self._sent or number in self._crowd:
                continue
            self._sent.add(key)
            if number and key[0] == MEMBER and key != self._own_key:
                members.append(number)
            else:
                self._add(key, number)
            if len(members) == MEMBERS_AT_ONCE:
                self._add_listed(members)
                members = []
        self._add_listed(members)

    def add_members(self, user_ids: Iterable[str]) -> None:
        view = self._view
        if self._defers_members and self._wants_all_members():
            view = replace(view, state=replace(view.state, lazy_load_members=True))
        for user_id in lazy_members(view, user_ids, self._sent) if self._shows_state else ():
            self._sent.add(key := (MEMBER, user_id))
            number = self._room.state_number(key, self._state)
            if number and number not in self._crowd:
                member = render_member(self._room, user_id, number)
                self._news.members[member.event_id] = member.json

    def _owe(self, more: Unlisted) -> None:
        self._news.unlisted = more.plus(self._news.unlisted)

    def _owe_members(self, after: StateVersion) -> None:
        if after < self._state and self._wants_all_members():
            self._owe(Unlisted(after, self._state, with_members=True))

    def _changes(
        self, old: StateVersion | None, since: int | None, other: Held | None, needed: set[StateKey]
    ) -> dict[StateKey, int]:
        """What the reader lacks of the state at the end, apart from the crowd. 0 is a removal."""
        if old is not None:
            changes = self._difference(old, needed)
        elif self._farewell or (since is None and other is None):
            changes = self._whole_state(needed, self._is_lazy)
        else:
            changes = self._whole_state_again(needed, since, other)
        if old is None and self._defers_members:
            self._owe_members(EMPTY_STATE)
        if other is not None:
            self._make_up_for(other, changes)
        for key in needed if self._crowd else ():
            if (number := self._room.state_number(key, self._state)) in self._crowd:
                self._crowd.remove(number)
                changes[key] = number
        return changes

    def _make_up_for(self, other: Held, changes: dict[StateKey, int]) -> None:
        if self._farewell:
            # A token with no place is sent every room that its user has ever left.
            self._owe_members(EMPTY_STATE if other.may_be_lost else other.version or self._state)
        elif other.may_be_lost:
            unset = (key for key in CLEARABLE_KEYS if not self._room.state_number(key, self._state))
            changes |= dict.fromkeys(unset, 0)

    def _whole_state_again(
        self, needed: set[StateKey], since: int | None, other: Held | None
    ) -> dict[StateKey, int]:
        """A client merges it into what it has, and a lazy one never asks for the members again."""
        room, view = self._room, self._view
        is_encrypted = bool(room.state_number(ENCRYPTION_KEY))
        most = MAX_EAGER_MEMBERS if is_encrypted else MAX_LAZY_MEMBER_CHANGES
        is_lazy = self._is_lazy and not (view.keys is None and self._members <= most)
        if other is None:
            exact = room.state_at(since or 0)
            other = Held(unlisted.version_by(room, since or 0))
        else:
            exact = other.version if other.is_exact and is_lazy else None
        if exact is not None:
            changes = self._difference(exact, needed) | self._whole_state(needed, self._is_lazy)
            self._crowd.difference_update(changes.values())
            return changes
        if tells_members := is_lazy and view.keys is None and self._wants_all_members():
            self._owe_members(other.version)
            if self._state - other.version > unlisted.PAGE_CHANGES:
                numbers = self._member_numbers(self._state)
                self._crowd.update(heapq.nlargest(MAX_LAZY_MEMBER_CHANGES, numbers))
        removals = self._removals(with_members=tells_members or not is_lazy)
        return self._whole_state(needed, is_lazy) | removals

    def _member_numbers(self, state: StateVersion) -> Iterator[int]:
        for _, number in self._room.state_items(state, type=MEMBER):
            yield number
            self._room.shard.pause()

    def _difference(self, old: StateVersion, needed: set[StateKey]) -> dict[StateKey, int]:
        room, new = self._room, self._state
        if self._is_lazy and room.history.distance(old, new) > MAX_FOLLOWED_CHANGES:
            held = [*self._member_numbers(old)] if self._members <= MAX_FOLLOWED_CHANGES else []
            return self._departures(held) | self._difference_of_few(old, needed)
        gone, entered = room.history.turnover(old, new)
        changes = self._departures(gone)
        if self._is_lazy and len(entered) > MAX_LAZY_MEMBER_CHANGES:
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
        """With no members but those needed. The others follow."""
        room, changes, self._skips_members = self._room, {}, True
        self._owe_members(old)
        own = ((key, room.state_number(key, self._state)) for key in needed | self._named_keys())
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

    def _named_keys(self) -> set[StateKey]:
        """With the member event of a user whose state of any type is wanted."""
        if not (keys := self._view.keys):
            return set()
        named = {key for key in keys if ANY not in key}
        return named | {(MEMBER, user) for kind, user in keys if kind == ANY and user[:1] == "@"}

    def _whole_state(self, needed: set[StateKey], is_lazy: bool) -> dict[StateKey, int]:
        room, view = self._room, self._view
        wild_types = {ANY} if view.keys is None else {key[0] for key in view.keys if ANY in key}
        is_lazy = is_lazy or not view.state.allows_type(MEMBER)
        is_crowded = self._members > FEW_EVENTS and self._wants_all_members()
        # To pass over a few members costs less than a second scan.
        skips = is_lazy and self._members > MOST_PASSED_OVER
        state: dict[StateKey, int] = {}
        for kind in [ANY] if ANY in wild_types else wild_types:
            if kind == MEMBER and is_lazy:
                continue
            only = None if kind == ANY else kind
            for key, number in room.state_items(self._state, type=only, without_members=skips):
                if key[0] != MEMBER or not (is_lazy or is_crowded):
                    state[key] = number
                elif not is_lazy:
                    self._crowd.add(number)
                room.shard.pause()
        for key in (needed | self._named_keys()) - state.keys():
            if (number := room.state_number(key, self._state)) and number not in self._crowd:
                state[key] = number
        return state

    def _wants_all_members(self) -> bool:
        return self._view.wants_key(MEMBER, ANY) and self._view.state.allows_type(MEMBER)

    def _unknown_before(self, old: StateVersion | None, key: StateKey, first: Entry) -> int:
        is_later = self._farewell and first.position > self._sight.standing.left_position
        if not self._shows_state or is_later:
            return 0
        room = self._room
        version = room.current if first.state_before is None else first.state_before
        before = PastState.at_event(room, version, first.number).number(room, key)
        return 0 if old is not None and before == room.state_number(key, old) else before

    def _amendments(self) -> dict[StateKey, tuple[int, int]]:
        """A member is sent a late-verified event as a change, but one who has left gets none."""
        return self._sight.left_state().amendments(self._room) if self._shows_state else {}

    def _add_all(self, changes: dict[StateKey, int]) -> bool:
        """Returns whether they and the crowd fit. Padding hides no setting, nor the reader."""
        shard, ordered = self._room.shard, sorted(changes.items(), key=itemgetter(1))  # As stored.
        if len(ordered) > FEW_EVENTS:
            ordered.sort(key=lambda change: not self._comes_first(change[0]))
        for key, number in ordered:
            if self._is_full():
                return False
            self._add(key, number)
            shard.pause()
        for batch in self._listed(self._crowd):
            if self._is_full():
                return False
            self._append(batch)
        return True

    def _is_full(self) -> bool:
        if self._bytes <= MAX_STATE_BYTES:
            return False
        return self._bytes > MAX_STATE_BYTES_BEFORE or level_of(self._room.shard) >= FROM_LEVEL

    def _comes_first(self, key: StateKey) -> bool:
        return key == self._own_key or (not key[1] and key[0].startswith("m.room."))

    def _listed(self, numbers: Iterable[int]) -> Iterator[list[bytes]]:
        takes_all = self._view.keys is None and self._view.state.allows_all
        for batch in listed_events(self._room, sorted(numbers), with_room_id=False):
            yield batch if takes_all else list(filter(self._is_wanted_state, batch))

    def _add_listed(self, numbers: list[int]) -> None:
        for batch in self._listed(numbers):
            self._append(batch)

    def _append(self, events: list[bytes]) -> None:
        self._news.state += events
        self._bytes += sum(map(len, events))

    def _is_wanted_state(self, json: bytes) -> bool:
        fields = state_fields(json)
        return self._view.wants_state(fields.type, fields.state_key, fields.sender)

    def _add(self, key: StateKey, number: int) -> None:
        view = self._view
        if view.wants_key(*key) and view.state.allows_type(key[0]):
            if not number:
                event = stand_in(self._room, key)
            elif key[0] == MEMBER and self._is_lazy and key != self._own_key:
                event = render_member(self._room, key[1], number)
            else:
                event = self._sight.render_state(key, number)
            if view.state.allows(key[0], event.sender):
                self._append([event.json])
