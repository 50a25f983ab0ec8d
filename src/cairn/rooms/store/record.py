"""The fixed-width facts about an event that outlive its body."""

import struct
from typing import Final

from msgspec import Struct

from cairn.rooms.model import StateVersion, Verdict

VERDICT: Final = 0x03
PLACED: Final = 0x04
"""It has a state and a place in the timeline, so it is not an outlier."""
DISPLACED: Final = 0x08
REDACTED: Final = 0x10
UNSETTLED: Final = 0x20
"""The change of current state that it caused ends at a later record, so no cut may fall here."""

KIND: Final = 0xC0
MESSAGE: Final = 0x00
"""Rejected state events count as messages: no state or auth chain can name them."""
MARK: Final = 0x40
"""No event: a place in the timeline for an older one, or the end of a large change of state."""
AUTH: Final = 0x80
OTHER: Final = 0xC0
KEPT: Final = 0x80
"""The bit that both kinds of state event have."""

MAX_REACH: Final = 255

_AUTHOR_BITS = 55
"""Above them are a bit for `may_move`, and a byte for the reach."""
_LAYOUT = struct.Struct(">BQQQQIQ")
_LAYOUT_BEFORE_FORMAT_4 = struct.Struct(">BQQQQI")
_VERDICTS = tuple(Verdict)


class Record(Struct, gc=False):
    number: int
    flags: int
    before: StateVersion
    after: StateVersion
    current: StateVersion
    """The room's state once the event was in. With the last two, it never falls as numbers rise."""
    position: int
    received_s: int
    author: int = 0
    """For a message, its sender's member event, which decides who may redact it once it is
    compacted. Zero if it was stored before format 4."""
    reach: int = 0
    """Its number less that of its oldest parent. Zero if only its body can tell."""
    may_move: bool = False
    """It came while a gap was open, and is not known to be newer. See `Timeline.note_descent`."""

    @property
    def verdict(self) -> Verdict:
        return _VERDICTS[self.flags & 3]

    @property
    def states(self) -> tuple[StateVersion | None, StateVersion | None]:
        return (self.before, self.after) if self.flags & PLACED or self.before else (None, None)

    @property
    def is_stranded(self) -> bool:
        """It is shown, with states that serve only its readers. See `intake.stranded`."""
        return self.before != 0 and not self.flags & PLACED

    @property
    def has_place(self) -> bool:
        return self.before != 0 or bool(self.flags & PLACED)

    def encode(self) -> bytes:
        return _LAYOUT.pack(
            self.flags,
            self.before,
            self.after,
            self.current,
            self.position,
            self.received_s,
            (self.reach << 1 | self.may_move) << _AUTHOR_BITS | self.author,
        )


def decode_record(number: int, data: bytes) -> Record:
    if len(data) != _LAYOUT.size:
        return Record(number, *_LAYOUT_BEFORE_FORMAT_4.unpack(data))
    record = Record(number, *_LAYOUT.unpack(data))
    above, record.author = divmod(record.author, 1 << _AUTHOR_BITS)
    record.reach, record.may_move = above >> 1, above & 1 == 1
    return record
