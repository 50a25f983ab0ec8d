"""Checking a room's stored bytes against each other. Each check yields what is wrong, in words."""

from array import array
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from math import inf

from cairn.cluster.sealed.table import SealedTable
from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.protocol.auth import check_against_auth_events
from cairn.protocol.events import Event, compute_event_id, load_event
from cairn.protocol.names import MEMBER, StateKey
from cairn.protocol.redaction import redact
from cairn.protocol.versions import EventIds
from cairn.rooms.compaction import folds
from cairn.rooms.compaction.digest import digest_of
from cairn.rooms.compaction.expected_anchors import ExpectedAnchors
from cairn.rooms.compaction.verifying_states import StateCheck
from cairn.rooms.model import END, Cursor, StateVersion
from cairn.rooms.room import Room
from cairn.rooms.store import checkpoints
from cairn.rooms.store.auth_graph import Node
from cairn.rooms.store.event_store import MissingEventError, split_body
from cairn.rooms.store.record import KEPT, KIND, MARK, MESSAGE, PLACED
from cairn.rooms.store.schema import ANCHORS, AUTH_EVENTS, LINKS, MESSAGES, RECORDS
from cairn.rooms.store.skeletons import SKELETONS, skeleton_of
from cairn.rooms.store.timeline import MAX_PAGE
from cairn.rooms.unverified.blank_copies import is_blank
from cairn.rooms.write import links
from cairn.storage.engine import prefix_end

MAX_PROBLEMS = 20
MANY_EVENTS = 2000
PIECE_ROWS = 500_000
"""Of a timeline. A call has an hour, and the room cannot be compacted during one."""
_GROUP = 64


