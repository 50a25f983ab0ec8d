"""The beginning and the end of a shard's import, and the rows that last only between them."""

import enum
from collections import Counter

import msgspec
from msgspec import Struct

from cairn.cluster.outbox import COUNTS, OUTBOX
from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.eras import Eras
from cairn.cluster.shard.import_phase import IMPORTING, is_importing, set_importing
from cairn.cluster.shard.operations import OPERATIONS, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError
from cairn.rooms.model import StateVersion
from cairn.rooms.store.imported_places import Backfilled

NOTHING_BACKFILLED: Backfilled = (-(2**63), 0)


class Trunk(enum.IntEnum):
    """What moves a room's current state."""

    FOLLOWS_EVENTS = 0
    """The source has no current state this early, as before our join. Each event's stands in."""
    IS_TOLD = 1
    IS_LEAVING = 2


class RoomCursor(Struct, array_like=True):
    """How far a room has been copied. It is committed with each step."""

    stream: int = 0
    """Steps before this position are done."""
    live: int = 0
    """The position of the last live event."""
    backfilled: Backfilled = NOTHING_BACKFILLED
    trunk: Trunk = Trunk.FOLLOWS_EVENTS
    group: int = 0
    """That of the last event, which is `state`."""
    state: StateVersion = 0


UNTIL_CUTOVER = Retention(Keep.FLOOR, "Until the cutover from Synapse.")
ROOM_CURSORS = Records(593, "cursors of imported rooms", RoomCursor, UNTIL_CUTOVER)
GROUPS = SealedTable(594, "imported states", UNTIL_CUTOVER)
"""The state version of each of the source's groups."""
LEFT_OUT_EVENTS = Records(595, "events left out of an import", bool, UNTIL_CUTOVER)
"""By room and event ID: those that the source names, but holds in no usable form."""
LATEST_RUN = Records(710, "latest run of an import", int, UNTIL_CUTOVER)


def require_importing(shard: Shard) -> None:
    """A call that comes late must not undo what members have done since."""
    if not is_importing(shard):
        raise MatrixError(409, "M_UNKNOWN", "No move from Synapse is under way")


@operation("importing.begin")
def begin_import(shard: Shard, index: int, run: int, last_position: int) -> None:
    """To-device messages keep the source's positions, up to that last."""
    if IMPORTING.get(shard) is False:
        return
    shard.local(Eras).start_after(last_position)
    set_importing(shard, True)
    LATEST_RUN.put(shard, value=max(run, LATEST_RUN.get(shard) or 0))


@operation("importing.call_in_run")
def call_in_run(shard: Shard, index: int, run: int, name: str, arguments: bytes) -> bytes:
    """A command that was paused must not wake, and write what it read over something newer."""
    require_importing(shard)
    if run != LATEST_RUN.get(shard):
        raise MatrixError(409, "M_UNKNOWN", "A later cairn move has taken over from this one")
    called = OPERATIONS[name]
    return msgspec.msgpack.encode(called(shard, *called.decode_arguments(msgspec.Raw(arguments))))


@operation("importing.count_posts")
def count_posts(shard: Shard, index: int) -> int | None:
    """How many messages the shard has sent to others. None while any is still on its way."""
    if any(OUTBOX.under(shard)):
        return None
    return sum(count for _, count in COUNTS.under(shard, "sent"))


@operation("importing.leave_out")
def leave_out(shard: Shard, room_id: str, event_ids: list[str]) -> None:
    require_importing(shard)
    for event_id in event_ids:
        LEFT_OUT_EVENTS.put(shard, room_id, event_id, value=True)


@operation("importing.count_left_out")
def count_left_out(shard: Shard, index: int) -> dict[str, int]:
    """By room."""
    counts = Counter[str]()
    for key, _ in LEFT_OUT_EVENTS.under(shard):
        counts[parts_of(key, str)[0]] += 1
        shard.pause()
    return counts
