"""Telling a server's faults from our own, so that it is written off only for its own.

A delivery fails, and a queue grows, in the same way whichever end is at fault. So a sender notes
when it was last at fault itself, and a server answers only for the time since then.
While a server is behind, each moment is also put down to the end that the other is waiting for.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from math import inf

from cairn.cluster.ownership.viewing import FRONT_TIMEOUT_S
from cairn.federation.send.front.lateness import Lateness
from cairn.runtime.clock import monotonic_s

PROMPT_S = 1.0
"""A server that takes longer over a transaction owes the rest, and a quicker one pays that off."""
MOST_OWED_S = 5.0
RECOVERY_S = 60.0
"""After a fault of ours, the time in which a prompt server must begin to gain on its queue."""
GAIN = 0.1
ANSWERS_WITH_HANDSHAKES = 3
"""Of TCP, of TLS, and to the request."""
SILENT_SERVERS, SILENCE_S = 3, 5.0
"""With so many newly asked, and none at all heard for so long, it is our network that is down."""
ASIDE_S, TRIAL_S = 60.0, 10.0
"""A front whose network is down leaves its duties to others, and tries them again, in turn."""


class OwnFaults:
    """Of one front. Times are those of the monotonic clock."""

    def __init__(self) -> None:
        self.lateness = Lateness()
        self._in_touch_at = self._asked_at = monotonic_s()
        self._stalled_at = self._cut_off_at = self._backlog_at = -inf
        self._unanswered: set[str] = set()
        self._unreached: set[str] = set()
        """Those of them to which an attempt has failed. The rest may only be slow."""

    def note_in_touch(self) -> None:
        """The cluster has renewed this front's view, as it does several times a second."""
        self._stalled_at, self._in_touch_at = self.stalled_at(), monotonic_s()

    def note_backlog(self) -> None:
        """Rows may have piled up with no server to blame, as while a shard had no sender."""
        self._backlog_at = monotonic_s()

    def note_asked(self, server: str) -> None:
        if len(self._unanswered) < SILENT_SERVERS:
            self._unanswered.add(server)
            self._asked_at = monotonic_s()

    def note_answer(self) -> None:
        self._cut_off_at = self._silent_at()
        self._unanswered.clear()
        self._unreached.clear()

    def note_unreached(self, server: str) -> None:
        if server in self._unanswered:
            self._unreached.add(server)

    def is_in_touch(self) -> bool:
        return monotonic_s() - self._in_touch_at <= FRONT_TIMEOUT_S

    def is_shut_in(self) -> bool:
        silent_s = monotonic_s() - self._asked_at - SILENCE_S
        is_cut_off = self._is_silent() and len(self._unreached) >= SILENT_SERVERS
        return is_cut_off and silent_s % (ASIDE_S + TRIAL_S) < ASIDE_S

    def stalled_at(self) -> float:
        """When this process was last stopped, starved, or cut off from its cluster."""
        return self._stalled_at if self.is_in_touch() else monotonic_s()

    def unable_at(self) -> float:
        """When even a healthy server could last not have been reached."""
        return max(self.stalled_at(), self._silent_at())

    def behind_at(self) -> float:
        """When queues last grew through a fault of ours."""
        return max(self.unable_at(), self._backlog_at)

    def _silent_at(self) -> float:
        return monotonic_s() if self._is_silent() else self._cut_off_at

    def _is_silent(self) -> bool:
        is_long = monotonic_s() - self._asked_at > SILENCE_S
        return is_long and len(self._unanswered) >= SILENT_SERVERS


