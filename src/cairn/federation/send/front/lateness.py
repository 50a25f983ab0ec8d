"""How long an answer may lie unseen, since this process's event loop is running late."""

import asyncio
from math import exp, inf

from cairn.runtime.clock import monotonic_s

STEP_S = 0.1
REMEMBERED_S = 2.0
TURNS_FOR_AN_ANSWER = 4
"""Of the loop, from starting a request on an open connection to acting on its answer."""


class Lateness:
    """It is measured only during `sleep`, so an idle process has no timer."""

    def __init__(self) -> None:
        self._due_at = inf
        self._turn_s, self._noted_at = 0.0, monotonic_s()
        """A mean over recent time, in which a long turn therefore weighs more."""

    async def sleep(self, seconds: float) -> None:
        until = monotonic_s() + seconds
        try:
            while (now := monotonic_s()) < until:
                self._due_at = min(until, now + STEP_S)
                await asyncio.sleep(self._due_at - now)
                self._note(max(0.0, monotonic_s() - self._due_at))
        finally:
            self._due_at = inf

    def unseen_s(self) -> float:
        """The turn that is under way counts in full."""
        return TURNS_FOR_AN_ANSWER * max(self._turn_s * self._kept(), monotonic_s() - self._due_at)

    def _note(self, late_s: float) -> None:
        self._turn_s = late_s + (self._turn_s - late_s) * self._kept()
        self._noted_at = monotonic_s()

    def _kept(self) -> float:
        return exp((self._noted_at - monotonic_s()) / REMEMBERED_S)
