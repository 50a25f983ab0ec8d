"""When history pays for disks that hold more than is reckoned. Pure.

Cuts follow what the shards own, and the pace of writes follows the disks. So a surplus could stop
sends for good, with no cut due. History therefore pays for one that is Cairn's own, has lasted, and
does not fit in the unused shares. See `journal/a-lasting-surplus.md`.
"""

from cairn.services.budget.policy import Gauge

PATIENCE_S = 3600.0
"""Crowded disks are told to shed their garbage every few seconds, so this is far past its end."""
LONGEST_GAP_S = 300.0
"""Between two looks. After a longer one, nobody knows what the disks held meanwhile."""


class SurplusWatch:
    def __init__(self) -> None:
        self._since_s = self._looked_s = 0.0
        self._least: int | None = None
        """The least overflow since then."""

    def lasting_overflow(self, overflow: int, now_s: float) -> int:
        """Zero until there has been one for long enough. Then the least of that time, once."""
        if self._least is None or now_s > self._looked_s + LONGEST_GAP_S:
            self._since_s, self._least = now_s, overflow
        least, self._looked_s = min(self._least, overflow), now_s
        is_due = now_s >= self._since_s + PATIENCE_S
        self._least = least if least and not is_due else None
        return least if is_due else 0


def charge_for(gauge: Gauge, overflow: int, excused: int) -> int:
    """What history's room must give up, for a cut to free so much. Never over the surplus."""
    unused_room = gauge.room() - (gauge.lasting() - excused)
    return min(gauge.surplus, gauge.charged + max(0, unused_room + overflow))
