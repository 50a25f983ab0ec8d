"""The anchors that a room's stored events should have, summed up for one pass over the real ones.

Anchors are ordered by fingerprint, so looking each up costs a block from the vault. A sum does not
depend on the order. Only a stretch of events whose sums differ is looked up one by one.
"""

from collections import Counter
from collections.abc import Iterator

from cairn.cluster.shard.shard import Shard
from cairn.rooms.compaction.verifying_states import StateTally
from cairn.rooms.model import START, Cursor

STRETCH = 1024


class ExpectedAnchors:
    def __init__(self) -> None:
        self._numbers: dict[int, int] = {}
        """By stretch, a bit for each event."""
        self._differences = Counter[int]()
        self.unread: Cursor | None = START
        """Where the reading of the timeline is to go on. None once it has reached the end."""
        self.timeline_problems: list[str] = []
        """Those of every piece, so that a repeated call or another check misses none."""
        self.states = StateTally()

    def __contains__(self, number: int) -> bool:
        return bool(self._numbers.get(number // STRETCH, 0) >> number % STRETCH & 1)

    def expect(self, number: int, fingerprint: bytes) -> None:
        stretch, place = divmod(number, STRETCH)
        self._numbers[stretch] = self._numbers.get(stretch, 0) | 1 << place
        self._differences[stretch] += hash(fingerprint + place.to_bytes(2))

    def note_found(self, number: int, fingerprint: bytes) -> None:
        if number in self:
            stretch, place = divmod(number, STRETCH)
            self._differences[stretch] -= hash(fingerprint + place.to_bytes(2))

    def forget(self, number: int) -> None:
        """For an event whose fault has been reported."""
        if number in self:
            self._numbers[number // STRETCH] ^= 1 << number % STRETCH

    def unconfirmed(self) -> Iterator[int]:
        for stretch in sorted(each for each, left in self._differences.items() if left):
            yield from filter(self.__contains__, range(stretch * STRETCH, (stretch + 1) * STRETCH))


class AwaitingAnchors(dict[bytes, ExpectedAnchors]):
    """By room prefix, from the check of a room until that of its shard's anchors."""

    def __init__(self, shard: Shard) -> None:
        super().__init__()
