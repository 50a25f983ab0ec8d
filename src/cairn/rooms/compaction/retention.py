"""The operator's rules for single rooms: keep only so long, or never compact for space."""

import logging
from contextlib import suppress

from msgspec import Struct

from cairn.cluster.budget.agreed import cluster_of
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import redact_event
from cairn.rooms import pins
from cairn.rooms.compaction.causes import SINGLED_OUT, compact_one_room
from cairn.rooms.compaction.operations import Compaction, compact
from cairn.rooms.compaction.settings import agreed_history
from cairn.rooms.compaction.worth import NotWorthIt
from cairn.rooms.outbox import undelivered
from cairn.rooms.outbox.debts import DEBTS, OWED_FOR_MS, RETURNS
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room
from cairn.runtime.clock import now_ms

logger = logging.getLogger(__name__)

DAY_MS = 86_400_000


class RoomRule(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    is_exempt: bool = False
    max_age_ms: int | None = None


RULES = Records(202, "room retention rules", RoomRule, Retention(Keep.FLOOR, "Until removed."))


def retention_of(shard: Shard, room_id: str) -> RoomRule:
    return RULES.get(shard, room_id) or RoomRule()


@command("compaction.set_rule")
def set_rule(shard: Shard, room_id: str, rule: RoomRule) -> None:
    require_room(shard, room_id)
    if rule == RoomRule():
        RULES.delete(shard, room_id)
    else:
        RULES.put(shard, room_id, value=rule)


@operation("compaction.read_rule")
def read_rule(shard: Shard, room_id: str) -> RoomRule:
    require_room(shard, room_id)
    return retention_of(shard, room_id)


@operation("compaction.list_rules")
def list_rules(shard: Shard, index: int) -> dict[str, RoomRule]:
    return {parts_of(key, str)[0]: rule for key, rule in RULES.under(shard)}


@operation("compaction.compact_unless_exempt")
def compact_unless_exempt(
    shard: Shard, room_id: str, keep_newest: int | None, before_ms: int | None, dry_run: bool
) -> Compaction:
    """For those who go through a list of rooms, which may be long out of date."""
    return _unless_exempt(shard, room_id, keep_newest, before_ms, dry_run, is_ordered=False)


@operation("compaction.compact_with_all")
def compact_with_all(
    shard: Shard, room_id: str, keep_newest: int | None, before_ms: int | None, dry_run: bool
) -> Compaction:
    """The same for `cairn compact`."""
    return _unless_exempt(shard, room_id, keep_newest, before_ms, dry_run, is_ordered=True)


def _unless_exempt(
    shard: Shard,
    room_id: str,
    keep_newest: int | None,
    before_ms: int | None,
    dry_run: bool,
    is_ordered: bool,
) -> Compaction:
    if retention_of(shard, room_id).is_exempt:
        return Compaction(room_id, 0, 0, None)
    try:
        done = compact(shard, room_id, keep_newest, before_ms, dry_run, is_ordered)
    except NotWorthIt as refusal:
        logger.warning("%s was passed over: %s", room_id, refusal.message)
        return Compaction(room_id, 0, 0, None)
    if done.checkpoint:
        SINGLED_OUT.delete(shard, room_id)
    return done


@job(10.0, queue=RULES.table)
def apply_rules(shard: Shard) -> None:
    """Checkpoints are kept for ever, so a room gets one a day, or one per age limit if less."""
    grace_ms = agreed_history(cluster_of(shard), shard.settings).delivery_grace_ms()
    for room_id, rule in list_rules(shard, shard.index).items():
        if rule.max_age_ms is not None and (room := open_room(shard, room_id)):
            last = room.checkpoint
            if last is None or abs(now_ms() - last.created_ts) > min(DAY_MS, rule.max_age_ms):
                age_ms = max(rule.max_age_ms, grace_ms)
                with suppress(MatrixError):  # A room that refuses must not hold up the rest.
                    compact_one_room(shard, room_id, None, ago_ms(shard, age_ms), False)
            undelivered.drop_older(shard, room_id, rule.max_age_ms)
            _empty_held(room, rule.max_age_ms)
        shard.pause()


def _empty_held(room: Room, age_ms: int) -> None:
    """Other servers need only the redacted form of what a cut holds for them. Pauses.

    While a server is away, they keep their text for as long as its copies do.
    """
    shard = room.shard
    is_owed = any(DEBTS.under(shard, room.room_id)) or any(RETURNS.under(shard, room.room_id))
    last_old = room.events.last_at_time(ago_ms(shard, age_ms) // 1000)
    last_stale = room.events.last_at_time(ago_ms(shard, max(age_ms, OWED_FOR_MS)) // 1000)
    for number in pins.held(room):
        is_due = number <= (last_stale if is_owed else last_old)
        entry = room.entry(number) if is_due and not pins.is_for_members(room, number) else None
        if entry and entry.event.state_key is None and not entry.event.redacts:
            emptied = redact_event(entry.event, room.version)
            if emptied.content != entry.event.content:
                with room.writing():
                    if room.entry(number):  # A cut may have let it go meanwhile.
                        room.events.replace_body(room.events.kept_record(number), emptied)
        shard.pause()
