"""A room's messages that wait for moderators' servers to vouch for their readers.

They may yet be shown, so an origin whose share they fill gets a 429, and no final error. That
holds up its other rooms, and so must end. If the moderators stay silent, and that origin has itself
denied the parent, its messages are shown: it could as well hand them to anyone. If a moderator's
server has answered and not vouched, they count as ones that cannot be shown.
"""

from dataclasses import dataclass, field
from math import inf

from cairn.runtime import clock

PATIENCE_S = 600.0


@dataclass(slots=True)
class Hold:
    origins: set[str] = field(default_factory=set)
    """Of the messages, at the last pass."""
    crowded: set[str] = field(default_factory=set)
    """Those that have denied a parent, and found their share full."""
    failing_since: float = inf
    is_denied: bool = False

    def note_vouched(self) -> None:
        self.failing_since, self.is_denied, self.crowded = inf, False, set()

    def note_failure(self, is_denied: bool) -> None:
        self.failing_since = min(self.failing_since, clock.monotonic_s())
        self.is_denied |= is_denied

    def may_yet_show(self, origin: str) -> bool:
        return origin in self.origins and not (self.is_denied and self._is_overdue())

    def excused(self) -> set[str]:
        """The origins whose messages wait no longer."""
        return self.crowded if self._is_overdue() and not self.is_denied else set()

    def _is_overdue(self) -> bool:
        return clock.monotonic_s() >= self.failing_since + PATIENCE_S
