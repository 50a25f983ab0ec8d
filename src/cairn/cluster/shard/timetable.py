"""An owned shard's recurring work. One clock serves a whole worker, so an idle shard is cheap."""

from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass
from math import inf

from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import monotonic_s

TICK_S = 0.25
QUIET_REST_S = 5.0

Step = Callable[[], Awaitable[float | None]]
"""It may return the seconds for which nothing is due. It then sleeps so long, unless woken."""


@dataclass(slots=True)
class _Chore:
    step: Step
    interval_s: float
    is_wanted: Callable[[], bool] | None
    quiet_rest_s: float
    due_at: float = 0.0
    rested_at: float = inf
    """When the interval after the last run ends. Infinite during a run."""
    is_woken: bool = False
    """Since the last run began, which may therefore have missed some work."""


class Timetable:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._chores: dict[Hashable, _Chore] = {}

    def add(
        self,
        step: Step,
        interval_s: float,
        is_wanted: Callable[[], bool] | None = None,
        key: Hashable = None,
        quiet_rest_s: float = QUIET_REST_S,
    ) -> None:
        """Run now, and then after each rest. While it is not wanted, the rest is longer."""
        chore = self._chores[key or step] = _Chore(step, interval_s, is_wanted, quiet_rest_s)
        self._start(chore)

    def wake(self, key: Hashable) -> None:
        """End a chore's sleep. It next runs when it would have if it had never slept."""
        if (chore := self._chores.get(key)) and not chore.is_woken:
            chore.is_woken, chore.due_at = True, chore.rested_at
            if chore.is_wanted is None and chore.rested_at < (now := monotonic_s()):
                chore.due_at = now + (chore.rested_at - now) % chore.interval_s

    def has_new_writes(self) -> Callable[[], bool]:
        """A test of whether the shard was written to since the same test was last made."""
        store, seen = self._shard.store, -1

        def test() -> bool:
            nonlocal seen
            before, seen = seen, store.write_count
            return before != seen

        return test

    def tick(self, now: float) -> None:
        for chore in self._chores.values():
            if chore.due_at <= now and (
                chore.is_wanted is None
                or chore.is_wanted()
                or chore.is_woken
                or chore.due_at + chore.quiet_rest_s <= now
            ):
                self._start(chore)

    def _start(self, chore: _Chore) -> None:
        chore.due_at, chore.rested_at, chore.is_woken = inf, inf, False
        self._shard.tasks.spawn(self._run(chore))

    async def _run(self, chore: _Chore) -> None:
        sleep_s = None
        try:
            sleep_s = await chore.step()
        finally:
            now = monotonic_s()
            chore.due_at = chore.rested_at = now + chore.interval_s - TICK_S / 2
            if sleep_s and not chore.is_woken:
                chore.due_at = max(chore.rested_at, now + sleep_s)
