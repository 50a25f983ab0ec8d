"""A room's stored parts, and what can be read from them. `Room` adds the ways to change it."""

from collections.abc import Collection, Iterable, Iterator, Mapping

from cairn.cluster.shard.shard import Shard
from cairn.protocol.events import Event, StateLookup
from cairn.protocol.names import CREATE_KEY, MEMBER, StateKey
from cairn.protocol.power import LenientLevels, PowerLevels, privileged_creators
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.model import (
    START,
    Checkpoint,
    Compacted,
    Cursor,
    Entry,
    Found,
    Lookup,
    Page,
    StateVersion,
    Unknown,
)
from cairn.rooms.resolution.lag import Lags
from cairn.rooms.resolution.pool import Resolvers
from cairn.rooms.store import checkpoints
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.ground import GROUND_KEYS, Ground
from cairn.rooms.store.head import Head, Tip, head_saver
from cairn.rooms.store.history import StateHistory
from cairn.rooms.store.record import KEPT, Record
from cairn.rooms.store.roster import Roster
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.store.timeline import Timeline


class StoredRoom:
    """A `state` of None means the current state."""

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
        self.page_after: int | None = None
        """While a page of history is being stored, the last event number from before it."""
        self.uncitable: set[int] = set()
        """Overtaken extremities that were found to change the state if they are cited."""
        self.lagging: tuple[list[Tip], StateVersion] | None = None
        """As of when `tips_only_lag` last became true. Whatever edits a tip's state clears it."""
        self.events = EventStore(shard, prefix, head)
        self.graph = AuthGraph(shard, prefix)
        self.history = StateHistory(shard, prefix, head, self.graph)
        self.ground = Ground(self.events, self.history)
        self.order = Timeline(shard, prefix, head, self.events)
        self.roster = Roster(shard, prefix, head)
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
        """False only for indexers and lock holders, in the middle of a large change of state."""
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

    # Events.

    def lookup(self, event_id: str) -> Lookup:
        record = self.events.find(event_id)
        if record is None:
            return self.unknown()
        if (entry := self.events.entry(record.number)) is not None:
            return Found(entry)
        return self.compacted(event_id, record)

    def compacted(self, event_id: str, record: Record) -> Compacted:
        checkpoint = checkpoints.covering(self, self._first_slot(record))
        return Compacted(event_id, checkpoint, record.verdict, *record.states, record.number)

    def unknown(self) -> Unknown:
        expired = self.head.horizon > 0
        return Unknown(expired, self.checkpoint if expired else None)

    def sender_of(self, event_id: str) -> str | None:
        """Known for as long as the event has an anchor, even if its body has gone."""
        if (record := self.events.find(event_id)) is None:
            return None
        if record.flags & KEPT:
            return self.event(record.number).sender
        if record.author:
            return self.graph.node(record.author).key[1]
        entry = self.entry(record.number)
        return entry.event.sender if entry else None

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
        """For readers and local policy. A level that is not a number counts as unset."""
        return LenientLevels.of(self.version, self.state_lookup(state))

    def ranked_users(self) -> list[str]:
        """Those who may have a power level of their own, joined or not."""
        levels, create = self.power_levels(), self.state_event(CREATE_KEY)
        listed = levels.event.content.get("users") if levels.event else None
        named = [*(listed if isinstance(listed, dict) else ())]
        named += [create.sender, *privileged_creators(create, self.version)] if create else []
        return named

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
        """Everything that a few events cite, directly or not, oldest first. Pauses.

        A rejected event may cite a message or another rejected one. No chain has those.
        """
        cited = {event_id for event in events for event_id in event.auth_events}
        records = filter(None, map(self.events.find, cited))
        return self.graph.closure(record.number for record in records if record.flags & KEPT)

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

    def _first_slot(self, record: Record) -> int:
        """A message that came back after it had expired has a new number, but an old place."""
        if record.number <= self.head.cut:
            return record.number
        return int.from_bytes(self.order.cursor_of(record.number)[:NUMBER_BYTES])

    def _or_current(self, state: StateVersion | None) -> StateVersion:
        return self.head.current if state is None else state
