"""Which rooms each sliding-sync connection has been sent, so that any front can carry it on.

It is kept on the user's shard, and written only when a window changes. A few are kept for each
connection, since a reply may be lost, and a request that was given up may still be running.
"""

import msgspec

from cairn.accounts.pool import Kind, assured
from cairn.accounts.quotas import MeasuredQuota
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import FLOOR
from cairn.cluster.shard.eras import era_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, key_of
from cairn.protocol.errors import too_large
from cairn.rooms.sync.missed_redactions import Owed
from cairn.rooms.views.news import View

LIFETIME_MS = 7 * 86_400_000
MAX_PER_USER = 64
SPARE_WINDOWS = 2


class Window(msgspec.Struct, array_like=True):
    views: list[View] = []
    rooms: dict[str, int] = {}
    """Each room with the index of its view."""
    absent: dict[str, Owed] = {}
    """Rooms that have left it, with the redactions that they are owed on their return."""
    began: dict[int, int] = {}
    """By shard, the connection's first position. A room that it has never had is owed the rest."""


class _Row(msgspec.Struct, array_like=True):
    stored_ms: int
    windows: dict[int, msgspec.Raw]


WINDOWS = Records(
    78,
    "sliding sync windows",
    _Row,
    Retention(
        Keep.EXPIRES,
        f"Seven days, for a user's last {MAX_PER_USER} connections, up to 32 MiB.",
        (FLOOR,),
        Lifetime(LIFETIME_MS, lambda row: row.stored_ms),
    ),
)
QUOTA = MeasuredQuota.of(Kind("sliding sync windows", WINDOWS.table), 32 << 20, share=0.02)
_decode = msgspec.msgpack.Decoder(Window).decode


@operation("rooms.load_window")
def load_window(shard: Shard, user_id: str, connection: str, number: int) -> Window | None:
    row = WINDOWS.get(shard, user_id, connection)
    return _decode(row.windows[number]) if row and number in row.windows else None


@operation("rooms.store_window")
def store_window(
    shard: Shard, user_id: str, connection: str, base: int, window: Window
) -> tuple[int, int]:
    """Returns the window's number and its era. `base` is that of the one it follows."""
    encoded, limit = msgspec.msgpack.encode(window), QUOTA.quota.limit(shard)
    if len(encoded) > limit // 2:
        raise too_large("This connection asks for too much state, or too many rooms")
    has_room = QUOTA.has_room(shard, user_id, len(encoded))
    row = WINDOWS.get(shard, user_id, connection)
    windows = row.windows if row else {}
    before = sum(map(len, windows.values()))
    kept = {base, *sorted(windows)[-SPARE_WINDOWS:]}
    windows = {number: stored for number, stored in windows.items() if number in kept}
    growth = sum(map(len, windows.values())) + len(encoded) - before
    if not QUOTA.kind.has_room(shard, user_id, growth):
        has_room, limit = False, assured(shard)
        if len(encoded) > limit:
            raise QUOTA.kind.refusal()
    number = shard.next_position()
    windows[number] = msgspec.Raw(encoded)
    WINDOWS.put(shard, user_id, connection, value=_Row(stamp_ms(shard), windows))
    if row is None or not has_room:
        _forget_oldest(shard, user_id, key_of(user_id, connection), limit)
    return number, era_of(shard)


def _forget_oldest(shard: Shard, user_id: str, spared: bytes, room_bytes: int) -> None:
    rows = WINDOWS.table.under(shard, key_of(user_id))
    ages = [(key == spared, WINDOWS.decode(row).stored_ms, key, len(row)) for key, row in rows]
    for count, (is_spared, _, key, size) in enumerate(sorted(ages, reverse=True), 1):
        room_bytes -= size
        if not is_spared and (count > MAX_PER_USER or room_bytes < 0):
            WINDOWS.table.delete(shard, key)
