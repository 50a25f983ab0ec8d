"""Receipts from remote users whose join the room has not judged yet.

The join may be in the inbox, waiting for a parent or a key, or still on its way from the server
that took it. The sender never repeats a receipt, so each waits here for its reader.
"""

from functools import partial

import msgspec

from cairn.cluster.budget import reservations
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, INBOX, STRANGERS, BudgetClass
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Age, Keep, Lifetime, Records, Retention, key_of, parts_of
from cairn.protocol.identifiers import server_of
from cairn.rooms.views.updates import Receipt
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

LIFETIME_MS = 30 * DAY_MS
"""As long as the inbox keeps a join."""
MAX_THREADS = 20
"""For each reader, as all of them are applied in the step that stores the join."""
ROW_BYTES = 100
OVERDRAFT_SHARE = 1 / 4
"""Of the shard's own part of the class."""


class _Waiting(msgspec.Struct, array_like=True):
    receipts: list[Receipt]
    payer: Payer
    since_ms: int

    def size(self, room_id: str) -> int:
        names = (len(r.user_id) + len(r.thread_id) + len(r.event_id) for r in self.receipts)
        return ROW_BYTES + len(room_id) + len(self.payer.owner) + 2 * sum(names)


_CLASSES = (INBOX, STRANGERS)
WAITING = Records(
    139,
    "receipts awaiting a join",
    _Waiting,
    Retention(
        Keep.QUEUE,
        "Until the reader joins, for up to 30 days.",
        _CLASSES,
        Lifetime(LIFETIME_MS, lambda waiting: waiting.since_ms, Age.RUNNING),
    ),
)
"""By room and reader."""
_KNOWN = MemoryClass("rooms with early receipts", 4 * MIB)


class _Rooms:
    def __init__(self, shard: Shard) -> None:
        self.may_have_rows: Cache[str, bool] = Cache(_KNOWN)
        """Every join asks, and most rooms never have any."""


def hold(shard: Shard, room_id: str, receipt: Receipt, is_server_in_room: bool) -> bool:
    """Receipts may overdraw a share that events have filled. False if that is used up too."""
    user_id = receipt.user_id
    known = WAITING.get(shard, room_id, user_id)
    others = (
        [each for each in known.receipts if each.thread_id != receipt.thread_id] if known else []
    )
    payer = Payer((INBOX if is_server_in_room else STRANGERS).name, server_of(user_id))
    waiting = _Waiting([*others, receipt][-MAX_THREADS:], payer, stamp_ms(shard))
    size = waiting.size(room_id)
    overdraft = int(reservations.own_part(shard, payer.budget_class) * OVERDRAFT_SHARE)
    if reservations.is_overdrawn(shard, payer.budget_class, payer.owner, size - overdraft):
        return False
    take(shard, room_id, user_id)
    WAITING.put(shard, room_id, user_id, value=waiting)
    shard.local(_Rooms).may_have_rows[room_id] = True
    payer.charge(shard, size)
    return True


def take(shard: Shard, room_id: str, user_id: str) -> list[Receipt]:
    known = shard.local(_Rooms).may_have_rows
    if (may_have_rows := known.get(room_id)) is None:
        rows = WAITING.table.under(shard, key_of(room_id), page_rows=1)
        may_have_rows = known[room_id] = any(rows)
    if not may_have_rows or (waiting := WAITING.get(shard, room_id, user_id)) is None:
        return []
    WAITING.delete(shard, room_id, user_id)
    waiting.payer.charge(shard, -waiting.size(room_id))
    return waiting.receipts


@expires(WAITING)
def _expire(shard: Shard, key: bytes, waiting: _Waiting) -> None:
    take(shard, *parts_of(key, str, str))


def _free(budget_class: BudgetClass, shard: Shard, owner: str, before_ms: int) -> None:
    if before_ms <= ago_ms(shard, LIFETIME_MS):  # Anything older has expired.
        return
    payer = Payer(budget_class.name, owner)
    for key, _ in WAITING.under(shard):
        waiting = WAITING.get(shard, *(place := parts_of(key, str, str)))
        if waiting and waiting.since_ms < before_ms and waiting.payer == payer:
            take(shard, *place)
        shard.pause()


for _each in _CLASSES:
    reservations.deletes(_each)(partial(_free, _each))
