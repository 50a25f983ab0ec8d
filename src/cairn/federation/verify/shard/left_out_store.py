"""Events that were left out of a peer's state, because a key that signed them was not found.

They are kept as they came. One that restricts the room, in the state at our join, is a precaution
meanwhile (see `cairn.rooms.unverified.precautions`). Any other has no effect, as any member could
have made it up. Once one is verified and stored, `late_state` gives it its place.
"""

from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

import msgspec

from cairn.cluster.budget.reservations import charge, deletes, make_room, release
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, INBOX, STRANGERS, BudgetClass
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.federation.verify.shard.late_state import Point, is_in_force, put_back
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, StateKey
from cairn.protocol.parsing import parse_pdu
from cairn.rooms.inbox.inbox import NO_ORIGIN, Inbox
from cairn.rooms.inbox.quotas import class_for
from cairn.rooms.membership.intents import JOINS
from cairn.rooms.model import StateVersion
from cairn.rooms.registry import OpenRooms, open_room
from cairn.rooms.room import Room
from cairn.rooms.store.record import KEPT
from cairn.rooms.unverified import precautions

UNUSED_LIFETIME_MS = 30 * DAY_MS
"""Of an event that is in no state that we took. The others are kept until they are verified."""
PAGE_EVENTS, PAGE_BYTES = 200, 1 << 20
MAX_JOIN_BYTES = 64 << 20


class LeftOut(msgspec.Struct, array_like=True):
    event_id: str
    json: bytes
    server: str
    """Whose key is missing. Empty if it only rests on other events that were left out."""
    source: str
    """The server that gave it to us. Empty if that is not known."""
    is_from_join: bool
    is_upheld: bool
    """The same, but in rows from format 4, until `withdraw_late_precautions` has seen them."""
    point: Point | None = None
    """None unless it is part of a state that we took."""
    since_ms: int = 0
    is_strangers: bool = False


class Tally(msgspec.Struct, array_like=True):
    """Of one room's rows."""

    size: int = 0
    in_state: int = 0
    servers: dict[str, int] = {}
    is_partial: bool = False
    """There was no space for some, so the state must be fetched again once keys are found."""


class GivenUp(msgspec.Struct, array_like=True):
    point: Point | None
    join_source: str | None
    """If it came in the answer to our join, the server that gave that."""


_UNTIL_VERIFIED = Retention(
    Keep.QUEUE, "Until verified, or the room is left. Up to 64 MiB a join.", (INBOX, STRANGERS)
)
LEFT_OUT = Records(62, "events left out of states", LeftOut, _UNTIL_VERIFIED)
TALLIES = Records(63, "rooms with events left out", Tally, _UNTIL_VERIFIED)
GIVEN_UP = Records(
    1501,
    "state events given up",
    GivenUp,
    Retention(Keep.FLOOR, "Until the event is verified, or we join the room afresh."),
)
"""By room and event ID. Nothing asks for these any more. But one that is stored for another reason
gets its place, or the events that rest on it would be refused for good."""


@operation("federation.keep_left_out")
def keep_left_out(shard: Shard, room_id: str, events: list[LeftOut]) -> None:
    """Those with no point wait for `note_omissions`."""
    if (room := shard.local(OpenRooms).by_id(room_id)) is None:
        return
    with room.writing():
        for each in events:
            if LEFT_OUT.get(shard, room_id, each.event_id) is None:
                keep(room, each)
            shard.pause()
    shard.local(Inbox).ask_to_verify(room_id, NO_ORIGIN)


@operation("federation.not_yet_kept")
def not_yet_kept(shard: Shard, room_id: str, event_ids: list[str]) -> list[str]:
    """Those that are neither stored nor left out."""
    new, room = [], shard.local(OpenRooms).by_id(room_id)
    for event_id in room.unknown_among(event_ids) if room else ():
        new += [event_id] if LEFT_OUT.get(shard, room_id, event_id) is None else []
        shard.pause()
    return new


@operation("federation.read_left_out")
def read_left_out(shard: Shard, room_id: str, after: str) -> list[LeftOut]:
    page, size = [], 0
    for _, each in islice(LEFT_OUT.under(shard, room_id, start=(after + "\0",)), PAGE_EVENTS):
        page.append(each)
        if (size := size + len(each.json)) > PAGE_BYTES:
            break
    return page


