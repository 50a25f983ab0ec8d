"""When each server with something waiting gets its next transaction.

A transaction costs a signature and an HTTPS exchange however little it carries. While the process
has CPU to spare, each leaves at once. Past that, servers take turns, the longest waiting first, and
their transactions grow while they wait.
"""

import asyncio
import heapq
from collections.abc import Callable
from itertools import count

from cairn.runtime.clock import cpu_s, monotonic_s
from cairn.runtime.load import load

EARLY_SHARE = 0.1
"""The CPU time for starting transactions early, in a process that is idle. It falls with load."""
BURST_S = 0.25
"""The CPU time that can be saved up, for one event in a room with very many servers."""
SLICE_S = 0.002
"""The work in one turn of the event loop. Clients are served between turns."""
TICK_S = 0.02
HANDSHAKE_S = SLICE_S / 2
"""A new connection's work comes later and cannot be measured here, so few start in one turn."""


class Pacer:
    def __init__(self, longest_hold_s: float) -> None:
        self._longest_hold_s = longest_hold_s
        self._loop = asyncio.get_running_loop()
        self._waiting: list[tuple[float, int, Callable[[], bool]]] = []
        self._order = count()
        self._credit_s, self._released_at, self._began_s = BURST_S, monotonic_s(), 0.0
        self._cost_s = SLICE_S / 8
        """Of starting one transaction, as lately measured. Waits for a core count, as they do for
        clients' requests, or a crowded machine would give sending most of the loop."""
        self._began_at = 0.0
        self._early_share = EARLY_SHARE
        self._is_scheduled = False

    def fit_to(self, share_of_servers: float) -> None:
        """Each of many senders gets less time, or their number would multiply the transactions."""
        self._early_share = EARLY_SHARE * min(1.0, 2 * share_of_servers)

    def request(self, since: float, start: Callable[[], bool]) -> None:
        """`start` spawns the task that sends, and says whether that must connect first."""
        heapq.heappush(self._waiting, (since, next(self._order), start))
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._release)

    def _release(self) -> None:
        now, waiting = monotonic_s(), self._waiting
        since_s, self._released_at = now - self._released_at, now
        earned_s = (since_s - load.hold_s(since_s)) * self._early_share
        self._credit_s = min(BURST_S, max(0.0, self._credit_s) + earned_s)
        # However long the loop's turns are, servers that are overdue get half of its time.
        overdue, overdue_slice_s = now - self._longest_hold_s, min(since_s / 2, TICK_S)
        self._loop.call_soon(self._begin_measuring)
        started, planned_s = 0, 0.0
        while waiting:
            is_overdue = waiting[0][0] <= overdue
            if planned_s >= (
                max(SLICE_S, overdue_slice_s) if is_overdue else min(SLICE_S, self._credit_s)
            ):
                break
            must_connect = heapq.heappop(waiting)[2]()
            planned_s += HANDSHAKE_S if must_connect else self._cost_s
            started += 1
        # Those tasks' first steps, in which they sign and write, run just before this.
        self._loop.call_soon(self._account, started, planned_s >= SLICE_S)

    def _begin_measuring(self) -> None:
        self._began_s, self._began_at = cpu_s(), monotonic_s()

    def _account(self, started: int, has_more: bool) -> None:
        if started:
            self._credit_s -= cpu_s() - self._began_s
            spent_s = min(monotonic_s() - self._began_at, started * SLICE_S)
            self._cost_s += (spent_s / started - self._cost_s) * min(1.0, started / 32)
        if not self._waiting:
            self._is_scheduled = False
        elif has_more or self._credit_s > SLICE_S:
            self._loop.call_soon(self._release)
        else:
            self._loop.call_later(TICK_S, self._release)
