"""How long an answer may lie unseen, since this process's event loop is running late."""

import asyncio
from math import exp, inf

from cairn.runtime.clock import monotonic_s

STEP_S = 0.1
REMEMBERED_S = 2.0
TURNS_FOR_AN_ANSWER = 4
"""Of the loop, from starting a request on an open connection to acting on its answer."""


class Lateness:
    """It is measured only during `sleep` and a step beyond, so an idle process has no timer."""

    def __init__(self) -> None:
        self._due_at = inf
        self._sleepers, self._was_wanted = 0, False
        self._turn_s, self._noted_at = 0.0, monotonic_s()
        """A mean over recent time, in which a long turn therefore weighs more."""

    async def sleep(self, seconds: float) -> None:
        if self._due_at == inf:
            self._set_timer()
        self._sleepers, self._was_wanted = self._sleepers + 1, True
        try:
            await asyncio.sleep(seconds)
        finally:
            self._sleepers -= 1

    def unseen_s(self) -> float:
        """The turn that is under way counts in full."""
        return TURNS_FOR_AN_ANSWER * max(self._turn_s * self._kept(), monotonic_s() - self._due_at)

    def _set_timer(self) -> None:
        self._due_at = monotonic_s() + STEP_S
        asyncio.get_running_loop().call_later(STEP_S, self._note)

    def _note(self) -> None:
        late_s = max(0.0, monotonic_s() - self._due_at)
        self._turn_s = late_s + (self._turn_s - late_s) * self._kept()
        self._noted_at, self._due_at = monotonic_s(), inf
        if self._sleepers or self._was_wanted:
            self._set_timer()
        self._was_wanted = self._sleepers > 0

    def _kept(self) -> float:
        return exp((self._noted_at - monotonic_s()) / REMEMBERED_S)
