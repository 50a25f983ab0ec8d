"""Events that a join could not import, because a server that signed them was away.

They are kept as they came, and count for nothing until a front has verified them. One that was in
the state at the join then enters the extremities' states, wherever its key is still empty. A key
is never emptied by an event, so nothing has replaced it there. It also enters the state before the
join, which is where a server that was away at the time is likely to go on from. For the states in
between, see `cairn.rooms.write.restored`.
"""

from collections.abc import Iterator
from itertools import islice

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.federation.inbound.inbox import Inbox
from cairn.federation.inbound.releasing import ARRIVALS, arrival_in
from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import StateKey
from cairn.rooms.model import Missing, StateVersion
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.store.head import save_head
from cairn.rooms.store.record import KEPT
from cairn.rooms.write.restored import RESTORED, Restored
from cairn.rooms.write.settling import settle
from cairn.storage.engine import prefix_end

KEPT_MS = 30 * 24 * 3600 * 1000
PAGE_EVENTS = 200
NO_ORIGIN = ""
"""Stands for a room's left-out events, where a tray's origin is expected."""


class LeftOut(msgspec.Struct, array_like=True):
    server: str
    """Its sender's."""
    event_id: str
    json: bytes
    is_in_state: bool
    since_ms: int


LEFT_OUT = Records(
    154,
    "events left out of joins",
    LeftOut,
    Retention(Keep.EXPIRES, "Until their keys are fetched, or for 30 days. Up to 16 MiB a room."),
)


@operation
def keep_left_out(shard: Shard, room_id: str, events: list[LeftOut]) -> None:
    for each in events:
        LEFT_OUT.put(shard, room_id, each.server, each.event_id, value=each)
        shard.pause()
    shard.local(Inbox).ask_to_verify(room_id, NO_ORIGIN)


@operation
def read_left_out(shard: Shard, room_id: str, after: tuple[str, str]) -> list[LeftOut]:
    rows = LEFT_OUT.under(shard, room_id, start=(after[0], after[1] + "\0"))
    return [each for _, each in islice(rows, PAGE_EVENTS)]


@operation
def restore_left_out(
    shard: Shard, room_id: str, sound: list[Event], hopeless: list[tuple[str, str]]
) -> bool:
    """Whether any of the sound events could be stored. The rest still lack their auth events."""
    room = open_room(shard, room_id)
    if room is None or not room.is_joined:
        forget_left_out(shard, room_id)
        return False
    with room.writing():
        outcomes = room.add_outliers(sound)
        stored = [e for e in sound if not isinstance(outcomes[e.event_id], Missing)]
        entries = dict(_state_entries(room, stored))
        _add_to_join(room, entries)
        _add_to_state(room, entries)
        for key in [*hopeless, *((server_of(e.sender), e.event_id) for e in stored)]:
            LEFT_OUT.delete(shard, room_id, *key)
    return bool(stored)


def has_expired(left_out: LeftOut) -> bool:
    return left_out.since_ms + KEPT_MS < now_ms()


def forget_left_out(shard: Shard, room_id: str) -> None:
    for _, each in LEFT_OUT.under(shard, room_id):
        LEFT_OUT.delete(shard, room_id, each.server, each.event_id)
        shard.pause()


def has_left_out(shard: Shard, *room_and_server: str) -> bool:
    prefix = key_of(*room_and_server)
    return bool(LEFT_OUT.table.scan(shard, prefix, prefix_end(prefix), 1))


def rooms_with_left_out(shard: Shard) -> Iterator[str]:
    start = b""
    while rows := LEFT_OUT.table.scan(shard, start, None, 1):
        (room_id,) = parts_of(rows[0][0], str)
        yield room_id
        start = prefix_end(key_of(room_id))


def _state_entries(room: Room, events: list[Event]) -> Iterator[tuple[StateKey, int]]:
    for event in events:
        kept = LEFT_OUT.get(room.shard, room.room_id, server_of(event.sender), event.event_id)
        record = room.events.find(event.event_id)
        if kept and kept.is_in_state and record and record.flags & KEPT:
            yield event.key, record.number


def _filled(room: Room, state: StateVersion, entries: dict[StateKey, int]) -> StateVersion:
    lacking = {key: n for key, n in entries.items() if not room.state_number(key, state)}
    return room.history.derive(state, lacking)


def _add_to_join(room: Room, entries: dict[StateKey, int]) -> None:
    arrival = arrival_in(room)
    for number in entries.values():
        RESTORED.put(
            room.shard, room.room_id, number, value=Restored(arrival.user_id, arrival.depth)
        )
    states = {parent: _filled(room, old, entries) for parent, old in arrival.parent_states.items()}
    if states != arrival.parent_states:
        filled = msgspec.structs.replace(arrival, parent_states=states)
        ARRIVALS.put(room.shard, room.room_id, value=filled)


def _add_to_state(room: Room, entries: dict[StateKey, int]) -> None:
    head, derive = room.head, room.history.derive
    states = {state: _filled(room, state, entries) for state in {tip.state for tip in head.tips}}
    if all(old == new for old, new in states.items()):
        return
    changes, equal = room.resolvers.changes_to_current(set(states.values()))
    head.target = equal[0] if equal else derive(room.current, changes)
    for tip in head.tips:
        tip.state = states[tip.state]
    room.lagging = None
    save_head(room.shard, room.prefix, head)
    settle(room)
    if 1 < len(head.tips) <= MAX_CITED_PARENTS:
        room.resolvers.remember_tips(tip.number for tip in head.tips)
