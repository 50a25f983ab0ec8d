"""Dropping what has waited in an inbox for too long, or what the operator frees."""

import logging

from cairn.cluster.budget.reservations import deletes, is_crowded
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.budget_classes import DAY_MS, INBOX, STRANGERS, BudgetClass
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Table, key_of, parts_of
from cairn.rooms.inbox import rows
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.inbox.rows import EVENTS, TRAY_BYTES, UNVERIFIED
from cairn.rooms.registry import open_room
from cairn.rooms.write.redactions import is_awaited

logger = logging.getLogger(__name__)

LIFETIME_MS = 30 * DAY_MS


def expire(
    shard: Shard, room_id: str, origin: str, before_ms: int, only: BudgetClass | None = None
) -> None:
    """Drop a tray's older rows: those of one class, or else all that may go. Pauses."""
    inbox, dropped = shard.local(Inbox), 0
    for table in (EVENTS, UNVERIFIED):
        for key, _ in table.under(shard, key_of(room_id, origin)):
            row = inbox.stamped(table, key, room_id, origin)
            if row and rows.stored_ms(row) < before_ms and (held_in := rows.class_of(row)):
                is_due = held_in is only if only else not _is_kept(shard, table, key, held_in)
                if is_due:
                    _drop(inbox, table, key)
                    dropped += 1
            shard.pause()
    if dropped:
        logger.warning(
            "Dropped %d events from %s in %s that still lacked a parent or a key",
            dropped,
            origin,
            room_id,
        )


def _is_kept(shard: Shard, table: Table, key: bytes, budget_class: BudgetClass) -> bool:
    """Past its lifetime. What was acknowledged, and nobody has seen, goes only for space."""
    if is_crowded(shard, budget_class):
        return False
    kinds = (str, str, str) if table is UNVERIFIED else (str, str, int, str)
    room_id, *_, event_id = parts_of(key, *kinds)
    if (room := open_room(shard, room_id)) is None or not room.is_joined:
        return False
    record = room.events.find(event_id)
    return not (record and record.has_place) and not is_awaited(room, event_id)


def _drop(inbox: Inbox, table: Table, key: bytes) -> None:
    if table is UNVERIFIED:
        inbox.remove_unverified(*parts_of(key, str, str, str))
    else:
        inbox.discard(*parts_of(key, str, str, int, str))


@expires(TRAY_BYTES)
def _expire_tray(shard: Shard, key: bytes, size: int) -> None:
    room_id, origin = parts_of(key, str, str)
    expire(shard, room_id, origin, ago_ms(shard, LIFETIME_MS))


@deletes(INBOX)
def _free_inbox(shard: Shard, owner: str, before_ms: int) -> None:
    _free(shard, INBOX, owner, before_ms)


@deletes(STRANGERS)
def _free_strangers(shard: Shard, owner: str, before_ms: int) -> None:
    _free(shard, STRANGERS, owner, before_ms)


def _free(shard: Shard, budget_class: BudgetClass, origin: str, before_ms: int) -> None:
    for room_id in shard.local(Inbox).rooms_of(origin):
        expire(shard, room_id, origin, before_ms, budget_class)
