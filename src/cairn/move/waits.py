"""How long a front has kept its senders waiting, since a cutover's pause would come on top.

The times of finished requests do not show that. The slowest requests are still open, a sender that
gives up tries again, and a server's later events queue behind its one open transaction.
"""

from typing import NamedTuple, Protocol

from cairn.net.http.request import PATIENCE_S
from cairn.runtime.clock import monotonic_s

LATE_S = 5.0
"""Any answer that comes sooner ends its sender's wait."""
MEMORY_S = 20.0
"""How long an unfinished wait counts after its last request. The next may reach another front."""
MOST_REMEMBERED = 10_000


class Write(Protocol):
    """A request with a transaction ID in its path."""

    proven_sender: str
    path: str
    deadline_s: float
    has_queue: bool
    sending_s: float
    sending_since: float


class Wait(NamedTuple):
    seconds: float = 0.0
    sender: str = ""


NO_WAIT = Wait()


class _Unfinished(NamedTuple):
    began_at: float
    spent_s: float
    """On its requests, at this front. The sender's own rests between them do not count."""
    seen_at: float

    def seconds(self) -> float:
        return min(self.spent_s, self.seen_at - self.began_at)


class Waits:
    def __init__(self) -> None:
        self._open: dict[int, Write] = {}
        self._unfinished: dict[tuple[str, str], _Unfinished] = {}

    def begin(self, write: Write) -> None:
        self._open[id(write)] = write

    def end(self, write: Write, *, is_put_off: bool, has_left: bool) -> None:
        """A write that is put off, or whose sender has left, will be repeated.

        Only our own time to answer is evidence. A full share of the disk, or a server's long
        queue, is the sender's own, and may last for ever on a cluster that has no backlog.
        """
        del self._open[id(write)]
        is_behind = (is_put_off or write.has_queue) and monotonic_s() - _arrival(write) > LATE_S
        if not (is_behind or has_left):
            if self._unfinished:
                self._unfinished.pop(_line_of(write), None)
        elif write.proven_sender:
            line, wait = _line_of(write), self._so_far(write)
            self._unfinished.pop(line, None)
            self._unfinished[line] = wait
            if len(self._unfinished) > MOST_REMEMBERED:
                del self._unfinished[next(iter(self._unfinished))]

    def longest(self) -> Wait:
        """Only of senders who have proved who they are, so that a stranger delays no cutover."""
        long_ago = monotonic_s() - MEMORY_S
        self._unfinished = {k: v for k, v in self._unfinished.items() if v.seen_at > long_ago}
        waits = [Wait(wait.seconds(), sender) for (sender, _), wait in self._unfinished.items()]
        waits += [
            Wait(self._so_far(w).seconds(), w.proven_sender)
            for w in self._open.values()
            if w.proven_sender
        ]
        return max(waits, default=NO_WAIT)

    def _so_far(self, write: Write) -> _Unfinished:
        now, arrived_at = monotonic_s(), _arrival(write)
        began_at, spent_s, _ = self._unfinished.get(_line_of(write), (arrived_at, 0.0, now))
        return _Unfinished(min(began_at, arrived_at), spent_s + now - arrived_at, now)


def _arrival(write: Write) -> float:
    """As if its body had come at once. That time is the sender's own."""
    own_s = write.sending_s + max(0.0, monotonic_s() - write.sending_since)
    return write.deadline_s - PATIENCE_S + own_s


def _line_of(write: Write) -> tuple[str, str]:
    """A server's transactions wait for each other. A user's writes do not."""
    return write.proven_sender, write.path if write.proven_sender.startswith("@") else ""
