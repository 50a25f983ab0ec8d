"""An owned shard's recurring work. One clock serves a whole worker, so an idle shard is cheap."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from math import inf

from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import monotonic_s

TICK_S = 0.25
QUIET_REST_S = 5.0


@dataclass(slots=True)
class _Chore:
    step: Callable[[], Awaitable[object]]
    interval_s: float
    is_wanted: Callable[[], bool] | None
    due_at: float = 0.0


class Timetable:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._chores: list[_Chore] = []

    def add(
        self,
        step: Callable[[], Awaitable[object]],
        interval_s: float,
        is_wanted: Callable[[], bool] | None = None,
    ) -> None:
        """Run now, and then after each rest. While it is not wanted, the rest is longer."""
        self._chores.append(chore := _Chore(step, interval_s, is_wanted))
        self._start(chore)

    def has_new_writes(self) -> Callable[[], bool]:
        """A test of whether the shard was written to since the same test was last made."""
        store, seen = self._shard.store, -1

        def test() -> bool:
            nonlocal seen
            before, seen = seen, store.write_count
            return before != seen

        return test

    def tick(self, now: float) -> None:
        for chore in self._chores:
            if chore.due_at <= now and (
                chore.is_wanted is None or chore.is_wanted() or chore.due_at + QUIET_REST_S <= now
            ):
                self._start(chore)

    def _start(self, chore: _Chore) -> None:
        chore.due_at = inf
        self._shard.tasks.spawn(self._run(chore))

    async def _run(self, chore: _Chore) -> None:
        try:
            await chore.step()
        finally:
            chore.due_at = monotonic_s() + chore.interval_s - TICK_S / 2
