"""Cutting work into short snapshots. While one is open, PostgreSQL cannot vacuum for Synapse."""

from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.rosters import large_rooms
from cairn.importing.writer import AT_ONCE, Stalled
from cairn.runtime.clock import monotonic_s

T = TypeVar("T")

STEP_S = 5.0
"""A snapshot that is this old takes on no more work."""

Opening = Callable[[], AbstractAsyncContextManager[object]]


async def in_steps(
    copier: Copier, groups: Iterable[T], opening: Opening, work: Callable[[T], Awaitable[None]]
) -> None:
    """Works on each group in turn, in as many snapshots from `opening` as that takes.

    A long wait for room in the budget is spent outside of them, and its group is begun again.
    An old snapshot outruns the operator's rate, which is made up for after it.
    """
    waiting = deque(groups)
    while waiting:
        try:
            async with opening():
                until_s = monotonic_s() + STEP_S
                while waiting:
                    await work(waiting[0])
                    waiting.popleft()
                    if monotonic_s() >= until_s:
                        break
        except Stalled:
            if copier.database.is_in_snapshot:  # It is the caller's.
                raise
            await copier.writer.await_room()
        await copier.writer.keep_to_rate()


def in_groups(subjects: list[T]) -> list[list[T]]:
    return [subjects[start : start + AT_ONCE] for start in range(0, len(subjects), AT_ONCE)]


async def in_light_groups(database: Database, subjects: list[str]) -> list[list[str]]:
    """For work that reads whole states. A room with a large one is a group by itself."""
    room_ids = [each for each in subjects if each.startswith("!")]
    large = set(await large_rooms(database, "current_state_events", room_ids))
    return [[each] for each in large] + in_groups([each for each in subjects if each not in large])
