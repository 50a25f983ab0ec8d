"""On whose behalf code runs: a member, a remote server, or else an address.

Whatever the code holds across a wait counts against that party. See `places` and `reserved`.
"""

from collections import Counter
from collections.abc import Callable
from contextvars import ContextVar


class Callers:
    """The parties that wait for one piece of shared work."""

    def __init__(self, first: str) -> None:
        self.names: Counter[str] = Counter()
        self.watchers: set[Callable[[], None]] = set()
        """Each is called when a party comes or leaves."""
        self.give_up: Callable[[], None] | None = None
        """Set if the work may be dropped once all have left. It lets nobody else join."""
        self._first = first

    def one(self) -> str:
        return next(iter(self.names), self._first)

    def count(self, name: str, more: int) -> None:
        before = self.names.pop(name, 0)
        if before + more:
            self.names[name] = before + more
        if not (before and before + more):
            for watcher in list(self.watchers):
                watcher()


_party: ContextVar[str | Callers] = ContextVar("party", default="")
act_for, parties = _party.set, _party.get


def party() -> str:
    """Empty for the server's own work."""
    current = _party.get()
    return current if isinstance(current, str) else current.one()
