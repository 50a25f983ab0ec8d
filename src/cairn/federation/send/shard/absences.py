"""Servers that have been written off for now, and what is kept for their return.

Each lives on the shard of its name. It is owed one mark for each room, however many events it
misses, and each EDU that must not be lost.
"""

from itertools import islice

import msgspec

from cairn.cluster.budget.reservations import (
    charge,
    deletes,
    is_crowded,
    make_room,
    most_for_one,
    release,
)
from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import EVERYONE, OUTBOUND, WORKING
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.federation.send.shard import key_updates
from cairn.federation.send.shard.key_updates import OPEN_BATCHES, KeyBatch, seal, without_repeats
from cairn.federation.transactions import how_many_fit
from cairn.rooms.outbox.debts import OWED_FOR_MS
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu
from cairn.rooms.outbox.undelivered import drop_stale
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import now_ms

FIRST_REST_MS, LONGEST_REST_MS = 15_000, 6 * 3600 * 1000
ROW_BYTES = 200
"""About what an absence takes, or a parked EDU and its index beside its JSON."""
SHARE_FOR_ONE_PAIR, FULL_PAIRS_FOR_ONE_SENDER = 1 / 16, 4
"""Of the class, for what one member has waiting for one server."""
EDUS_PER_STEP = 100


class Absence(msgspec.Struct, array_like=True, gc=False):
    since_ms: int
    retry_at_ms: int = 0
    rest_ms: int = 0
    last_parked: int = 0
    parked_bytes: int = 0  # Stored by format 5, and never read.
    version: int = 0
    """Changes with each write-off, so that an earlier catch-up cannot erase its marks."""

    def wait_ms(self) -> int:
        """Until the next try. More than a whole rest can only come of a clock that was wrong."""
        left_ms = self.retry_at_ms - now_ms()
        return left_ms if 0 < left_ms <= self.rest_ms else 0


class Owed(msgspec.Struct, array_like=True, gc=False):
    batch: KeyBatch | None = None
    edus: dict[int, DurableEdu] = {}
    """By number. They fit in a transaction, which follows the batch."""
    rooms: dict[str, Pdu | None] = {}
    """Once no EDUs are left, as room keys go before the messages that they decrypt.

    With an event that removed one of the server's users, if a format before 4 stored one."""
    version: int = 0


_ABSENT = Retention(Keep.QUEUE, "Until the server is caught up.", (OUTBOUND,))
ABSENCES = Records(144, "absent servers", Absence, _ABSENT)
_OWED = Retention(Keep.QUEUE, "A row a room, until the server is caught up.", (WORKING,))
OWED_ROOMS = Records(145, "owed rooms", list[Pdu], _OWED)
"""Like a room's debts, never more than one for a member event that the floor holds anyway."""
_PARKED = Retention(Keep.EXPIRES, "For 30 days' absence, if space is short.", (OUTBOUND,))
PARKED_EDUS = Records(146, "parked EDUs", DurableEdu, _PARKED)
PARKED_SUBJECTS = Records(147, "parked EDU subjects", int, _PARKED)
"""By server and subject: the newest one's number."""
PARKED_BY_SENDER = Records(132, "parked EDUs by sender", int, _PARKED)
"""By sender, server and number: the bytes that were charged."""
PARKED_BYTES = Records(133, "parked bytes", int, _PARKED)
"""By sender and server. Each sender's total is under `EVERYONE` and the sender."""


def _retry_times(shard: Shard, key: str) -> dict[str, int | None]:
    return {parts_of(name, str)[0]: absence.wait_ms() for name, absence in ABSENCES.under(shard)}


RETRY_TIMES: Topic[dict[str, int | None]] = Topic("absences", dict[str, int | None], _retry_times)
"""How long to wait for each of a shard's absent servers, since a front's clock may differ.

None means that it is absent no longer."""


