"""What a room owes to servers that have been written off.

On its return such a server gets the room's newest events, and fetches what it wants of the rest.
That would not bring it a redaction of something that it holds, or the news that it was put out.
So a room lists those two kinds, and keeps them through cuts while any server may be owed them.
Nor could it fetch what has been compacted since, for which see `undelivered`.
"""

from collections.abc import Iterator

from msgspec import Struct

from cairn.cluster.budget.classes import DAY_MS, WORKING
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.operations import operation, postable
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of

OWED_FOR_MS = 30 * DAY_MS
"""How long anything is kept for a server that is away."""


class Essential(Struct, array_like=True, gc=False):
    sent_ms: int
    server: str
    """Whose user the event removes. Empty for a redaction, which is for every server."""


ESSENTIALS = Records(
    128,
    "redactions and removals sent",
    Essential,
    Retention(Keep.COMPACTED, "Dropped at a cut, unless it is owed and under 30 days old."),
)
"""By room and event number."""
DEBTS = Records(
    129, "debts of rooms", int, Retention(Keep.QUEUE, "Until the server is caught up.", (WORKING,))
)
"""By room and server: the number of the first event that the server missed."""


@operation
def owe(shard: Shard, index: int, server: str, first_missed: dict[str, int]) -> None:
    for room_id, number in first_missed.items():
        if (known := DEBTS.get(shard, room_id, server)) is None or number < known:
            DEBTS.put(shard, room_id, server, value=number)


@operation
def pay(shard: Shard, room_id: str, server: str, through: int) -> None:
    """So that a long catch-up which fails need not start again."""
    if (first_missed := DEBTS.get(shard, room_id, server)) is not None and first_missed <= through:
        DEBTS.put(shard, room_id, server, value=through + 1)


@postable("rooms.debts.settle")
@operation
def settle(shard: Shard, room_id: str, server: str) -> None:
    DEBTS.delete(shard, room_id, server)


def essentials_for(
    shard: Shard, room_id: str, server: str, after: int
) -> Iterator[tuple[int, Essential]]:
    """Those that the server has missed, by rising number. Pauses."""
    if (first_missed := DEBTS.get(shard, room_id, server)) is not None:
        for key, each in ESSENTIALS.under(shard, room_id, start=(max(first_missed, after + 1),)):
            if each.server in ("", server):
                yield int.from_bytes(key), each
            shard.pause()


def essentials_owed(shard: Shard, room_id: str, cut: int, in_log_from: int | None) -> Iterator[int]:
    """Those that a server may still be owed. It forgets the others up to the cut, and pauses.

    `in_log_from` is the room's oldest event in the outbound log, which may yet become a debt.
    """
    debts = {parts_of(key, str)[0]: number for key, number in DEBTS.under(shard, room_id)}
    if debts:
        debts[""] = min(debts.values())
    for key, each in ESSENTIALS.under(shard, room_id):
        number = int.from_bytes(key)
        is_in_log = in_log_from is not None and number >= in_log_from
        is_missed = debts.get(each.server, number + 1) <= number
        if is_in_log or (is_missed and each.sent_ms > aged_ms(shard) - OWED_FOR_MS):
            yield number
        elif number <= cut:
            ESSENTIALS.delete(shard, room_id, number)
        shard.pause()
