"""The beginning of a to-device message that is too large for one row, or for one commit.

The parts are written first, and paid for meanwhile. The message's own row then takes them over.
"""

from msgspec import Struct

from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import STRANGERS, TO_DEVICE
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Age, Keep, Lifetime, Records, Retention, Table, key_of
from cairn.runtime.errors import Unavailable

PART_BYTES = 1 << 20
UNFINISHED_LIFETIME_MS = 600_000


class Parts(Struct, array_like=True, frozen=True):
    number: int
    size: int

    def read(self, shard: Shard) -> bytes:
        text = b"".join(PARTS.get(shard, key) or b"" for key in self.row_keys())
        if len(text) != self.size:
            raise RuntimeError("A to-device message lacks a part")
        return text

    def delete(self, shard: Shard) -> None:
        for key in self.row_keys():
            PARTS.delete(shard, key)

    def row_keys(self) -> list[bytes]:
        return [key_of(self.number, start) for start in range(0, self.size, PART_BYTES)]


class Unfinished(Struct, array_like=True):
    began_ms: int
    payer: Payer
    parts: Parts


_CLASSES = (TO_DEVICE, STRANGERS)
PARTS = Table(
    1640, "parts of to-device messages", Retention(Keep.QUEUE, "With their message.", _CLASSES)
)
UNFINISHED = Records(
    1641,
    "unfinished to-device messages",
    Unfinished,
    Retention(
        Keep.EXPIRES,
        "Ten minutes.",
        _CLASSES,
        Lifetime(UNFINISHED_LIFETIME_MS, lambda row: row.began_ms, Age.RUNNING),
    ),
)
"""By the name of the delivery."""


def write_parts(shard: Shard, name: bytes, text: bytes, payer: Payer) -> Parts:
    """It pauses. Before the next pause, the caller must charge for the parts or delete them."""
    discard_unfinished(shard, name)
    mine = Unfinished(stamp_ms(shard), payer, parts := Parts(shard.next_position(), len(text)))
    UNFINISHED.put(shard, name.hex(), value=mine)
    payer.charge(shard, parts.size)
    for index, key in enumerate(parts.row_keys()):
        PARTS.put(shard, key, text[index * PART_BYTES : (index + 1) * PART_BYTES])
        shard.pause()
        if UNFINISHED.get(shard, name.hex()) != mine:
            raise Unavailable("Storing a large to-device message took too long")
    UNFINISHED.delete(shard, name.hex())
    payer.charge(shard, -parts.size)
    return parts


def discard_unfinished(shard: Shard, name: bytes) -> None:
    if row := UNFINISHED.get(shard, name.hex()):
        _discard(shard, key_of(name.hex()), row)


@expires(UNFINISHED)
def _discard(shard: Shard, key: bytes, row: Unfinished) -> None:
    UNFINISHED.table.delete(shard, key)
    row.parts.delete(shard)
    row.payer.charge(shard, -row.parts.size)
