"""Running the steps in `cairn.migrations`, each until it has ended once on every shard.

    @migration(12)
    def split_names(shard: Shard, progress: Progress) -> None: ...

Steps run in order of number when a shard opens, while it serves calls. A step is an operation: it
pauses, and a new owner runs it again from the top. It also runs on a new, empty shard. A step that
fails is tried again later, and does not hold up the others. A step of a later level waits until
the upgrade to that level is finalized.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from math import inf

from msgspec import Struct

from cairn.cluster.levels import FIRST_LEVEL, NEWEST_LEVEL
from cairn.cluster.shard.level import level_of, take_up_level
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import PASSING_FAULTS, Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.runtime.backoff import Backoff

logger = logging.getLogger(__name__)

RETRY = Backoff(1.0, 600.0)
LEVEL_POLL_S = 1.0


class _Record(Struct, array_like=True):
    finished: list[int]
    cursors: dict[int, bytes]


RECORD = Records(256, "progress of migrations", _Record, Retention(Keep.FLOOR, "One row a shard."))


def _read_record(shard: Shard) -> _Record:
    return RECORD.get(shard) or _Record([], {})


@dataclass(frozen=True, slots=True)
class Progress:
    """Where a long step has got to, so that a new owner need not repeat all of it."""

    shard: Shard
    number: int

    @property
    def cursor(self) -> bytes:
        """What was last saved. Empty at first."""
        return self.shard.local(_read_record).cursors.get(self.number, b"")

    def save(self, cursor: bytes) -> None:
        record = self.shard.local(_read_record)
        record.cursors[self.number] = cursor
        RECORD.put(self.shard, value=record)


Step = Callable[[Shard, Progress], None]
MIGRATIONS: dict[int, Step] = {}
LEVELS: dict[int, int] = {}


def migration(number: int, level: int = FIRST_LEVEL) -> Callable[[Step], Step]:
    """The number is stored, and is never reused."""

    def register(step: Step) -> Step:
        if MIGRATIONS.setdefault(number, step) is not step:
            raise ValueError(f"Two migrations have the number {number}")
        LEVELS[number] = level
        return step

    return register


def finish_migration(shard: Shard, number: int) -> None:
    """Return once the step has ended, running it now if need be. Nearly free from then on.

    For an operation, a job or a later step that must not see unconverted rows. It may pause, so
    call it first, before taking any lock. It does nothing until the shard has the step's level.
    """
    record = shard.local(_read_record)
    if number in record.finished or not _is_due(shard, number):
        return
    with shard.lock((RECORD, number)):
        if number not in record.finished:
            MIGRATIONS[number](shard, Progress(shard, number))
            record.finished.append(number)
            record.cursors.pop(number, None)
            RECORD.put(shard, value=record)
    shard.pause()


def _is_due(shard: Shard, number: int) -> bool:
    return LEVELS.get(number, FIRST_LEVEL) <= level_of(shard)


def unfinished_migrations(shard: Shard) -> list[int]:
    left = MIGRATIONS.keys() - shard.local(_read_record).finished
    return sorted(number for number in left if _is_due(shard, number))


@job(inf)
def start_migrations(shard: Shard) -> None:
    level = take_up_level(shard)
    shard.tasks.spawn(_migrate(shard))
    if level < NEWEST_LEVEL:
        shard.tasks.spawn(_follow_level(shard, level))


async def _follow_level(shard: Shard, level: int) -> None:
    while level < NEWEST_LEVEL:
        await asyncio.sleep(LEVEL_POLL_S)
        if shard.host.level > level:
            with suppress(*PASSING_FAULTS):
                level = await shard.run(partial(take_up_level, shard))
                shard.tasks.spawn(_migrate(shard))


async def _migrate(shard: Shard) -> None:
    for failures in count(1):
        for number in unfinished_migrations(shard):
            try:
                await shard.run(partial(finish_migration, shard, number))
            except PASSING_FAULTS as fault:
                logger.info("Migration %d of shard %d has to wait: %s", number, shard.index, fault)
            except Exception:
                logger.exception("Migration %d of shard %d failed", number, shard.index)
        if not unfinished_migrations(shard):
            return
        await RETRY.wait(failures)
