"""An allowance of work that builds up with time."""

from cairn.runtime.clock import monotonic_s


class Credit:
    def __init__(self, per_second: float, most: float) -> None:
        self._rate = per_second
        self._most = self._left = most
        self._counted_at = monotonic_s()

    def spend(self) -> bool:
        """Take one unit, if there is one."""
        now = monotonic_s()
        self._left = min(self._most, self._left + (now - self._counted_at) * self._rate)
        self._counted_at = now
        if self._left < 1:
            return False
        self._left -= 1
        return True