@operation("federation.settle_left_out")
def settle_left_out(shard: Shard, room_id: str, sound: list[Event], hopeless: list[str]) -> bool:
    """Whether any sound event has found its place. The rest still lack their auth events."""
    if (room := shard.local(OpenRooms).by_id(room_id)) is None:
        return False
    with room.writing():
        if not room.is_joined:
            if not any(JOINS.under(shard, room_id)):  # One that has lapsed may yet be renewed.
                forget_left_out(room)
            return False
        room.add_outliers(sound)
        has_gained = restore(room, [event.event_id for event in sound])
        take_up(room, [event.event_id for event in sound])  # A search can outlast `give_up`.
        for event_id in hopeless:
            if (each := LEFT_OUT.get(shard, room_id, event_id)) is not None:
                _delete(room, each, is_genuine=False)
    if has_gained:
        shard.local(Inbox).ask_to_sort(room_id)
    return has_gained


def keep(room: Room, each: LeftOut) -> None:
    """One that must be a precaution has more space than the others. Needs `writing()`."""
    shard, size, claim = room.shard, len(each.json), _claim(room, each)
    each.since_ms = stamp_ms(shard)
    earlier = GIVEN_UP.get(shard, room.room_id, each.event_id)
    if earlier and earlier.join_source is not None:  # The keys that prove a join still prove it.
        each.is_from_join, each.source = True, earlier.join_source
    each.is_strangers = (
        not each.is_from_join and class_for(shard, room.room_id, each.source) is STRANGERS
    )
    has_space = each.is_from_join or make_room(shard, _class_of(each), each.source, size)
    tally = TALLIES.get(shard, room.room_id) or Tally()
    is_vital = each.is_from_join and precautions.restricts(claim)
    if has_space and tally.size + size <= MAX_JOIN_BYTES * (1 + is_vital):
        _count(room, each, 1)
        LEFT_OUT.put(shard, room.room_id, each.event_id, value=each)
        _take_precaution(room, each, claim)
    elif not each.is_strangers:
        tally.is_partial = True
        TALLIES.put(shard, room.room_id, value=tally)


def completed(room: Room, state: StateVersion, lacking: list[str]) -> StateVersion:
    """The state with those of its left-out events that have been stored since it was named."""
    return room.history.derive(state, completing(room, lacking))


def completing(room: Room, event_ids: Iterable[str]) -> dict[StateKey, int]:
    """Those that are stored now, as entries of a state."""
    return dict(filter(None, (_entry(room, each) for each in event_ids)))


def note_omissions(room: Room, lacking: list[str], point: Point) -> list[Event]:
    """A state is being taken without these. Gives the bans among them. Needs `writing()`."""
    bans = []
    for event_id in lacking:
        each = LEFT_OUT.get(room.shard, room.room_id, event_id)
        if each is not None and (each.point is None or not is_in_force(room, each.point)):
            claim = _claim(room, each)
            _count(room, each, -1)
            each.point = point
            _count(room, each, 1)
            LEFT_OUT.put(room.shard, room.room_id, event_id, value=each)
            if _take_precaution(room, each, claim) and claim.membership == "ban":
                bans.append(claim)
        room.shard.pause()
    return bans


def remove_banned(room: Room, bans: list[Event]) -> None:
    """Our own members leave, since nothing else would stop them from reading."""
    for ban in bans:
        user_id = ban.key[1]
        if server_of(user_id) == room.shard.server_name and room.membership(user_id) == "join":
            reason = f"Banned by {ban.sender}, whose signature cannot be verified just now"
            with suppress(MatrixError):
                room.send(user_id, MEMBER, {"membership": "leave", "reason": reason}, user_id)


def restore(room: Room, event_ids: Iterable[str]) -> bool:
    """Give their places to those that were left out and are stored now. Needs `writing()`."""
    by_point: dict[Point | None, list[LeftOut]] = {}
    for event_id in dict.fromkeys(event_ids):
        each = LEFT_OUT.get(room.shard, room.room_id, event_id)
        if each is not None and room.events.find(event_id) is not None:
            by_point.setdefault(each.point, []).append(each)
    has_gained = False
    for point, rows in sorted(by_point.items(), key=lambda item: (item[0] or Point()).last_number):
        entries = completing(room, (each.event_id for each in rows))
        if point is None or put_back(room, entries, point):
            has_gained = True
            for each in rows:
                _delete(room, each, is_genuine=_entry(room, each.event_id) is not None)
    return has_gained


def forget_left_out(room: Room) -> None:
    """For a room that we have left, or whose operator has given up. Needs `writing()`.

    An unfinished join must then start again, or it would be stored without its precautions.
    """
    if not room.is_joined and room.head.importing:
        room.head.importing = None
        room.save_head()
    for _, each in LEFT_OUT.under(room.shard, room.room_id):
        _delete(room, each, is_genuine=not room.is_joined)
        room.shard.pause()
    TALLIES.delete(room.shard, room.room_id)


