"""Waiting longer after each failure."""

import asyncio
from dataclasses import dataclass

from cairn.runtime.randomness import chance

_MOST_DOUBLINGS = 64


@dataclass(frozen=True, slots=True)
class Backoff:
    """A rule with no state, so that the count of failures can be stored where it belongs."""

    first_s: float
    longest_s: float
    factor: float = 2.0
    jitter: float = 0.0
    """Each delay is cut by up to this share, to part those who failed together."""

    def delay_s(self, failures: int) -> float:
        """After this many failures in a row, counting from 1."""
        grown_s = self.first_s * self.factor ** min(failures - 1, _MOST_DOUBLINGS)
        return min(grown_s, self.longest_s) * (1 - self.jitter * chance.random())

    def after(self, last_s: float) -> float:
        """The delay that follows this one, with no jitter. After 0 comes the first."""
        return min(max(last_s * self.factor, self.first_s), self.longest_s)

    async def wait(self, failures: int) -> None:
        await asyncio.sleep(self.delay_s(failures))
