"""What one other server may see of a room."""

import heapq
from bisect import bisect_right
from collections.abc import Iterator
from itertools import islice

from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import (
    AUTH_TYPES,
    HISTORY_VISIBILITY,
    HISTORY_VISIBILITY_KEY,
    MEMBER,
    THIRD_PARTY_INVITE,
)
from cairn.protocol.visibility import server_may_see
from cairn.rooms.answers import compacted_answer
from cairn.rooms.erased import erasure_over, is_needed_whole
from cairn.rooms.model import (
    REJECTED,
    Checkpoint,
    Compacted,
    Entry,
    Found,
    Lookup,
    StateVersion,
)
from cairn.rooms.outbox.undelivered import copy_for
from cairn.rooms.past.past_states import PastState
from cairn.rooms.room import Room
from cairn.rooms.servers import readable_up_to
from cairn.rooms.store import checkpoints
from cairn.rooms.unverified.precautions import visibility_in
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

MAX_MEMBERS_SEARCHED = 2000

_past_users: Cache[tuple[int, str], tuple[StateVersion, list[str]]] = Cache(
    MemoryClass("past users of servers", 4 * MIB)
)
"""By room and server: a version of the trunk, and all that had a membership by then."""


class Viewer:
    """What one server may see of a room, for the length of a request."""

    def __init__(self, room: Room, server: str) -> None:
        self._room = room
        self._server = server
        self._verdicts: dict[PastState, bool] = {}
        self._may_search = MAX_MEMBERS_SEARCHED
        """Members of single states, in all. A request can concern hundreds of states."""
        self._openings: list[int] | None = None

    def show(self, entry: Entry) -> Event:
        """A server keeps the copy that it gets, so the room's current settings stay whole."""
        is_setting = entry.event.state_key is not None and entry.event.type != MEMBER
        if is_setting and self._room.state_number(entry.event.key) == entry.number:
            return entry.event
        is_seen = self._sees_outlier(entry) if entry.state_before is None else self.may_see(entry)
        is_seen = (is_seen or self._sees_in_a_state(entry)) and not self.is_erased(entry)
        return entry.event if is_seen else redact_event(entry.event, self._room.version)

    def show_state(self, entry: Entry) -> Event:
        """In a state, so does all that it will need or judge by, but for a revoked invite."""
        is_needed = entry.event.type != THIRD_PARTY_INVITE and is_needed_whole(self._room, entry)
        return entry.event if is_needed else self.show(entry)

    def show_cited(self, entry: Entry) -> Event:
        """In an auth chain, only other servers' earlier member events can be done without."""
        event = entry.event
        is_needed = event.type != MEMBER or self._is_party_to(event)
        return event if is_needed else self.show_state(entry)

    def is_erased(self, entry: Entry) -> bool:
        """An erased member's event stays whole for the servers that it was sent to."""
        return erasure_over(self._room, entry) is not None and not self.was_in_room_at(entry)

    def was_in_room_at(self, entry: Entry) -> bool:
        room = self._room
        if entry.state_before is None:
            return False
        state = PastState.at_event(room, entry.state_before, entry.number)
        return any(state.membership(room, user) == "join" for user in self._users(state.version))

    def or_copy(self, event_id: str, found: Lookup) -> Lookup:
        """What is compacted may have been kept for the server while it was away."""
        is_held = isinstance(found, Found) and found.entry.state_before is not None
        copy = None if is_held else copy_for(self._room, self._server, event_id)
        return Found(copy) if copy else found

    def notice(self, event_id: str, lookup: Lookup) -> JsonObject | None:
        """The compacted answer. It names the event only to a server that could have seen it."""
        room_id = self._room.room_id
        if isinstance(lookup, Found):
            return None
        lookup = checkpoints.absent_for_reader(self._room, lookup, self._last_readable())
        if isinstance(lookup, Compacted) and not self.may_see(lookup):
            return compacted_answer(room_id, None, lookup.checkpoint)
        return compacted_answer(room_id, event_id, lookup)

    def cut_notice(self, last: Checkpoint) -> JsonObject | None:
        told = checkpoints.for_reader(self._room, last, self._last_readable())
        return compacted_answer(self._room.room_id, None, told)

    def may_see(self, event: Entry | Compacted) -> bool:
        before, after = event.state_before, event.state_after
        if before is None or after is None:
            return self._is_history_shared()
        states = (PastState.at_event(self._room, each, event.number) for each in (before, after))
        return any(map(self._sees, states))

    def _last_readable(self) -> int:
        return int(min(readable_up_to(self._room, self._server), self._room.last_number))

    def _sees_outlier(self, entry: Entry) -> bool:
        """With no state known around it, it is whole only for what a server needs it for.

        Anyone can have us fetch and store any event, by citing it as an auth event.
        """
        event = entry.event
        if server_of(event.sender) == self._server:
            return True
        if event.state_key is None or entry.verdict is REJECTED:
            return False
        if event.type == MEMBER:
            is_needed = self._is_party_to(event) or is_needed_whole(self._room, entry)
            return is_needed or self._is_history_shared()
        return (
            event.type in AUTH_TYPES
            or event.type == HISTORY_VISIBILITY
            or self._room.state_number(event.key) == entry.number
            or self._is_history_shared()
        )

    def _sees_in_a_state(self, entry: Entry) -> bool:
        """Whether a member event is in the state at some event that the server may see.

        It is enough to look where that can begin, and where the event was replaced.
        """
        if entry.event.type != MEMBER or entry.event.state_key is None:
            return False
        room, number, key = self._room, entry.number, entry.event.key
        openings = self._possible_openings()
        replacements = sorted(each for each in room.history.values_of(key) if each > number)
        for later in heapq.merge(openings[bisect_right(openings, number) :], replacements[:1]):
            record = room.events.kept_record(later)
            for state in filter(None, record.states):
                if (held := room.history.get(state, key)) > number:
                    return False
                if held == number and self._sees(PastState.at_event(room, state, later)):
                    return True
            room.shard.pause()
        return False

    def _possible_openings(self) -> list[int]:
        """By rising number: the events at which the room may have become visible to the server."""
        if self._openings is None:
            room, numbers = self._room, set[int]()
            users = self._all_users(room.current)
            for key in HISTORY_VISIBILITY_KEY, *((MEMBER, user) for user in users):
                numbers.update(room.history.values_of(key))
                room.shard.pause()
            self._openings = sorted(numbers - {0})
        return self._openings

    def _is_party_to(self, member_event: Event) -> bool:
        return self._server in map(server_of, (member_event.sender, member_event.state_key or ""))

    def _is_history_shared(self) -> bool:
        return server_may_see(visibility_in(self._room, None), ())

    def _sees(self, state: PastState) -> bool:
        if state not in self._verdicts:
            visibility = visibility_in(self._room, state)
            memberships = (
                state.membership(self._room, user) for user in self._users(state.version)
            )
            self._verdicts[state] = server_may_see(visibility, memberships)
        return self._verdicts[state]

    def _users(self, state: StateVersion) -> Iterator[str]:
        """The server's users, the likeliest first. Some come twice."""
        joined = islice(self._room.members("join", self._server), MAX_MEMBERS_SEARCHED)
        yield from (user_id for user_id, _ in joined)
        members = list(islice(self._room.state_items(state, type=MEMBER), self._may_search))
        self._may_search -= len(members)
        yield from (user_id for (_, user_id), _ in members if server_of(user_id) == self._server)
        if not self._may_search:
            yield from self._all_users(state)

    def _all_users(self, state: StateVersion) -> list[str]:
        """Those who left have no index, so one search of a large room serves all earlier states."""
        room, history = self._room, self._room.history
        searched, users = _past_users.get(key := (history.owner, self._server), (-1, []))
        if searched < history.ancestry(state)[0]:
            searched, users = room.current, []
            with room.shard.in_background():
                for (_, user_id), _ in room.state_items(searched, type=MEMBER):
                    if server_of(user_id) == self._server:
                        users.append(user_id)
                    room.shard.pause()
            _past_users.put(key, (searched, users), 200 + sum(60 + len(user) for user in users))
        return users
