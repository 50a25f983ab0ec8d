"""How fast the present stage of a copy goes, and when it will end."""

from collections import deque
from collections.abc import Callable

from humanfriendly import format_timespan

RATE_OVER_S = 300
"""The rate is that of so long a time, as a copy slows down once the budget is full."""


def describe_pace(per_s: float, left_s: float | None) -> str:
    if left_s is None:
        return ""
    rate = f"{per_s:,.0f}" if per_s >= 10 else f"{per_s:.2g}"
    left = format_timespan(max(1, round(left_s)), max_units=2)
    return f" At {rate} a second, this stage has about {left} left."


class Gauge:
    def __init__(self) -> None:
        self.begin(0, lambda: 0)

    def begin(self, total: int, read_done: Callable[[], int]) -> None:
        self._total, self._read_done = total, read_done
        self._samples = deque[tuple[float, int]]()

    def counts(self) -> tuple[int, int]:
        """What is done, and the total. Synapse may have added more since that was counted."""
        done = self._read_done()
        return done, max(done, self._total)

    def pace(self, now_s: float) -> tuple[float, float | None]:
        """The number done a second, and the seconds left if anything was done lately."""
        samples, (done, total) = self._samples, self.counts()
        samples.append((now_s, done))
        while len(samples) > 2 and samples[1][0] <= now_s - RATE_OVER_S:
            samples.popleft()
        then_s, before = samples[0]
        if done == before or now_s == then_s:
            return 0.0, None
        per_s = (done - before) / (now_s - then_s)
        return per_s, (total - done) / per_s