def give_up(room: Room) -> None:
    """Needs `writing()`, and pauses."""
    shard = room.shard
    for _, each in LEFT_OUT.under(shard, room.room_id):
        is_known = GIVEN_UP.get(shard, room.room_id, each.event_id) is not None
        if (each.point or each.is_from_join) and not is_known:
            row = GivenUp(each.point, each.source if each.is_from_join else None)
            GIVEN_UP.put(shard, room.room_id, each.event_id, value=row)
        shard.pause()
    forget_left_out(room)


def has_given_up(room: Room) -> bool:
    return room.is_joined and any(GIVEN_UP.under(room.shard, room.room_id))


def take_up(room: Room, event_ids: Iterable[str]) -> None:
    """For events that may just have been stored. Needs `writing()`, and pauses."""
    for event_id in event_ids if has_given_up(room) else ():
        row = GIVEN_UP.get(room.shard, room.room_id, event_id)
        if row and (entries := completing(room, [event_id])):
            restore(room, [event_id])  # A later state may have left it out again.
            if row.point is None or put_back(room, entries, row.point):
                GIVEN_UP.delete(room.shard, room.room_id, event_id)
        room.shard.pause()


def withdraw_late_precautions(room: Room) -> None:
    """Format 4 also took them from events that came after our join. Needs `writing()`."""
    shard, has_withdrawn = room.shard, False
    for _, each in LEFT_OUT.under(shard, room.room_id):
        if each.is_upheld and not each.is_from_join:
            precautions.lift(room, _claim(room, each), is_genuine=False)
            each.is_upheld, has_withdrawn = False, True
            LEFT_OUT.put(shard, room.room_id, each.event_id, value=each)
        shard.pause()
    # One of them may have displaced a precaution from the join.
    for _, each in LEFT_OUT.under(shard, room.room_id) if has_withdrawn else ():
        if each.is_from_join and each.point and precautions.restricts(claim := _claim(room, each)):
            verified = room.state_event(claim.key)
            if verified is None or verified.depth < claim.depth:
                _take_precaution(room, each, claim)
        shard.pause()


def rooms_with_left_out(shard: Shard) -> list[str]:
    return [parts_of(key, str)[0] for key, _ in TALLIES.under(shard)]


@deletes(STRANGERS)
@deletes(INBOX)
def _free(shard: Shard, owner: str, before_ms: int) -> None:
    for room_id in rooms_with_left_out(shard):
        if (room := open_room(shard, room_id)) is not None:
            with room.writing():
                for _, each in LEFT_OUT.under(shard, room_id):
                    if each.source == owner and not each.is_from_join and each.since_ms < before_ms:
                        _delete(room, each, is_genuine=False)
                    shard.pause()


def _take_precaution(room: Room, each: LeftOut, claim: Event) -> bool:
    if each.point is None or each.point.ours is not None:
        return False
    if not (each.is_from_join and precautions.restricts(claim)):
        return False
    tally = TALLIES.get(room.shard, room.room_id) or Tally()
    server = each.server or next(iter(tally.servers), server_of(claim.sender))
    precautions.take(room, precautions.Precaution(claim, server), each.point.given)
    return True


def _claim(room: Room, each: LeftOut) -> Event:
    return parse_pdu(each.json, room.version).claim


def _entry(room: Room, event_id: str) -> tuple[StateKey, int] | None:
    record = room.events.find(event_id)
    if record is None or not record.flags & KEPT:
        return None
    return room.graph.node(record.number).key, record.number


def has_expired(each: LeftOut, aged_ms: int) -> bool:
    return each.point is None and each.since_ms + UNUSED_LIFETIME_MS < aged_ms


def _class_of(each: LeftOut) -> BudgetClass:
    return STRANGERS if each.is_strangers else INBOX


def _delete(room: Room, each: LeftOut, is_genuine: bool) -> None:
    if each.point and precautions.restricts(claim := _claim(room, each)):
        precautions.lift(room, claim, is_genuine)
    LEFT_OUT.delete(room.shard, room.room_id, each.event_id)
    _count(room, each, -1)


def _count(room: Room, each: LeftOut, sign: int) -> None:
    shard, size = room.shard, len(each.json)
    tally = TALLIES.get(shard, room.room_id) or Tally()
    tally.size += sign * size
    tally.in_state += sign * (each.point is not None)
    if each.server and (count := tally.servers.pop(each.server, 0) + sign):
        tally.servers[each.server] = count
    if not each.is_from_join:
        (charge if sign > 0 else release)(shard, _class_of(each), each.source, size)
    if tally.size or tally.is_partial:
        TALLIES.put(shard, room.room_id, value=tally)
    else:
        TALLIES.delete(shard, room.room_id)
    if room.head.has_left_out != bool(tally.size):
        room.head.has_left_out = bool(tally.size)
        room.save_head()
