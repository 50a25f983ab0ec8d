"""The rhythm at which a busy front reads the shards' logs, and sends what it finds.

A read and a transaction each cost much the same however little they carry. So on each beat every
shard answers once, and then every server gets one transaction. An event waits for one beat, not
once to be read and again to be sent. Beats lengthen with the number of servers that are sent to.

It lost to lingering (see ../outbound-cursors.md), and last ran at 36a6eac.
"""

import random
import time

from cairn.services.credit import Credit

TRANSACTIONS_PER_S, BURST = 20, 100
"""Below this rate a front sends at once."""
SHORTEST_S, LONGEST_S = 0.4, 1.9
SPREAD_S = (0.15, 0.45)
"""After a beat, the shards' answers get time to arrive, and the requests do not start together."""


class Beat:
    def __init__(self) -> None:
        self._credit = Credit(TRANSACTIONS_PER_S, BURST)
        self._length_s = SHORTEST_S
        self._next_at = 0.0
        self._transactions = 0

    def next_at(self) -> float:
        now = time.monotonic()
        if now >= self._next_at:
            wanted_s = self._transactions / TRANSACTIONS_PER_S - (now - self._next_at)
            self._length_s, self._transactions = min(max(wanted_s, SHORTEST_S), LONGEST_S), 0
            is_in_step = now < self._next_at + self._length_s
            self._next_at = (self._next_at if is_in_step else now) + self._length_s
        return self._next_at

    def wait_s(self, beat_at: float) -> float:
        """How long a transaction waits, if the first thing in it belongs to this beat."""
        self._transactions += 1
        if self._credit.spend() and self._length_s == SHORTEST_S:
            return 0.0
        beat_at = min(beat_at, self.next_at())
        return max(beat_at + random.uniform(*SPREAD_S) - time.monotonic(), 0.0)