class _SeenNodes:
    """Hashes of what the auth graph's events were seen to be, in 32 bytes each.

    A large room's links and members would otherwise each cost a block from the vault.
    """

    def __init__(self) -> None:
        self._numbers, self._ids, self._keys = array("q"), array("q"), array("q")
        self._memberships, self._since = array("I"), array("I")
        self._places: dict[int, int] = {}
        """Where the numbers of each group begin."""
        self._names: list[str | None] = []
        self.is_whole = False

    def add(self, number: int, event_id: str, node: Node) -> None:
        """In rising order."""
        if node.membership not in self._names:
            self._names.append(node.membership)
        self._places.setdefault(number // _GROUP, len(self._numbers))
        self._numbers.append(number)
        self._since.append(0)
        self._ids.append(hash(event_id))
        self._keys.append(hash(node.key))
        self._memberships.append(self._names.index(node.membership))

    def have_ids(self, numbers: tuple[int, ...], event_ids: tuple[str, ...]) -> bool:
        hashes = {None if (at := self._place_of(n)) is None else self._ids[at] for n in numbers}
        return hashes == set(map(hash, event_ids))

    def membership_under(self, number: int, key: StateKey) -> str | None:
        """None unless the event was seen, has that key, and has a membership."""
        at = self._place_of(number)
        is_known = at is not None and self._keys[at] == hash(key)
        return self._names[self._memberships[at or 0]] if is_known else None

    def replay(self, version: int, old: int, new: int) -> int | None:
        """A change of the trunk. Gives a hash of the row that it left, if that is known."""
        left, entered = self._place_of(old), self._place_of(new)
        if (old and left is None) or (new and entered is None):
            return None
        row = 0 if left is None else hash((self._keys[left], old, self._since[left], version))
        if entered is not None:
            self._since[entered] = version
        return row

    def _place_of(self, number: int) -> int | None:
        first = self._places.get(number // _GROUP, 0)
        at = bisect_left(self._numbers, number, first, min(first + _GROUP, len(self._numbers)))
        return at if at < len(self._numbers) and self._numbers[at] == number else None


class _RisingRows:
    """A room's rows by rising event number, read a block at a time. They may be a moment old."""

    def __init__(self, room: Room, table: SealedTable) -> None:
        self._room, self._table = room, table
        self._rows: Mapping[bytes, bytes | None] = {}
        self._end = b""

    def get(self, key: bytes) -> bytes | None:
        while key >= self._end:
            shard, end = self._room.shard, prefix_end(self._room.prefix)
            self._rows, self._end = self._table.leading(shard, key, end, PAGE_ROWS)
        return self._rows.get(key)


def problems(room: Room, every_digest: bool, deferred: ExpectedAnchors | None) -> Iterator[str]:
    """With `deferred`, the anchors and the rest of a long timeline are noted there for later."""
    expected, seen = deferred or ExpectedAnchors(), _SeenNodes()
    yield from _until_missing(
        _checkpoints(room, every_digest),
        _head(room),
        _auth_graph(room, expected, seen),
        _extremities(room),
        StateCheck(room, expected.states).extremities(),
        _skeletons(room),
        _links(room),
        _members(room, seen),
        _past_state(room, seen, room.current),
        timeline(room, expected, PIECE_ROWS if deferred else inf),
    )
    if not deferred:
        yield from misplaced_anchors(room, expected)


@contextmanager
def reading_ahead(room: Room) -> Iterator[None]:
    """Other processes then unpack a large room's events while this one checks earlier ones."""
    with ExitStack() as stack:
        if room.last_number >= MANY_EVENTS:
            for table in (AUTH_EVENTS, MESSAGES):
                stack.enter_context(table.reading_ahead(room.shard))
        yield


def read_expected_anchors(room: Room, begun: ExpectedAnchors | None) -> ExpectedAnchors:
    """The next piece of a room that this owner of the shard has not just checked."""
    expected = begun or ExpectedAnchors()
    state = iter(()) if begun else _auth_graph(room, expected, _SeenNodes())
    for _ in _until_missing(state, timeline(room, expected, PIECE_ROWS)):
        pass
    return expected


def misplaced_anchors(room: Room, expected: ExpectedAnchors) -> Iterator[str]:
    for number in expected.unconfirmed():
        room.shard.pause()
        try:
            event_id = _stored_event(room, number).event_id
        except MissingEventError:
            continue  # It has been compacted since it was checked.
        anchor = ANCHORS.get(room.shard, room.events.fingerprint(event_id))  # Past the caches.
        if (record := room.events.anchored(anchor)) is None:
            yield f"{room.room_id} lacks {event_id}"
        elif record.number != number:
            yield f"The anchor of {event_id} leads to another event"


def _until_missing(*checks: Iterator[str]) -> Iterator[str]:
    for check in checks:
        try:
            yield from check
        except MissingEventError as error:
            yield str(error)


def _head(room: Room) -> Iterator[str]:
    with room.writing():
        is_behind = bool(room.order.rows(room.end, END, 1, backwards=False))
    if is_behind:
        yield "The timeline has events that the room's head does not count"


def _checkpoints(room: Room, every_digest: bool) -> Iterator[str]:
    last, count = None, 0
    for count, checkpoint in enumerate(checkpoints.chain(room), 1):
        if not checkpoints.follows(checkpoint, last):
            yield f"Checkpoint {checkpoint.number} does not follow the one before"
        last = checkpoint
        claimed = checkpoint.state_digest, checkpoint.state_events
        is_due = every_digest or count == room.head.checkpoints
        if is_due and digest_of(room, checkpoint.state) != claimed:
            yield f"The stored state does not give the digest in checkpoint {checkpoint.number}"
    if count != room.head.checkpoints:
        yield f"The room has {count} of its {room.head.checkpoints} checkpoints"


def _auth_graph(room: Room, expected: ExpectedAnchors, seen: _SeenNodes) -> Iterator[str]:
    """Every state event is stored whole, and so is everything that it cites."""
    bodies, records = _RisingRows(room, AUTH_EVENTS), _RisingRows(room, RECORDS)
    for number, node in room.graph.nodes(0):
        room.shard.pause()
        key = room.events.key(number)
        if (body := bodies.get(key)) and (record := records.get(key)) and record[0] & KEPT:
            event = _parsed(room, *split_body(body))
            expected.expect(number, room.events.fingerprint(event.event_id))
        else:
            event = _checked_event(room, number, expected)
        seen.add(number, event.event_id, node)
        noted = node.key, node.membership, node.origin_server_ts
        if (event.key, event.membership, event.origin_server_ts) != noted:
            yield f"State event {number} is not what the auth graph says"
        elif not (
            seen.have_ids(node.auth, event.auth_events)
            or set(map(room.events.require, event.auth_events)) == set(node.auth)
        ):
            yield f"The auth graph has the wrong links for {event.event_id}"
        elif room.version.event_ids is EventIds.CHOSEN and _was_never_allowed(room, event):
            yield (
                f"{event.event_id} was accepted under a reused ID, though {event.sender} had no "
                "right to send it. Check the room's state, or move its members to a new room"
            )
    seen.is_whole = True


def _was_never_allowed(room: Room, event: Event) -> bool:
    """It cannot be told once a redaction has taken what the rules read."""
    cited = {each: room.event(room.events.require(each)) for each in event.auth_events}
    if check_against_auth_events(event, room.version, cited.__getitem__, lambda _: False) is None:
        return False
    return not any(is_blank(each, room.version) for each in (event, *cited.values()))


def _extremities(room: Room) -> Iterator[str]:
    with room.writing():
        is_folded = folds.is_folded(room)
    if is_folded:
        yield "Its forks' states were merged inexactly. They mend as its members send events"


def _skeletons(room: Room) -> Iterator[str]:
    for key, body in SKELETONS.under(room.shard, room.prefix):
        room.shard.pause()
        record = room.events.record(int.from_bytes(key[-8:]))
        if record and record.flags & KIND == MESSAGE:  # Else it has expired, or become state.
            event = _parsed(room, *split_body(body))
            if links.renumbered(room, room.events.find(event.event_id)) != record:
                yield f"The skeleton of event {record.number} is that of another"
            elif event.content != skeleton_of(event, room.version).content:
                yield f"The skeleton of {event.event_id} has kept its text"


def _links(room: Room) -> Iterator[str]:
    for key, row in LINKS.under(room.shard, room.prefix):
        room.shard.pause()
        record = room.events.record(int.from_bytes(key[-8:]))
        if record and record.flags & PLACED and not links.are_sound(room, record, row):
            yield f"Event {record.number} has the wrong links to its parents"


def _members(room: Room, seen: _SeenNodes) -> Iterator[str]:
    with room.writing():
        state, claimed = room.current, +Counter(room.head.member_counts)
        servers = Counter(room.joined_servers)
    counts: Counter[str | None] = Counter()
    joined: Counter[str] = Counter()
    for key, number in room.state_items(state):
        room.shard.pause()
        if (membership := seen.membership_under(number, key)) is None:
            if (node := room.graph.node(number)).key != key:
                yield f"The current state has an event of another kind under {key}"
                continue
            membership = node.membership
        if key[0] == MEMBER:
            counts[membership] += 1
            joined[key[1].partition(":")[2]] += membership == "join"
    if dict(counts) != dict(claimed) or joined != servers:
        yield "The counts of members or servers do not match the current state"


def _past_state(room: Room, seen: _SeenNodes, last: StateVersion) -> Iterator[str]:
    """The trunk is stored twice: as changes by version, and as superseded values by key."""
    balance = 0
    try:
        for version, numbers in room.history.changes(0, last):
            for old, new in zip(numbers[::2], numbers[1::2], strict=True):
                if (row := seen.replay(version, old, new)) is None:
                    if seen.is_whole:
                        yield f"State version {version} names an event that the auth graph lacks"
                    return
                balance += row
            room.shard.pause()
    except ValueError as error:
        yield str(error)
        return
    for key, number, since, replaced in room.history.superseded():
        balance -= hash((hash(key), number, since, replaced)) if replaced <= last else 0
        room.shard.pause()
    if balance:
        yield "The superseded state does not match the room's changes of state"


def timeline(room: Room, expected: ExpectedAnchors, most_rows: float = inf) -> Iterator[str]:
    start, states = max(room.cut, expected.unread or room.cut), StateCheck(room, expected.states)
    while rows := room.order.rows(start, END, MAX_PAGE, backwards=False):
        for cursor, number in rows:
            if number and not room.order.is_behind_cut(cursor):
                for problem in _until_missing(_placed_event(room, number, expected, states)):
                    if _was_renumbered(room, cursor, number):
                        break
                    if len(expected.timeline_problems) < MAX_PROBLEMS:
                        expected.timeline_problems.append(problem)
                    yield problem
            room.shard.pause()
        start = expected.unread = rows[-1][0] + b"\0"
        if (most_rows := most_rows - len(rows)) <= 0:
            return
    expected.unread = None


def _was_renumbered(room: Room, cursor: Cursor, number: int) -> bool:
    """Since its row was read. A correction does that to a rejected event that becomes state."""
    with room.writing():
        record = room.events.record(number)
        is_listed = (cursor, number) in room.order.rows(cursor, END, 1, backwards=False)
        return bool(record and record.flags & KIND == MARK and not is_listed)


def _placed_event(
    room: Room, number: int, expected: ExpectedAnchors, states: StateCheck
) -> Iterator[str]:
    if number not in expected:
        _checked_event(room, number, expected)
    yield from states.event(number)


def _checked_event(room: Room, number: int, expected: ExpectedAnchors) -> Event:
    event = _stored_event(room, number)
    room.events.kept_record(number)
    expected.expect(number, room.events.fingerprint(event.event_id))
    return event


def _stored_event(room: Room, number: int) -> Event:
    return _parsed(room, *room.events.read(number))


def _parsed(room: Room, event_id: str, json: bytes) -> Event:
    event = None
    with suppress(KeyError, ValueError):
        if event_id in ("", computed := compute_event_id(json, room.version)):
            event = load_event(json, computed, room.version)
    if event is None:
        raise MissingEventError(
            f"The body of {event_id} does not give that ID in the room's version"
        )
    # In the first versions, two servers may hash the same number differently.
    is_changed = room.version.strict_json and is_blank(event, room.version)
    if is_changed and event.content != redact(event.pdu(), room.version)["content"]:
        raise MissingEventError(f"The content of {event.event_id} does not match its hash")
    return event
