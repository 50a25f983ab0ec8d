"""Ending a member's join in our copy of a room, when it has ended by an event that we lack."""

from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, WORKING
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.membership import machine, rows
from cairn.rooms.room import Room

TAKEN_BACK = Records(
    1322,
    "joins taken back",
    tuple[int, tuple[str, ...]],
    Retention(
        Keep.EXPIRES,
        "For a day, which outlasts any join.",
        (WORKING,),
        Lifetime(DAY_MS, lambda row: row[0]),
    ),
)
"""By room and member: a date, and the events that a leave ended during another member's join."""


def _unannounced(shard: Shard) -> set[tuple[str, str]]:
    """By room and member, while the leave is being stored."""
    return set()


def end_outdated(room: Room, join: Event, reason: str = "", is_announced: bool = True) -> None:
    """The leave is dated just after the join, so a resolution lets it replace nothing newer."""
    user_id, unannounced = join.sender, room.shard.local(_unannounced)
    content = {"membership": "leave"} | ({"reason": reason} if reason else {})
    if not is_announced:
        unannounced.add((room.room_id, user_id))
    try:
        room.send(user_id, MEMBER, content, user_id, join.origin_server_ts + 1)
    finally:
        unannounced.discard((room.room_id, user_id))


def is_unannounced(room: Room, event: Event) -> bool:
    is_leave = event.membership == "leave"
    return is_leave and (room.room_id, event.sender) in room.shard.local(_unannounced)


def note_taken_back(shard: Shard, leave: Event, strays: tuple[str, ...]) -> None:
    TAKEN_BACK.put(shard, leave.room_id, leave.sender, value=(stamp_ms(shard), strays))


def is_taken_back(room: Room, join: Event) -> bool:
    """For a member's join in the state that another member's join brings."""
    key = room.shard, room.room_id, join.sender
    _, ended = TAKEN_BACK.get(*key) or (0, ())
    return join.event_id in ended or machine.is_taking_back(rows.read(*key), join.event_id)


def end_taken_back(room: Room, joiner: str) -> None:
    """Call this as a first join ends, before the lock is released."""
    place = room.shard, room.room_id
    keys = [key for key, _ in rows.HANDSHAKES.under(*place)]
    for key in keys + [key for key, _ in TAKEN_BACK.under(*place)]:
        join = room.state_event((MEMBER, user_id := parts_of(key, str)[0]))
        if user_id != joiner and join and join.membership == "join" and is_taken_back(room, join):
            end_outdated(room, join)