@command("federation.write_off")
def write_off(
    shard: Shard, server: str, rooms: dict[str, Pdu | None], edus: list[DurableEdu]
) -> None:
    """Keep these for a server that is not keeping up. They were acknowledged, so all are kept."""
    absence = ABSENCES.get(shard, server) or Absence(stamp_ms(shard))
    absence.version = shard.next_position()
    for room_id, removal in rooms.items():
        if removal or OWED_ROOMS.get(shard, server, room_id) is None:
            OWED_ROOMS.put(shard, server, room_id, value=[removal] if removal else [])
    for edu in without_repeats(shard, server, edus):
        _park(shard, server, absence, edu)
    _save(shard, server, absence, is_news=not absence.wait_ms())


@operation("absences.seal_updates")
def seal_updates(
    shard: Shard, server: str, updates: list[DurableEdu]
) -> tuple[KeyBatch | None, bool]:
    """The batch to send next, and whether these are taken. They are not if one was open already."""
    if batch := OPEN_BATCHES.get(shard, server):
        return batch, False
    updates = without_repeats(shard, server, updates)
    # Another sender may have parked older ones, of which the caller has yet to hear.
    for update in updates:
        _supersede(shard, server, update)
    return seal(shard, server, updates), True


@operation("federation.without_room")
def without_room(shard: Shard, index: int, sender: str, sizes: dict[str, int]) -> list[str]:
    """The servers for which no more may be taken from this member, as it could not be kept.

    Servers that are gone for good must not shut a member out of the others. So only a member who
    has several of them at their limit is refused for all of the shard's.
    """
    most = int(most_for_one(shard, OUTBOUND) * SHARE_FOR_ONE_PAIR)
    if (PARKED_BYTES.get(shard, EVERYONE, sender) or 0) > FULL_PAIRS_FOR_ONE_SENDER * most:
        return list(sizes)

    def has_room_for(server: str, size: int) -> bool:
        if not (parked := PARKED_BYTES.get(shard, sender, server) or 0):
            return ABSENCES.get(shard, server) is None or make_room(shard, OUTBOUND, server, size)
        # With as much again to spare, so that the heaviest senders are refused first.
        return parked + size <= most and make_room(shard, OUTBOUND, server, parked + size)

    return [server for server, size in sizes.items() if not has_room_for(server, size)]


@operation("federation.owed_to")
def owed_to(shard: Shard, server: str) -> Owed:
    """The next part of what a server has missed. If that is nothing, its absence ends."""
    if batch := OPEN_BATCHES.get(shard, server):
        return Owed(batch)
    if rows := list(islice(PARKED_EDUS.under(shard, server), EDUS_PER_STEP)):
        del rows[how_many_fit([edu.json for _, edu in rows], EDUS_PER_STEP) :]
        edus = {int.from_bytes(key): edu for key, edu in rows}
        updates = {number: edus.pop(number) for number in list(edus) if edus[number].subject}
        for number in updates:
            _unpark(shard, server, number)
        return Owed(seal(shard, server, list(updates.values())), edus)
    owed = Owed(version=(ABSENCES.get(shard, server) or Absence(0)).version)
    for key, removal in OWED_ROOMS.under(shard, server):
        owed.rooms[parts_of(key, str)[0]] = removal[0] if removal else None
        shard.pause()
    if not owed.rooms and ABSENCES.get(shard, server):
        ABSENCES.delete(shard, server)
        PARKED_SUBJECTS.delete_under(shard, server)  # Format 5 also listed superseded ones.
        release(shard, OUTBOUND, server, ROW_BYTES)
        _publish(shard, server, None)
    return owed


@operation("federation.caught_up")
def caught_up(
    shard: Shard, server: str, rooms: list[str], edus: list[int], version: int = 0
) -> None:
    if absence := ABSENCES.get(shard, server):
        for room_id in rooms if version == absence.version else ():
            OWED_ROOMS.delete(shard, server, room_id)
        for number in edus:
            _unpark(shard, server, number)
        absence.since_ms, absence.rest_ms = stamp_ms(shard), 0
        _save(shard, server, absence, is_news=False)


