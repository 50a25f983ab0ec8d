"""Servers that have been written off for now, and what is kept for their return.

Each lives on the shard of its name. It is owed one mark for each room, however many events it
misses, and each EDU that must not be lost.
"""

from itertools import islice

import msgspec

from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.rooms.remote.outbound_log import DurableEdu, Pdu

FIRST_REST_MS, LONGEST_REST_MS = 15_000, 6 * 3600 * 1000
MAX_PARKED_BYTES = 8 << 20
PARKED_LIFE_MS = 30 * 24 * 3600 * 1000
ROOMS_PER_STEP, EDUS_PER_STEP = 20, 100


class Absence(msgspec.Struct, array_like=True, gc=False):
    since_ms: int
    retry_at_ms: int = 0
    rest_ms: int = 0
    last_parked: int = 0
    parked_bytes: int = 0


class Owed(msgspec.Struct, array_like=True, gc=False):
    rooms: dict[str, Pdu | None]
    """With the event that removed the server's user, if any: the room's tips would not reach it."""
    edus: list[tuple[int, DurableEdu]]


ABSENCES = Records(144, "absent servers", Absence, Retention(Keep.QUEUE, "Until it is caught up."))
OWED_ROOMS = Records(
    145, "owed rooms", list[Pdu], Retention(Keep.QUEUE, "A row for each absent server and room.")
)
_PARKED = Retention(Keep.EXPIRES, "The newest 8 MiB for an absent server, for 30 days' absence.")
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
    known = ABSENCES.get(shard, server)
    absence = known or Absence(now_ms())
    for room_id, farewell in rooms.items():
        if farewell or OWED_ROOMS.get(shard, server, room_id) is None:
            OWED_ROOMS.put(shard, server, room_id, value=[farewell] if farewell else [])
    for edu in edus:
        _park(shard, server, absence, edu)
    _unpark_oldest(shard, server, absence, down_to_bytes=MAX_PARKED_BYTES)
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
        {parts_of(key, str)[0]: farewell[0] if farewell else None for key, farewell in rooms},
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
        server = parts_of(key, str)[0]
        absence = ABSENCES.get(shard, server)
        if absence and absence.parked_bytes and absence.since_ms < now_ms() - PARKED_LIFE_MS:
            _unpark_oldest(shard, server, absence, down_to_bytes=0)
            _save(shard, server, absence, is_news=False)
        shard.pause()


def _park(shard: Shard, server: str, absence: Absence, edu: DurableEdu) -> None:
    absence.last_parked += 1
    absence.parked_bytes += len(edu.json)
    if edu.subject:
        if (superseded := PARKED_SUBJECTS.get(shard, server, edu.subject)) is not None:
            _unpark(shard, server, absence, superseded)
        PARKED_SUBJECTS.put(shard, server, edu.subject, value=absence.last_parked)
    PARKED_EDUS.put(shard, server, absence.last_parked, value=edu)


def _unpark(shard: Shard, server: str, absence: Absence, number: int) -> None:
    if edu := PARKED_EDUS.get(shard, server, number):
        PARKED_EDUS.delete(shard, server, number)
        absence.parked_bytes -= len(edu.json)
        if edu.subject:
            PARKED_SUBJECTS.delete(shard, server, edu.subject)


def _unpark_oldest(shard: Shard, server: str, absence: Absence, down_to_bytes: int) -> None:
    if absence.parked_bytes > down_to_bytes:
        for key, _ in PARKED_EDUS.under(shard, server):
            _unpark(shard, server, absence, int.from_bytes(key))
            if absence.parked_bytes <= down_to_bytes:
                return


def _save(shard: Shard, server: str, absence: Absence, is_news: bool) -> None:
    ABSENCES.put(shard, server, value=absence)
    if is_news:
        _publish(shard, server, absence.retry_at_ms)


def _publish(shard: Shard, server: str, retry_at_ms: int | None) -> None:
    RETRY_TIMES.publish(
        shard, key_on_shard(shard.index, shard.host.shard_count), {server: retry_at_ms}
    )
