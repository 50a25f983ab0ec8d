"""Gets a round to a crew's ledgers: in one message while the exchange ticks, or else by calls.

The exchange only ever says that a round has landed (`native/ledger_rounds.h`). A round of which it
says nothing is sent again by calls, and so is one round in each review interval. So the calls alone
find out which ledgers have failed, are slow or are crowded, whichever way the rounds go.
"""

import asyncio
import secrets
import struct
from collections.abc import Callable
from itertools import count
from math import inf

from msgspec import Raw

from cairn.cluster.commit.ledger_links import REVIEW_INTERVAL_S, Crew, Written
from cairn.net.rpc.exchange_line import Line, line_of
from cairn.runtime.clock import beat_clock_s, monotonic_s

FROM_LEVEL = 8
ROUND, LANDED = 16, 19
MOST_ROUND_BYTES = 2 << 20
"""A message through the exchange may have 4 MiB. For a large round, the calls cost little more."""
SILENCE_S, AVOID_S = 0.2, 1.0
"""How long the exchange has to land a round, and how long it is passed over if it does not."""
_HEAD, _TARGET, _NAME = struct.Struct("<QBB"), struct.Struct("<QQ"), struct.Struct("<Q")


class RoundSender:
    def __init__(self, level: Callable[[], int]) -> None:
        self._level = level
        self._names = count(secrets.randbits(63))
        """No answer to another process's round, or to an earlier one's, may count for ours."""
        self._open: dict[int, tuple[Written, asyncio.TimerHandle]] = {}
        self._avoid_until = -inf
        self._called_in = _review_interval()

    @property
    def tick_s(self) -> float:
        """Zero while the exchange does not tick."""
        line = line_of(asyncio.get_running_loop())
        return line.tick_s if line else 0.0

    def send(self, crew: Crew, entries: Raw, hold_s: float, on_end: Written) -> None:
        loop = asyncio.get_running_loop()
        line = line_of(loop)
        if not (line and len(entries) <= MOST_ROUND_BYTES and (targets := self._aim(line, crew))):
            self._called_in = _review_interval()
            crew.send(entries, hold_s, on_end)
            return
        name = next(self._names)
        self._open[name] = on_end, loop.call_later(SILENCE_S, self._call, name, crew, entries)
        line.handlers[LANDED] = self._on_landed
        head = _HEAD.pack(name, crew.needed, len(targets))
        line.send(ROUND, line.node, 0, b"".join([head, *targets, entries]))
        line.flush()

    def _aim(self, line: Line, crew: Crew) -> list[bytes]:
        """The ledgers to which the exchange is to copy a round. Empty if it must go by calls."""
        if not line.tick_s or self._level() < FROM_LEVEL or monotonic_s() < self._avoid_until:
            return []
        sound = [link for link in crew.links if link.is_sound]
        if self._called_in != _review_interval() or len(sound) < crew.needed:
            return []
        if {link.far_node for link in sound} - line.fit - {line.node}:
            return []
        for link in crew.links:
            link.may_have_gaps = True
        return [_TARGET.pack(link.far_node, int(link.boot, 16)) for link in sound]

    def _on_landed(self, _node: int, _number: int, body: bytes) -> None:
        if waiting := self._open.pop(_NAME.unpack_from(body)[0], None):
            on_end, timer = waiting
            timer.cancel()
            on_end(set(body[_NAME.size :]))

    def _call(self, name: int, crew: Crew, entries: Raw) -> None:
        self._avoid_until = monotonic_s() + AVOID_S
        crew.send(entries, 0.0, self._open.pop(name)[0])


def _review_interval() -> int:
    """The same for all workers, so that their calls share a sync."""
    return int(beat_clock_s() / REVIEW_INTERVAL_S)
