"""The timeline's ordinary entries, 64 to a row.

Nearly every event takes the slot of its own number, and is then the newest extremity. A bit says
so. The block that is still filling is part of the room's head, so such an event writes no row here.
"""

import struct

from cairn.cluster.shard.shard import Shard
from cairn.rooms.store.head import Head, SlotBlock
from cairn.rooms.store.schema import SLOTS

BLOCK_SLOTS = 64
MAX_TIP_BYTES = 1024
"""In a block, which each commit writes again. Events past this get rows of their own."""
_DISTANCE_BYTES = 2
_FARTHEST = (1 << 8 * _DISTANCE_BYTES) - 1
_TAKEN = struct.Struct(">Q")


class Slots:
    def __init__(self, shard: Shard, prefix: bytes, head: Head) -> None:
        self._shard = shard
        self._prefix = prefix
        self._head = head

    def take(self, slot: int) -> bool:
        """For the newest extremity. False if it does not fit. The caller saves the head."""
        tips, block = self._head.tips, self._head.slots
        if block is None or block.index != slot // BLOCK_SLOTS:
            if block is not None and block.taken:
                row = _TAKEN.pack(block.taken) + block.tips
                SLOTS.put(self._shard, self._key(block.index), row)
            block = self._head.slots = SlotBlock(slot // BLOCK_SLOTS, 0, b"")
        if len(tips) > 1:
            if len(block.tips) + _DISTANCE_BYTES * len(tips) > MAX_TIP_BYTES or len(tips) > 255:
                return False
            others = bytes((slot % BLOCK_SLOTS, len(tips) - 1))
            for tip in tips[:-1]:
                if slot - tip.number > _FARTHEST:
                    return False
                others += (slot - tip.number).to_bytes(_DISTANCE_BYTES)
            block.tips += others
        block.taken |= 1 << slot % BLOCK_SLOTS
        return True

    def taken(self, first: int, last: int, limit: int, backwards: bool) -> list[int]:
        """Up to `limit` slots from `first` to `last`, in the order of travel."""
        head, slots = self._head, list[int]()
        first = max(first, head.swept + 1)
        if head.slots is None or first > last:
            return slots
        # Noted before any read, during which it may be written to the table.
        newest = head.slots.index, head.slots.taken
        low, high = first // BLOCK_SLOTS, min(last // BLOCK_SLOTS + 1, newest[0])

        def add(index: int, taken: int) -> None:
            start = index * BLOCK_SLOTS
            span = range(max(first, start), min(last + 1, start + BLOCK_SLOTS))
            slots.extend(n for n in (span[::-1] if backwards else span) if taken >> n - start & 1)

        if backwards:
            add(*newest)
        while low < high and len(slots) < limit:
            count = (limit - len(slots)) // BLOCK_SLOTS + 2
            rows = SLOTS.scan(self._shard, self._key(low), self._key(high), count, backwards)
            for key, row in rows:
                add(index := int.from_bytes(key[-8:]), _TAKEN.unpack_from(row)[0])
                low, high = (low, index) if backwards else (index + 1, high)
            if len(rows) < count:
                break
        if not backwards and len(slots) < limit:
            add(*newest)
        return slots[:limit]

    def tips_at(self, slot: int) -> list[int]:
        """The extremities once an event had taken this slot, if `PAST_TIPS` has no row for it."""
        index, block = slot // BLOCK_SLOTS, self._head.slots
        if block is not None and block.index == index:
            data = block.tips
        else:
            data = (SLOTS.get(self._shard, self._key(index)) or b"")[_TAKEN.size :]
        while data:
            end = 2 + data[1] * _DISTANCE_BYTES
            if data[0] == slot % BLOCK_SLOTS:
                distances = (
                    data[at : at + _DISTANCE_BYTES] for at in range(2, end, _DISTANCE_BYTES)
                )
                return [*(slot - int.from_bytes(each) for each in distances), slot]
            data = data[end:]
        return [slot]

    def drop_through(self, cut: int) -> None:
        """A block that the cut falls in stays until the next. It may pause."""
        SLOTS.drop(self._shard, self._prefix, self._key((cut + 1) // BLOCK_SLOTS))

    def _key(self, index: int) -> bytes:
        return self._prefix + index.to_bytes(8)
