"""Servers that have been written off for now, and what is kept for their return.

Each lives on the shard of its name. It is owed one mark for each room, however many events it
misses, and each EDU that must not be lost.
"""

import logging
from itertools import islice

import msgspec

from cairn.cluster.budget.classes import EVERYONE, OUTBOUND
from cairn.cluster.budget.reservations import (
    charge,
    deletes,
    has_room,
    holders,
    is_lender_heard,
    make_room,
    release,
)
from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.rooms.remote.debts import OWED_FOR_MS
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

FIRST_REST_MS, LONGEST_REST_MS = 15_000, 6 * 3600 * 1000
ROW_BYTES = 100
"""What a parked EDU takes beside its JSON."""
ROOMS_PER_STEP, EDUS_PER_STEP = 20, 100


class Absence(msgspec.Struct, array_like=True, gc=False):
    since_ms: int
    retry_at_ms: int = 0
    rest_ms: int = 0
    last_parked: int = 0
    parked_bytes: int = 0


class Owed(msgspec.Struct, array_like=True, gc=False):
    rooms: dict[str, Pdu | None]
    """With an event that removed one of the server's users, if a format before 4 stored one."""
    edus: list[tuple[int, DurableEdu]]


_ABSENT = Retention(Keep.QUEUE, "Until the server is caught up.", (OUTBOUND,))
ABSENCES = Records(144, "absent servers", Absence, _ABSENT)
OWED_ROOMS = Records(145, "owed rooms", list[Pdu], _ABSENT)
_PARKED = Retention(Keep.EXPIRES, "For 30 days' absence, while their share has room.", (OUTBOUND,))
PARKED_EDUS = Records(146, "parked EDUs", DurableEdu, _PARKED)
PARKED_SUBJECTS = Records(147, "parked EDU subjects", int, _PARKED)


def _retry_times(shard: Shard, key: str) -> dict[str, int | None]:
    return {parts_of(name, str)[0]: absence.retry_at_ms for name, absence in ABSENCES.under(shard)}


RETRY_TIMES: Topic[dict[str, int | None]] = Topic("absences", dict[str, int | None], _retry_times)
"""When to try each of a shard's absent servers again. None means that it is absent no longer."""


@command
def write_off(
    shard: Shard, server: str, rooms: dict[str, Pdu | None], edus: list[DurableEdu]
) -> None:
    """Keep these for a server that is not keeping up."""
    if edus:
        _find_room(shard, server, sum(map(_size, edus)))
    known = ABSENCES.get(shard, server)
    absence = known or Absence(now_ms())
    for room_id, removal in rooms.items():
        if removal or OWED_ROOMS.get(shard, server, room_id) is None:
            OWED_ROOMS.put(shard, server, room_id, value=[removal] if removal else [])
    for edu in edus:
        _park(shard, server, absence, edu)
    _save(shard, server, absence, is_news=known is None)


@operation
def owed_to(shard: Shard, server: str) -> Owed:
    """The next part of what a server has missed. If that is nothing, its absence ends."""
    edus = list(islice(PARKED_EDUS.under(shard, server), EDUS_PER_STEP))
    # Room keys go before the messages that they decrypt.
    rooms = islice(
        OWED_ROOMS.under(shard, server), 0 if len(edus) == EDUS_PER_STEP else ROOMS_PER_STEP
    )
    owed = Owed(
        {parts_of(key, str)[0]: removal[0] if removal else None for key, removal in rooms},
        [(int.from_bytes(key), edu) for key, edu in edus],
    )
    if not (owed.rooms or owed.edus) and ABSENCES.get(shard, server):
        ABSENCES.delete(shard, server)
        _publish(shard, server, None)
    return owed


@operation
def caught_up(shard: Shard, server: str, rooms: list[str], edus: list[int]) -> None:
    if absence := ABSENCES.get(shard, server):
        for room_id in rooms:
            OWED_ROOMS.delete(shard, server, room_id)
        for number in edus:
            _unpark(shard, server, absence, number)
        absence.since_ms, absence.rest_ms = now_ms(), 0
        _save(shard, server, absence, is_news=False)


