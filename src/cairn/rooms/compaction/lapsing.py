"""Dropping the content of old topics, names and custom state.

Such an event *lapses* once it is behind the anchor horizon, and no state inside it has the event.
It is then answered for as compacted. Its redacted form stays, which has its ID, its signatures and
all that authorisation reads, so every resolution comes out as before, whatever arrives. Only an
event whose parent is behind the horizon can make it current again, and it is then shown redacted.
"""

from collections.abc import Iterator
from itertools import islice

from cairn.protocol import names
from cairn.protocol.events import redact_event
from cairn.rooms.model import StateChange, StateVersion
from cairn.rooms.room import Room
from cairn.rooms.store.history import LAST_TRUNK_VERSION
from cairn.rooms.store.record import PLACED, Record, decode_record
from cairn.rooms.store.schema import LAPSED, NUMBER_BYTES, OTHER_STATE, PLACES, RECORDS

MAX_CANDIDATES = 200_000
"""The rest wait for the horizon's next move."""
ROWS_PER_STEP = 32
_KEPT_WHOLE = frozenset({names.SERVER_ACL, "m.room.encryption", names.REDACTION})
"""Redacted, these would shut out every server, name no cipher, or be judged otherwise."""


def lapse(room: Room) -> None:
    """Harmless to repeat or to cut short. The caller holds the room's compaction lock."""
    with room.shard.in_background():
        dead = set(islice(_superseded(room), MAX_CANDIDATES))
        if dead:
            _spare_reachable(room, dead)
        rows = _behind_horizon(room) if dead else iter(())
        while numbers := list(islice(rows, ROWS_PER_STEP)):
            _replace(room, numbers, dead)
            room.shard.pause()


def revive(room: Room, changes: list[StateChange]) -> None:
    """What is current can always be fetched."""
    for change in changes:
        if 0 < change.new <= room.head.horizon and change.key[0] not in names.AUTH_TYPES:
            key = room.events.key(change.new)
            if (body := LAPSED.get(room.shard, key)) is not None:
                OTHER_STATE.put(room.shard, key, body)


def _behind_horizon(room: Room) -> Iterator[int]:
    for key, _ in OTHER_STATE.under(room.shard, room.prefix):
        if (number := int.from_bytes(key[-8:])) > room.head.horizon:
            return
        yield number


def _superseded(room: Room) -> Iterator[int]:
    for number in _behind_horizon(room):
        room.shard.pause()
        key = room.graph.node(number).key
        if key[0] not in _KEPT_WHOLE and room.state_number(key) != number:
            yield number


def _spare_reachable(room: Room, dead: set[int]) -> None:
    """Every state inside the horizon is the oldest of them with some of the later changes."""
    history, oldest, first_line = room.history, room.current, None
    for state in _states_inside(room):
        trunk, *branches = history.ancestry(state)
        oldest = min(oldest, trunk)
        if branches and (first_line is None or branches[0] < first_line):
            first_line = branches[0]
    spans = [history.changes(oldest, room.current)]
    if first_line is not None:
        spans.append(history.side_changes(first_line & ~LAST_TRUNK_VERSION))
    for span in spans:
        for _, numbers in span:
            dead.difference_update(numbers)
            room.shard.pause()


def _states_inside(room: Room) -> Iterator[StateVersion]:
    head = room.head
    yield from [*head.tip_states(), *([head.own_tip.state] if head.own_tip else ())]
    for record in _records_inside(room):
        room.shard.pause()
        if record.number > head.horizon:
            yield record.current
        if record.flags & PLACED:
            yield record.before
            yield record.after


def _records_inside(room: Room) -> Iterator[Record]:
    """Among them, those of outliers from behind the horizon that have since been placed."""
    shard, horizon = room.shard, room.head.horizon
    for key, cursor in PLACES.under(shard, room.prefix):
        shard.pause()
        if (number := int.from_bytes(key[-8:])) > horizon:
            break
        if int.from_bytes(cursor[:NUMBER_BYTES]) > horizon and (old := room.events.record(number)):
            yield old
    last = room.head.last
    for key, row in RECORDS.under(shard, room.prefix, room.events.key(horizon + 1)):
        if (number := int.from_bytes(key[-8:])) > last:
            break
        yield decode_record(number, row)


def _replace(room: Room, numbers: list[int], dead: set[int]) -> None:
    """Each stretch of dead rows is dropped as one range, unless a row was revived within it."""
    events = {number: room.event(number) for number in numbers if number in dead}
    with room.writing():
        stretches: list[list[int]] = [[]]
        for number in numbers:
            if (event := events.get(number)) and room.state_number(event.key) != number:
                room.events.keep_lapsed(number, redact_event(event, room.version))
                stretches[-1].append(number)
            else:
                stretches.append([])
        key = room.events.key
        for stretch in filter(None, stretches):
            start, end = key(stretch[0]), key(stretch[-1] + 1)
            if len(OTHER_STATE.scan(room.shard, start, end, len(stretch) + 1)) == len(stretch):
                OTHER_STATE.drop(room.shard, start, end)