class Conduct:
    """How long one server has kept us waiting."""

    def __init__(self, server: str, faults: OwnFaults) -> None:
        self._server = server
        self._faults = faults
        self._began_at = inf
        """Of the delivery under way."""
        self._answers = 1
        """That it takes, each of which we may see late."""
        self._owed_s = 0.0
        self._gained_at, self._waiting = -inf, 0
        """When its queue was last seen to be our fault or shorter, and its length then."""
        self._waits: list[float] = []
        """When each began that is under way, apart from the delivery."""
        self._awaited_s, self._counted_until = 0.0, -inf
        """Since the last review: the time in which any wait or delivery was under way."""
        self._excess_s = 0.0
        """Since it fell behind: how much longer we have waited for it than it has for us."""
        self._reviewed_at = self._held_up_at = -inf

    def begin(self, is_present: bool, is_connected: bool = True) -> None:
        """The silence of a server that is written off says nothing about our network."""
        self._began_at = monotonic_s()
        self._answers = 1 if is_connected else ANSWERS_WITH_HANDSHAKES
        if is_present:
            self._faults.note_asked(self._server)

    def note_answer(self) -> None:
        self._faults.note_answer()

    def note_unreached(self) -> None:
        self._faults.note_unreached(self._server)

    def end(self) -> None:
        self._count_waits()
        owed_s = self._owed_s + self.waited_s() - PROMPT_S
        self._owed_s, self._began_at = min(max(0.0, owed_s), 2 * MOST_OWED_S), inf
        self._answers = 1

    def waited_s(self) -> float:
        """For the delivery under way, since it could have succeeded."""
        return self._since(self._faults.unable_at())

    @contextmanager
    def awaited(self) -> Iterator[None]:
        """Our lateness is allowed for once in each, so it should be around one answer or pause."""
        self._waits.append(began_at := monotonic_s())
        try:
            yield
        finally:
            self._count_waits()
            self._waits.remove(began_at)

    def note_return(self, away_s: float) -> None:
        """Nothing has waited for it while it was away, so that time pays off its earlier delays."""
        self._owed_s = max(0.0, self._owed_s - away_s)
        self._excess_s = max(0.0, self._excess_s - away_s)

    def review(self, since: float, until: float, is_behind: bool, is_away: bool = False) -> None:
        """Share out a span of time. `is_behind` says that something waited all through it."""
        self._count_waits()
        is_behind |= is_away
        if not is_behind or self._reviewed_at < since:
            self._excess_s = 0.0
        if is_behind:
            span_s, most_s = until - since, 2 * MOST_OWED_S
            its_s = span_s if is_away else min(self._awaited_s, span_s)
            self._excess_s = min(max(-most_s, self._excess_s + its_s - (span_s - its_s)), most_s)
            if self._excess_s < 0:
                self._held_up_at = monotonic_s()
        self._reviewed_at, self._awaited_s = until, 0.0

    def is_the_slower(self) -> bool:
        """Whether it is the server that sets the pace, and not this cluster."""
        return self._excess_s > MOST_OWED_S or self._is_tardy()

    def is_excused(self, waiting: int) -> bool:
        """Whether a queue of this length is ours to answer for, even if space is short.

        A network that is down is no excuse here, or members could not talk to each other meanwhile.
        """
        if self._is_tardy():
            return False
        now, behind_at = monotonic_s(), max(self._faults.behind_at(), self._held_up_at)
        if behind_at > self._gained_at:
            self._gained_at, self._waiting = behind_at, waiting
        elif now - behind_at < RECOVERY_S:
            self._waiting = max(self._waiting, waiting)  # The backlog may still be coming in.
        if now - self._gained_at >= RECOVERY_S:
            return not self.is_the_slower()
        if waiting < self._waiting * (1 - GAIN):
            self._gained_at, self._waiting = now, waiting
        return True

    def _count_waits(self) -> None:
        began_at = min([self._began_at, *self._waits[:1]])
        since = max(began_at, self._counted_until, self._faults.stalled_at())
        if (until := monotonic_s() - self._unseen_s()) > since:
            self._awaited_s, self._counted_until = self._awaited_s + until - since, until

    def _is_tardy(self) -> bool:
        return self._owed_s + self._since(self._faults.stalled_at()) > MOST_OWED_S

    def _since(self, fault_at: float) -> float:
        waited_s = monotonic_s() - max(self._began_at, fault_at)
        return max(0.0, waited_s - self._unseen_s()) if waited_s > 0 else 0.0

    def _unseen_s(self) -> float:
        return self._answers * self._faults.lateness.unseen_s()