@command
def postpone(shard: Shard, server: str) -> None:
    absence = ABSENCES.get(shard, server) or Absence(now_ms())
    if absence.retry_at_ms > now_ms():
        return  # The caller's copy is old, or another sender has just done this.
    absence.rest_ms = min(max(absence.rest_ms * 2, FIRST_REST_MS), LONGEST_REST_MS)
    absence.retry_at_ms = now_ms() + absence.rest_ms
    _save(shard, server, absence, is_news=True)


@operation
def seen(shard: Shard, server: str) -> None:
    """The server has made a request, so it is worth trying now."""
    if (absence := ABSENCES.get(shard, server)) and absence.retry_at_ms:
        absence.retry_at_ms = 0
        _save(shard, server, absence, is_news=True)


@job(3600.0)
def drop_stale_edus(shard: Shard) -> None:
    for key, _ in ABSENCES.under(shard):
        drop_parked(shard, parts_of(key, str)[0], now_ms() - OWED_FOR_MS)
        shard.pause()


@deletes(OUTBOUND)
def drop_parked(shard: Shard, server: str, before_ms: int) -> None:
    """All the EDUs of a server that has been away since before that time."""
    while (absence := ABSENCES.get(shard, server)) and absence.since_ms < before_ms:
        if not _drop_oldest(shard, server, EDUS_PER_STEP):
            return
        shard.pause()


def _find_room(shard: Shard, server: str, size: int) -> None:
    """When the share is full, the server that holds the most loses its oldest EDUs."""
    if make_room(shard, OUTBOUND, server, size):
        return
    if not is_lender_heard(shard):
        raise Unavailable("The space for EDUs cannot be borrowed yet")
    held, losers = holders(shard, OUTBOUND), set()
    held.pop(EVERYONE, None)
    while held and not has_room(shard, OUTBOUND, server, size):
        heaviest = max(held, key=held.__getitem__)
        if freed := _drop_oldest(shard, heaviest, 1 + size // 10_000):
            held[heaviest] -= freed
            losers.add(heaviest)
        else:
            del held[heaviest]
        shard.pause()
    for loser in losers:
        logger.warning("shares.outbound is full, so the oldest EDUs for %s were dropped", loser)


def _size(edu: DurableEdu) -> int:
    return ROW_BYTES + len(edu.json)


def _park(shard: Shard, server: str, absence: Absence, edu: DurableEdu) -> None:
    absence.last_parked += 1
    absence.parked_bytes += len(edu.json)
    charge(shard, OUTBOUND, server, _size(edu))
    if edu.subject:
        if (superseded := PARKED_SUBJECTS.get(shard, server, edu.subject)) is not None:
            _unpark(shard, server, absence, superseded)
        PARKED_SUBJECTS.put(shard, server, edu.subject, value=absence.last_parked)
    PARKED_EDUS.put(shard, server, absence.last_parked, value=edu)


def _unpark(shard: Shard, server: str, absence: Absence, number: int) -> None:
    if edu := PARKED_EDUS.get(shard, server, number):
        PARKED_EDUS.delete(shard, server, number)
        absence.parked_bytes -= len(edu.json)
        release(shard, OUTBOUND, server, _size(edu))
        if edu.subject:
            PARKED_SUBJECTS.delete(shard, server, edu.subject)


def _drop_oldest(shard: Shard, server: str, count: int) -> int:
    """Returns the bytes freed."""
    oldest = list(islice(PARKED_EDUS.under(shard, server), count))
    if not oldest or (absence := ABSENCES.get(shard, server)) is None:
        return 0
    for key, _ in oldest:
        _unpark(shard, server, absence, int.from_bytes(key))
    _save(shard, server, absence, is_news=False)
    return sum(_size(edu) for _, edu in oldest)


def _save(shard: Shard, server: str, absence: Absence, is_news: bool) -> None:
    ABSENCES.put(shard, server, value=absence)
    if is_news:
        _publish(shard, server, absence.retry_at_ms)


def _publish(shard: Shard, server: str, retry_at_ms: int | None) -> None:
    RETRY_TIMES.publish(
        shard, key_on_shard(shard.index, shard.host.shard_count), {server: retry_at_ms}
    )
