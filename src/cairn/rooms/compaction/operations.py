"""What the budget governor, `cairn compact` and `cairn verify` ask of rooms.

All are harmless to repeat. One whose first argument is an integer runs on that shard.
"""

from contextlib import AbstractContextManager
from itertools import islice

from msgspec import Struct

from cairn.cluster.sealed.upkeep import free_dropped, seal_due_tables
from cairn.cluster.shard.migrating import finish_migration
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.protocol.errors import invalid_param, not_found
from cairn.protocol.names import StateKey
from cairn.rooms.compaction import cutting, expiry, undecided, verifying, worth
from cairn.rooms.compaction.expected_anchors import AwaitingAnchors, ExpectedAnchors
from cairn.rooms.compaction.verifying import MAX_PROBLEMS
from cairn.rooms.model import Checkpoint
from cairn.rooms.outbox import essentials
from cairn.rooms.registry import OpenRooms, require_room
from cairn.rooms.room import Room
from cairn.rooms.store import checkpoints, schema
from cairn.rooms.write import failures

MAX_ROWS = 1000
OLD_VERDICTS = 61
"""The migration that must read a room's messages before a cut frees them."""

DAMAGED = Table(55, "damaged rooms", Retention(Keep.FLOOR, "Until the room passes a check."))


class Compaction(Struct):
    room_id: str
    events: int
    """How many the cut moved past, or would. State events among them are kept."""
    message_bytes: int
    """An estimate of the JSON dropped, before packing."""
    checkpoint: Checkpoint | None
    """The new one. None for a dry run, and if there was nothing to cut."""


class Verification(Struct):
    room_id: str
    checkpoints: int
    events: int
    problems: list[str]


@operation("compaction.compact_room")
def compact_room(
    shard: Shard,
    room_id: str,
    keep_newest: int | None = None,
    before_ms: int | None = None,
    dry_run: bool = False,
) -> Compaction:
    """Cut off what arrived before a time, to the second, but for the newest events.

    With neither limit it cuts everything. `history.min_age` is for the caller to apply.
    """
    return compact(shard, room_id, keep_newest, before_ms, dry_run, is_ordered=False)


def compact(
    shard: Shard,
    room_id: str,
    keep_newest: int | None,
    before_ms: int | None,
    dry_run: bool,
    is_ordered: bool,
) -> Compaction:
    """`is_ordered`: the operator wants these messages gone, however little space that frees."""
    if keep_newest is not None and keep_newest < 0:
        raise invalid_param("The number of events to keep cannot be negative")
    if require_room(shard, room_id).head.has_old_verdicts:
        finish_migration(shard, OLD_VERDICTS)
    room = require_room(shard, room_id)
    room.events.check_stamps()
    if room.head.last - room.head.swept < (keep_newest or 0) and room.head.swept == room.head.cut:
        return Compaction(room_id, 0, 0, None)
    with compacting(room), shard.in_background():
        cutting.sweep(room)
        cut = cutting.choose_cut(room, keep_newest, before_ms)
        report = Compaction(room_id, cut - room.head.cut, cutting.freed_bytes(room, cut), None)
        if report.events and not dry_run:
            essentials.list_state(room, cut)
            if not is_ordered:
                worth.require_worth(room, cut)
            worth.forget_refusal(room)
            undecided.warn_if_passed(room, cut)
            report.checkpoint = _cut_in_steps(room, cut)
    return report


def _cut_in_steps(room: Room, goal: int) -> Checkpoint:
    while True:
        cut, packs = worth.next_step(room, goal)
        with failures.guarded(room.shard, (room.room_id, "cut")):
            checkpoint = cutting.make_cut(room, cut, packs)
        if cut == goal:
            return checkpoint
        seal_due_tables(room.shard)
        free_dropped(room.shard)


@operation("compaction.expire_anchors")
def expire_anchors(shard: Shard, room_id: str, before_ms: int, dry_run: bool = False) -> int:
    """Drop the anchors of compacted messages. Gives how many events the horizon passed."""
    room = require_room(shard, room_id)
    with compacting(room):
        if not dry_run:
            with shard.in_background():
                expiry.forget_overtaken(room, before_ms)
                cutting.release_pins(room)
        passed = (horizon := expiry.choose_horizon(room, before_ms)) - room.head.horizon
        if passed and not dry_run:
            expiry.expire(room, horizon)
    return passed


@operation("compaction.reclaim_anchors")
def reclaim_anchors(shard: Shard, index: int) -> None:
    """Give back the space of expired anchors now. It rewrites all of the shard's anchors."""
    schema.ANCHORS.sweep(shard)
    schema.RECORDS.sweep(shard)


@operation("compaction.verify_room")
def verify_room(
    shard: Shard, room_id: str, every_digest: bool = False, defers_anchors: bool = False
) -> Verification:
    """Unless `every_digest`, only the latest checkpoint's is recomputed.

    `defers_anchors`: the caller goes on to `verify_further` for the rest of a long timeline, and
    then to `verify_anchors`, which compares the anchors far sooner.
    """
    room = require_room(shard, room_id)
    with compacting(room), shard.in_background(), verifying.reading_ahead(room):
        deferred = ExpectedAnchors() if defers_anchors else None
        problems = list(islice(verifying.problems(room, every_digest, deferred), MAX_PROBLEMS))
        if deferred:
            shard.local(AwaitingAnchors)[room.prefix] = deferred
        if problems:
            DAMAGED.put(shard, room_id.encode(), b"")
        elif DAMAGED.get(shard, room_id.encode()) is not None:
            DAMAGED.delete(shard, room_id.encode())
        return Verification(room_id, room.head.checkpoints, room.last_number, problems)


@operation("compaction.list_checkpoints")
def list_checkpoints(shard: Shard, room_id: str, after: int = 0) -> list[Checkpoint]:
    chain = checkpoints.chain(require_room(shard, room_id))
    return list(islice(chain, max(0, after), max(0, after) + MAX_ROWS))


@operation("compaction.checkpoint_state")
def checkpoint_state(
    shard: Shard, room_id: str, number: int, after: StateKey | None = None, limit: int = MAX_ROWS
) -> list[tuple[StateKey, str]]:
    """A page of the keys and event IDs that a checkpoint's digest covers. Empty only at the end."""
    room = require_room(shard, room_id)
    checkpoint = next((each for each in checkpoints.chain(room) if each.number == number), None)
    if checkpoint is None:
        raise not_found("The room has no such checkpoint")
    page, items = [], room.state_items(checkpoint.state, after=after)
    with shard.in_background():
        for key, event in islice(items, min(limit, MAX_ROWS)):
            # The current state has its IDs at hand. Any other takes unpacking a block.
            newest = room.history.newest(key)
            page.append((key, newest.event_id if newest.number == event else room.event_id(event)))
            shard.pause()
    return page


@job(30.0, queue=cutting.UNSWEPT)
def finish_cuts(shard: Shard) -> None:
    for prefix, _ in cutting.UNSWEPT.under(shard):
        room = shard.local(OpenRooms).by_prefix(prefix)
        with compacting(room):
            cutting.sweep(room)


def compacting(room: Room) -> AbstractContextManager[None]:
    return room.shard.lock(("compacting", room.prefix))