@command("federation.postpone")
def postpone(shard: Shard, server: str) -> None:
    absence = ABSENCES.get(shard, server) or Absence(stamp_ms(shard))
    if wait_ms := absence.wait_ms():
        # The caller's copy is old, or another sender has just done this.
        _publish(shard, server, wait_ms)
        return
    retries = Backoff(FIRST_REST_MS / 1000, LONGEST_REST_MS / 1000)
    absence.rest_ms = round(retries.after(absence.rest_ms / 1000) * 1000)
    absence.retry_at_ms = now_ms() + absence.rest_ms
    _save(shard, server, absence, is_news=True)


@operation("federation.seen")
def seen(shard: Shard, server: str) -> None:
    """The server has made a request, so it is worth trying now."""
    if (absence := ABSENCES.get(shard, server)) and absence.retry_at_ms:
        absence.retry_at_ms = 0
        _save(shard, server, absence, is_news=True)


@expires(ABSENCES)
def _drop_stale_edus(shard: Shard, key: bytes, absence: Absence) -> None:
    [server] = parts_of(key, str)
    if absence.since_ms < ago_ms(shard, OWED_FOR_MS) and any(PARKED_EDUS.under(shard, server)):
        drop_stale(shard)  # Room keys outrank those.
    if is_crowded(shard, OUTBOUND):
        drop_parked(shard, server, ago_ms(shard, OWED_FOR_MS))


@deletes(OUTBOUND)
def drop_parked(shard: Shard, server: str, before_ms: int) -> None:
    """All the EDUs of a server that has been away since before that time."""
    while (absence := ABSENCES.get(shard, server)) and absence.since_ms < before_ms:
        if batch := OPEN_BATCHES.get(shard, server):
            key_updates.close_batch(shard, server, batch.sealed_ms)
        if not (oldest := list(islice(PARKED_EDUS.under(shard, server), EDUS_PER_STEP))):
            return
        for key, _ in oldest:
            _unpark(shard, server, int.from_bytes(key))
        shard.pause()


def count(shard: Shard, sender: str, server: str, size: int) -> None:
    """A negative size releases."""
    charge(shard, OUTBOUND, server, size)
    for key in (EVERYONE, sender), (sender, server):
        if total := (PARKED_BYTES.get(shard, *key) or 0) + size:
            PARKED_BYTES.put(shard, *key, value=total)
        else:
            PARKED_BYTES.delete(shard, *key)


def size_of(edu: DurableEdu) -> int:
    return ROW_BYTES + len(edu.json)


def _park(shard: Shard, server: str, absence: Absence, edu: DurableEdu) -> None:
    absence.last_parked += 1
    count(shard, edu.sender, server, size_of(edu))
    PARKED_BY_SENDER.put(shard, edu.sender, server, absence.last_parked, value=size_of(edu))
    if edu.subject:
        _supersede(shard, server, edu)
        PARKED_SUBJECTS.put(shard, server, edu.subject, value=absence.last_parked)
    PARKED_EDUS.put(shard, server, absence.last_parked, value=edu)


def _supersede(shard: Shard, server: str, update: DurableEdu) -> None:
    if (older := PARKED_SUBJECTS.get(shard, server, update.subject)) is not None:
        _unpark(shard, server, older)


def _unpark(shard: Shard, server: str, number: int) -> None:
    if edu := PARKED_EDUS.get(shard, server, number):
        PARKED_EDUS.delete(shard, server, number)
        # One that was parked before format 4 was never counted.
        if size := PARKED_BY_SENDER.get(shard, edu.sender, server, number):
            PARKED_BY_SENDER.delete(shard, edu.sender, server, number)
            count(shard, edu.sender, server, -size)
        if edu.subject and PARKED_SUBJECTS.get(shard, server, edu.subject) == number:
            PARKED_SUBJECTS.delete(shard, server, edu.subject)


def _save(shard: Shard, server: str, absence: Absence, is_news: bool) -> None:
    if ABSENCES.get(shard, server) is None:
        charge(shard, OUTBOUND, server, ROW_BYTES)
    ABSENCES.put(shard, server, value=absence)
    if is_news:
        _publish(shard, server, absence.wait_ms())


def _publish(shard: Shard, server: str, wait_ms: int | None) -> None:
    RETRY_TIMES.publish(shard, key_on_shard(shard.index, shard.host.shard_count), {server: wait_ms})
