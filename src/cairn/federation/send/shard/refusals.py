"""What a server keeps refusing while it takes other things. That steps aside, and is tried again.

Each row lives on the shard of the server's name. Nothing reports a success, so a row that has been
handed back for sending is forgotten unless it is refused again.
"""

import logging
from hashlib import blake2b

from msgspec import Struct

from cairn.accounts.cross_signing import MASTER, SELF_SIGNING, signing_keys_of
from cairn.accounts.device_lists import SIGNING_UPDATE
from cairn.cluster.budget.reservations import deletes
from cairn.cluster.outbox import post
from cairn.cluster.shard.ages import aged_ms, ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.federation.send.shard import absences
from cairn.federation.send.shard.absences import (
    ABSENCES,
    FIRST_REST_MS,
    LONGEST_REST_MS,
    OWED_ROOMS,
    PARKED_SUBJECTS,
)
from cairn.protocol.canonical import decode_object
from cairn.rooms.outbox.debts import DEBTS, OWED_FOR_MS, doubts_of, replay_start, settle
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.rooms.outbox.undelivered import first_recent
from cairn.rooms.registry import open_room

logger = logging.getLogger(__name__)


class Refused(Struct, array_like=True):
    since_ms: int
    place: int
    """In the shard's stream, so that they go back in the order in which they came."""
    edu: DurableEdu | None
    """None for an event. Its room is caught up again, and the server pulls what it lacks."""
    due_ms: int = 0
    is_handed_back: bool = False


REFUSED = Records(
    161, "refused items", Refused, Retention(Keep.EXPIRES, "For 30 days.", (OUTBOUND,))
)
"""By server, and the room's ID or a digest of the EDU."""


@operation("federation.refusals.set_aside", is_postable=True)
def set_aside(shard: Shard, server: str, rooms: list[str], edus: list[DurableEdu]) -> None:
    items: dict[str, DurableEdu | None] = dict.fromkeys(rooms)
    for edu in edus:
        name = blake2b(edu.json, digest_size=16).hexdigest()
        items[name] = DurableEdu([server], edu.json, edu.subject, edu.sender)
    for name, item in items.items():
        if (row := REFUSED.get(shard, server, name)) is None:
            row = Refused(stamp_ms(shard), shard.next_position(), item)
            _count(shard, server, row, 1)
        now_ms = aged_ms(shard)
        if row.is_handed_back or not row.due_ms:  # Or a busy room would put its try off for ever.
            row.due_ms = now_ms + min(max(now_ms - row.since_ms, FIRST_REST_MS), LONGEST_REST_MS)
            row.is_handed_back = False
            REFUSED.put(shard, server, name, value=row)


@operation("refusals.try_now", is_postable=True)
def try_now(shard: Shard, server: str, room_id: str) -> None:
    """The server is working on the room again, so its events need not wait for their next try."""
    if (row := REFUSED.get(shard, server, room_id)) and not row.is_handed_back:
        _follow_up(shard, server, room_id, row)


@job(FIRST_REST_MS / 3000, queue=REFUSED.table)
def try_again(shard: Shard) -> None:
    due: list[tuple[int, str, str]] = []
    for key, row in REFUSED.under(shard):
        if row.due_ms <= aged_ms(shard):
            server, name = parts_of(key, str, str)
            due.append((row.place, server, name))
        shard.pause()
    for _, server, name in sorted(due):
        if (known := REFUSED.get(shard, server, name)) and known.due_ms <= aged_ms(shard):
            _follow_up(shard, server, name, known)
        shard.pause()


def _follow_up(shard: Shard, server: str, name: str, row: Refused) -> None:
    if row.is_handed_back:
        if ABSENCES.get(shard, server) is None:
            _forget(shard, server, name, row)
            return
    elif row.since_ms < ago_ms(shard, OWED_FOR_MS):
        logger.warning("%s has refused an item for 30 days, so it is dropped", server)
        _forget(shard, server, name, row)
        if row.edu is None:
            post(shard, give_up_old_events, name, server)
        return
    elif row.edu is None:
        absences.write_off(shard, server, {name: None}, [])
    elif row.edu.subject.startswith(SIGNING_UPDATE):
        post(shard, hand_back_if_current, row.edu.sender, row.edu)
    else:
        hand_back(shard, server, row.edu)
    row.due_ms, row.is_handed_back = aged_ms(shard) + 4 * FIRST_REST_MS, True
    REFUSED.put(shard, server, name, value=row)


@operation("refusals.give_up_old_events", is_postable=True)
def give_up_old_events(shard: Shard, room_id: str, server: str) -> None:
    """A room's events share one row, so the tries begin afresh for any under 30 days old."""
    if any(doubts_of(shard, room_id, server)):
        post(shard, set_aside, server, [room_id], [])
    room = open_room(shard, room_id)
    recent = first_recent(room) if room else None
    if (first := DEBTS.get(shard, room_id, server)) is None or replay_start(shard, room_id, server):
        return
    if recent:
        DEBTS.put(shard, room_id, server, value=max(first, recent))
        post(shard, set_aside, server, [room_id], [])
    else:
        settle(shard, room_id, server)


@operation("federation.refusals.hand_back", is_postable=True)
def hand_back(shard: Shard, server: str, edu: DurableEdu) -> None:
    if PARKED_SUBJECTS.get(shard, server, edu.subject) is None:  # Or a newer one is waiting.
        absences.write_off(shard, server, {}, [edu])


@operation("federation.refusals.hand_back_if_current", is_postable=True)
def hand_back_if_current(shard: Shard, user_id: str, edu: DurableEdu) -> None:
    """Nothing in an update of cross-signing keys would show its receiver that it is stale."""
    told, held = decode_object(edu.json)["content"], signing_keys_of(shard, user_id)
    if all(told.get(f"{usage}_key") == held.get(usage) for usage in (MASTER, SELF_SIGNING)):
        post(shard, hand_back, edu.servers[0], edu)


@deletes(OUTBOUND)
def _free(shard: Shard, server: str, before_ms: int) -> None:
    for key, _ in REFUSED.under(shard, server):
        [name] = parts_of(key, str)
        if (row := REFUSED.get(shard, server, name)) and row.since_ms < before_ms:
            _forget(shard, server, name, row)
            if row.edu is None and OWED_ROOMS.get(shard, server, name) is None:
                post(shard, settle, name, server)
        shard.pause()


def _forget(shard: Shard, server: str, name: str, row: Refused) -> None:
    REFUSED.delete(shard, server, name)
    _count(shard, server, row, -1)


def _count(shard: Shard, server: str, row: Refused, sign: int) -> None:
    edu = row.edu or DurableEdu([], b"", "")
    absences.count(shard, edu.sender, server, sign * absences.size_of(edu))
