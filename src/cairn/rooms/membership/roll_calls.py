"""Rooms whose other servers may disagree with our copy about whether we have a member there.

A server sends a room's events only to those that have a member in its own copy. So this is the one
disagreement that no event mends. Each sign of it leads to a roll call, in which they are asked.
"""

from math import inf

from msgspec import Struct

from cairn.cluster.shard.ages import aged_ms, ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, WORKING
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import job, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.cluster.tasks.queue import offer_task
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import StateChange
from cairn.rooms.room import Room
from cairn.runtime.backoff import Backoff

CALL_ROLL = "ask about the members"
RETRY = Backoff(2.0, 1800.0)


class RollCall(Struct, array_like=True):
    due_ms: int
    since_ms: int = 0
    """Of the last sign. A day later the roll call ends, answered or not."""
    signs: int = 0
    tries: int = 0
    via: str = ""
    """It has taken our join, which the other servers may still lack."""
    first_out: tuple[int, int] | None = None
    """Since when the answers have had every member out, and the room's last event then."""


ROLL_CALLS = Records(
    1320, "roll calls", RollCall, Retention(Keep.QUEUE, "A row a room, for a day.", (WORKING,))
)
CONTESTED = Records(
    1321,
    "contested departures",
    tuple[int, str],
    Retention(
        Keep.EXPIRES,
        "Until the member joins again, for up to 30 days.",
        (WORKING,),
        Lifetime(30 * DAY_MS, lambda row: row[0]),
    ),
)
"""By room and member: a date, and a join that has ended here but perhaps not elsewhere."""


def call_roll(room: Room, via: str = "") -> None:
    """It never suspends."""
    shard = room.shard
    if is_importing(shard):
        return
    due_ms = aged_ms(shard) + int(RETRY.first_s * 1000)
    call = ROLL_CALLS.get(shard, room.room_id) or RollCall(due_ms)
    call.due_ms, call.since_ms = min(call.due_ms, due_ms), stamp_ms(shard)
    call.signs += 1
    if via:
        call.via, call.tries, call.first_out = via, 0, None
    ROLL_CALLS.put(shard, room.room_id, value=call)
    wake(shard, offer_roll_calls)


def contest(room: Room, user_id: str, join_id: str) -> None:
    CONTESTED.put(room.shard, room.room_id, user_id, value=(stamp_ms(room.shard), join_id))


def is_contested(room: Room) -> bool:
    """If so, the room takes events though we have no member in it. They may bring one back."""
    return any(CONTESTED.under(room.shard, room.room_id))


def follow_members(room: Room, changes: list[StateChange]) -> None:
    """Whoever removes one of ours may not know of the others, or of that member's newest join."""
    shard, ours = room.shard, room.shard.server_name
    for change in changes:
        user_id, is_in = change.key[1], change.new_membership == "join"
        if is_in == (change.old_membership == "join") or not (change.old and change.new):
            continue
        if server_of(user_id) != ours or is_importing(shard):
            continue
        if is_in:
            if CONTESTED.get(shard, room.room_id, user_id):
                CONTESTED.delete(shard, room.room_id, user_id)
        elif server_of((removal := room.event(change.new)).sender) != ours:
            if (join_id := room.event_id(change.old)) not in removal.auth_events:
                contest(room, user_id, join_id)
            if room.is_joined or is_contested(room):
                call_roll(room)


@job(1.0)
def offer_roll_calls(shard: Shard) -> float:
    next_ms = inf
    for key, _ in ROLL_CALLS.under(shard):
        shard.pause()
        [room_id] = parts_of(key, str)
        if (call := ROLL_CALLS.get(shard, room_id)) is None:
            continue
        if call.since_ms < ago_ms(shard, DAY_MS):
            ROLL_CALLS.delete(shard, room_id)
            continue
        if call.due_ms <= aged_ms(shard):
            if not offer_task(shard, room_id, CALL_ROLL, b""):
                return 0.0
            call.tries += 1
            call.due_ms = aged_ms(shard) + int(RETRY.delay_s(call.tries) * 1000)
            ROLL_CALLS.put(shard, room_id, value=call)
        next_ms = min(next_ms, call.due_ms)
    return (next_ms - aged_ms(shard)) / 1000
