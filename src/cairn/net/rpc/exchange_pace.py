"""Whether a process asks its exchange to tick. The cluster ticks while half of its nodes ask.

Ticks save packets and wake-ups, but delay each message by half a tick or more. That pays only where
CPU is short and frames are many. Ticks lower both figures, so it takes much less to go on than to
begin. See journal/exchange.md.
"""

from cairn.runtime.load import SPARE_SHARE, load

TICK_S = 0.008
FEWEST_NODES = 6
BUSY_SHARE, MANY_FRAMES_A_SECOND = 2 * SPARE_SHARE, 200
REVIEWS_TO_BEGIN, REVIEWS_TO_END = 5, 10


class Wish:
    def __init__(self, fixed_tick_s: float | None = None) -> None:
        self._fixed_tick_s = fixed_tick_s
        self._wants_ticks = False
        self._contrary_reviews = 0

    def tick_s(self, frames_a_second: float, node_count: int) -> float:
        """Call it at each review. Zero is no tick."""
        if self._fixed_tick_s is not None:
            return self._fixed_tick_s
        ease = 2 if self._wants_ticks else 1
        is_worth_it = (
            node_count >= FEWEST_NODES / ease
            and frames_a_second >= MANY_FRAMES_A_SECOND / ease**2
            and load.busy_share() >= BUSY_SHARE / ease
        )
        is_contrary = is_worth_it != self._wants_ticks
        self._contrary_reviews = self._contrary_reviews + 1 if is_contrary else 0
        if self._contrary_reviews >= (REVIEWS_TO_END if self._wants_ticks else REVIEWS_TO_BEGIN):
            self._wants_ticks, self._contrary_reviews = is_worth_it, 0
        return TICK_S if self._wants_ticks else 0.0
