"""A room on its shard: everything that operations can ask of one, or do to one.

    room = require_room(shard, room_id)
    with room.writing():
        outcome = room.receive(event)

Reads need no lock, but any of them may suspend, so take `room.current` once and read at that
version. Writes need `writing()`. A write may pause before it stores its event, but never after:
what the caller writes next is committed together with the event.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager

from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event, StateLookup
from cairn.protocol.names import MEMBER, StateKey
from cairn.protocol.power import PowerLevels
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.compaction import pins
from cairn.rooms.model import (
    START,
    ChainLink,
    Checkpoint,
    Compacted,
    Cursor,
    Entry,
    Found,
    Lookup,
    Missing,
    Page,
    Received,
    StateVersion,
    Unknown,
)
from cairn.rooms.resolution.chains import Chains
from cairn.rooms.resolution.lag import Lags
from cairn.rooms.resolution.pool import Resolvers
from cairn.rooms.store import checkpoints
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.ground import GROUND_KEYS, Ground
from cairn.rooms.store.head import Head, Tip, head_saver
from cairn.rooms.store.history import StateHistory
from cairn.rooms.store.roster import Roster
from cairn.rooms.store.timeline import Timeline
from cairn.rooms.write import importing, ingest, local_events
from cairn.rooms.write.settling import Writing

_NO_STATES: Mapping[str, StateVersion] = {}


class Room:
    """Get one from `cairn.rooms.registry`. A `state` of None means the current state."""

    def __init__(self, shard: Shard, prefix: bytes, head: Head) -> None:
        self.shard = shard
        self.room_id = head.room_id
        self.version = ROOM_VERSIONS[head.version]
        self.prefix = prefix
        """Four bytes that stand for the room in this shard's keys."""
        self.head = head
        self.save_head = head_saver(shard, prefix, head)
        self.forked_s = 0
        """How long the extremities have been seen to disagree about the state."""
        self.lagging: tuple[list[Tip], StateVersion] | None = None
        """As of when `tips_only_lag` last became true. Whatever edits a tip's state clears it."""
        self.events = EventStore(shard, prefix, head)
        self.graph = AuthGraph(shard, prefix)
        self.history = StateHistory(shard, prefix, head, self.graph)
        self.ground = Ground(self.events, self.history)
        self.order = Timeline(shard, prefix, head, self.events)
        self.roster = Roster(shard, prefix, head)
        self.chains = Chains(shard, self.graph, self.history)
        self.lags = Lags(shard, self.version, self.graph, self.history)
        self.resolvers = Resolvers(shard, prefix, self.events, self.graph, self.history)

    # The room as it is now.

    @property
    def current(self) -> StateVersion:
        return self.head.current

    @property
    def position(self) -> int:
        """The shard position of the last change to the timeline's end or to the current state."""
        return self.head.position

    @property
    def last_number(self) -> int:
        return self.head.last

    @property
    def extremities(self) -> list[str]:
        return [tip.event_id for tip in self.head.tips]

    @property
    def is_settled(self) -> bool:
        """False only for observers and lock holders, in the middle of a large change of state."""
        return self.head.target is None

    @property
    def tips_only_lag(self) -> bool:
        """Known of the extremities: each state only lags, and together they have every step."""
        known = self.lagging
        return known is not None and known[0] is self.head.tips and known[1] == self.head.current

    @property
    def checkpoint(self) -> Checkpoint | None:
        """The latest."""
        return checkpoints.latest(self)

    # Writing.

    def writing(self) -> AbstractContextManager[None]:
        """The writers' lock. It is re-entrant, and both taking and leaving it may pause."""
        return Writing(self)

    def receive(
        self, event: Event, parent_states: Mapping[str, StateVersion] = _NO_STATES
    ) -> Received | Missing:
        """Judge and store a verified event, or one from `build` that a peer has countersigned.

        To cross a gap, give the state *after* each missing parent (see `state_from_ids`). An event
        that turns out to be a missing parent goes into its gap. An outlier gets its place.
        """
        return ingest.receive(self, event, parent_states)

    def receive_in_turn(
        self, event: Event, parent_states: Mapping[str, StateVersion] = _NO_STATES
    ) -> Received | Missing:
        """Like `receive`, but other writers may have the room while a long fork is resolved."""
        return self.resolvers.letting_others_write(
            lambda: ingest.receive(self, event, parent_states)
        )

    def backfill(
        self, events: Sequence[Event], parent_states: Mapping[str, StateVersion] = _NO_STATES
    ) -> dict[str, Received | Missing]:
        """Put ancestors, in any order, into their gaps. The current state does not change.

        Events that lead to no gap, or only to one behind the cut, are left out of the result.
        `missing_for(events)` says beforehand what to fetch. Pauses between events.
        """
        return ingest.backfill(self, events, parent_states)

    def missing_for(self, events: Sequence[Event]) -> Missing:
        """The parents and auth events that these events need, and that are not among them."""
        return ingest.missing_for(self, events)

    def add_outliers(self, events: Sequence[Event]) -> dict[str, Received | Missing]:
        """Store events, in any order, judged by their auth events alone. Pauses between events."""
        return ingest.add_outliers(self, events)

    def state_from_ids(self, event_ids: Iterable[str]) -> StateVersion:
        """Name a state that a peer gave us. Store its events first: an unknown one is a 400.

        Rejected events are left out. Of two with one key, the later in `event_ids` counts.
        """
        return importing.state_from_ids(self, event_ids)

    def begin_import(self, join_id: str) -> None:
        """Start on a `send_join` answer, for a first join or a later one. It replaces any other."""
        importing.begin(self, join_id)

    def import_state(self, join_id: str, event_ids: Iterable[str]) -> None:
        """Add to the state before the join, after `add_outliers`. Call it any number of times."""
        importing.add_state(self, join_id, event_ids)

    def finish_import(self, join: Event) -> Entry:
        """Make the imported state current and the join the only extremity. Harmless to repeat.

        Raises a 403 if that state does not allow the join. If one of our users is in the room by
        now, the join is taken like any event across a gap.
        """
        return importing.finish(self, join)

    def build(
        self,
        sender: str,
        type: str,
        content: JsonObject,
        state_key: str | None = None,
        origin_server_ts: int | None = None,
    ) -> Event:
        """An authorised event on our extremities, not stored; or a 403. Needs `writing()`.

        Its `pdu()` is the template for `make_join`, `make_leave` and `make_knock`.
        """
        return local_events.build(self, sender, type, content, state_key, origin_server_ts)

    def send(
        self,
        sender: str,
        type: str,
        content: JsonObject,
        state_key: str | None = None,
        origin_server_ts: int | None = None,
    ) -> Entry:
        """Make, check and store an event of ours, unsigned. A refusal (400, 403) stores nothing."""
        return local_events.send(self, sender, type, content, state_key, origin_server_ts)

    def pin(self, event_ids: Iterable[str], for_s: int) -> None:
        """Keep these bodies, and what a peer needs to accept them, through cuts for a while."""
        pins.add(self, event_ids, for_s)

    # Events.

    def lookup(self, event_id: str) -> Lookup:
        record = self.events.find(event_id)
        if record is None:
            expired = self.head.horizon > 0
            return Unknown(expired, self.checkpoint if expired else None)
        if (entry := self.events.entry(record.number)) is not None:
            return Found(entry)
        checkpoint = checkpoints.covering(self, record.number)
        return Compacted(event_id, checkpoint, record.verdict, *record.states)

    def unknown_among(self, event_ids: Iterable[str]) -> list[str]:
        """The IDs that have no anchor. Reads no bodies. Pauses."""
        return self.events.unknown_among(event_ids)

    def entry(self, number: int) -> Entry | None:
        """None if it is compacted."""
        return self.events.entry(number)

    def event(self, number: int) -> Event:
        """An event that some state or auth chain names. One that has lapsed comes redacted."""
        return self.events.event(number)

    def event_id(self, number: int) -> str:
        """Like `event(number).event_id`, with no parsing. Fastest by rising number."""
        return self.events.event_id(number)

    def event_json(self, number: int) -> bytes:
        """Like `event(number).json`, with no parsing. Fastest in rising order of number."""
        return self.events.json(number)

    # The timeline.

    def timeline(
        self,
        start: Cursor,
        limit: int,
        *,
        backwards: bool,
        stop: Cursor | None = None,
        soft_failed: bool = False,
    ) -> Page:
        """Accepted events from the boundary `start` (or `START`, `END`) towards `stop`."""
        page, is_cut = self.order.page(start, limit, backwards, stop, soft_failed)
        page.cut = self.checkpoint if is_cut else None
        return page

    @property
    def end(self) -> Cursor:
        """The boundary between everything so far and whatever arrives next."""
        return self.order.boundary_after(self.head.last)

    @property
    def cut(self) -> Cursor:
        """Entries with a lesser cursor are out of the timeline, even if their bodies are held."""
        return self.order.cut

    def cursor_at(self, position: int) -> Cursor:
        """The boundary between entries up to this shard position and later ones."""
        return self.order.boundary_after(self.events.last_at_position(position))

    def cursor_since(self, position: int) -> Cursor:
        """Like `cursor_at`, for the older end of a stretch: never later than the true boundary."""
        number = self.events.last_at_position(position)
        has_expired = 0 < number <= self.head.horizon and position < self.position
        return START if has_expired else self.order.boundary_after(number)

    def cursor_at_time(self, received_ms: int) -> Cursor:
        """The boundary between entries that had arrived by this second and later ones."""
        return self.order.boundary_after(self.events.last_at_time(received_ms // 1000))

    def state_at(self, position: int) -> StateVersion | None:
        """What was current at a shard position. None if that is older than the anchor horizon."""
        return self.events.current_at(self.events.last_at_position(position))

    # State.

    def state_number(self, key: StateKey, state: StateVersion | None = None) -> int:
        """The number of the event under a key, or 0."""
        return self.history.newest(key).number if state is None else self.lags.get(state, key)

    def state_event(self, key: StateKey, state: StateVersion | None = None) -> Event | None:
        if state is None and key in GROUND_KEYS:
            return self.ground[key].event
        number = self.state_number(key, state)
        return self.events.event_of_type(key[0], number) if number else None

    def state_lookup(self, state: StateVersion | None = None) -> StateLookup:
        version = self._or_current(state)
        return lambda key: self.state_event(key, version)

    def power_levels(self, state: StateVersion | None = None) -> PowerLevels:
        return PowerLevels.of(self.version, self.state_lookup(state))

    def state_items(
        self,
        state: StateVersion | None = None,
        *,
        type: str | None = None,
        without_members: bool = False,
        after: StateKey | None = None,
    ) -> Iterator[tuple[StateKey, int]]:
        """Keys and event numbers in key order, read lazily. The caller pauses in long loops."""
        return self.history.items(self._or_current(state), type, without_members, after)

    def state_difference(
        self, old: StateVersion, new: StateVersion
    ) -> dict[StateKey, tuple[int, int]]:
        """Each key that differs, with its old and new event numbers (0 for none). Pauses."""
        return self.history.difference(old, new)

    def auth_chain(self, events: Collection[Event]) -> list[int]:
        """Everything that a few events cite, directly or not, oldest first. Pauses."""
        cited = {event_id for event in events for event_id in event.auth_events}
        return self.graph.closure(map(self.events.require, cited))

    def state_and_chain(self, state: StateVersion, after: int, limit: int) -> list[ChainLink]:
        """A page of a whole state and its auth chain, by rising number. Empty only at the end.

        Every event comes after those it cites. Memory does not grow with the room. It pauses, and
        must not be called inside `writing()`.
        """
        return self.chains.page(state, after, limit, self.writing)

    # Members.

    def membership(self, user_id: str, state: StateVersion | None = None) -> str | None:
        key = (MEMBER, user_id)
        if state is None:
            return self.history.newest(key).membership
        return self.history.membership(key, self.lags.get(state, key))

    def members(
        self, membership: str, server: str | None = None, after: str | None = None
    ) -> Iterator[tuple[str, int]]:
        """Current members with their event numbers, by server and then user ID, read lazily.

        Those who left are not indexed: find them with `state_items`.
        """
        return self.roster.members(membership, server, after)

    def member_count(self, membership: str) -> int:
        return self.head.member_counts.get(membership, 0)

    @property
    def joined_servers(self) -> Mapping[str, int]:
        """How many members each server has joined, ours too. A live view: copy it to pause."""
        return self.roster.servers

    @property
    def servers_version(self) -> int:
        """Rises whenever a server enters or leaves `joined_servers`."""
        return self.head.servers_version

    @property
    def is_joined(self) -> bool:
        """Whether one of our users is in the room."""
        return self.shard.server_name in self.roster.servers

    def _or_current(self, state: StateVersion | None) -> StateVersion:
        return self.head.current if state is None else state
