"""Cutting work into short snapshots. While one is open, PostgreSQL cannot vacuum for Synapse."""

from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

from cairn.importing.synapse.database import Database
from cairn.importing.synapse.rosters import large_rooms
from cairn.importing.writer import AT_ONCE
from cairn.runtime.clock import monotonic_s

T = TypeVar("T")

STEP_S = 5.0
"""A snapshot that is this old takes on no more work."""

Opening = Callable[[], AbstractAsyncContextManager[object]]


async def in_steps(
    groups: Iterable[T], opening: Opening, work: Callable[[T], Awaitable[None]]
) -> None:
    """Works on each group in turn, in as many snapshots from `opening` as that takes."""
    waiting = deque(groups)
    while waiting:
        async with opening():
            until_s = monotonic_s() + STEP_S
            await work(waiting.popleft())
            while waiting and monotonic_s() < until_s:
                await work(waiting.popleft())


def in_groups(subjects: list[T]) -> list[list[T]]:
    return [subjects[start : start + AT_ONCE] for start in range(0, len(subjects), AT_ONCE)]


async def in_light_groups(database: Database, subjects: list[str]) -> list[list[str]]:
    """For work that reads whole states. A room with a large one is a group by itself."""
    room_ids = [each for each in subjects if each.startswith("!")]
    large = set(await large_rooms(database, "current_state_events", room_ids))
    return [[each] for each in large] + in_groups([each for each in subjects if each not in large])
