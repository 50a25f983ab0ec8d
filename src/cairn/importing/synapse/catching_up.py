"""Emptying the queue of changes, in steps that each commit.

A change leaves the queue only after the shards have what it names, so a crash only repeats a step.
No cursor into the queue is kept, so a row that commits late is simply found by the next step.
"""

import math
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial

from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database, SqlRow
from cairn.importing.synapse.fence import CHANGES_TABLE
from cairn.importing.synapse.following import (
    ERASURES,
    EVENTS,
    LATE_EVENTS,
    MEMBERSHIPS,
    OF_ROOMS,
    OTHERS,
    Followed,
)
from cairn.importing.synapse.history import (
    ALL_ROOMS,
    WHOLE_STREAM,
    WINDOW_EVENTS,
    HistoryCopy,
    HistoryPlan,
    Share,
)
from cairn.importing.synapse.states import PARTIAL_JOINS
from cairn.importing.synapse.steps import Opening, in_groups, in_steps

FEW_CHANGES = 5000
"""So many can be copied within one snapshot."""
CHANGES_PER_SCAN = 1_000_000
"""So many are sorted by one statement, and a subject's among them are copied once."""

_OFFERED = "offered late events"
# Synapse rewrites a room's states and verdicts when a partial join completes. Till then it waits.
_IS_DUE = f"key NOT IN ({PARTIAL_JOINS})"
_DUE = f"{CHANGES_TABLE} WHERE part = %(part)s AND {_IS_DUE}"
# The queue's statistics are always out of date, so these are worded to leave the planner no choice.
_SCAN = f"""SELECT key, array_agg(ctid)::text, count(*) FROM (
    SELECT ctid, key, item FROM {CHANGES_TABLE}
    WHERE part >= %(part)s AND part <= %(part)s AND {_IS_DUE} ORDER BY part LIMIT %(limit)s
) due GROUP BY key, item ORDER BY key, item"""
_QUEUED_PARTS = f"""SELECT name FROM unnest(%(names)s::text[]) name
WHERE name = (SELECT part FROM {CHANGES_TABLE} WHERE part >= name ORDER BY part LIMIT 1)"""
_AT_PLACES = f"ctid = ANY(%(places)s::tid[]) AND part || '' = %(part)s AND {_IS_DUE}"
_READ = f"SELECT key, item, count(*) FROM {CHANGES_TABLE} WHERE {_AT_PLACES} GROUP BY 1, 2"
_FORGET = f"DELETE FROM {CHANGES_TABLE} WHERE {_AT_PLACES}"

_POSITIONS = f"{CHANGES_TABLE} WHERE part = '{EVENTS}' AND {_IS_DUE}"
_NEXT_WINDOW = f"""WITH next AS (
    SELECT item::bigint AS first FROM {_POSITIONS} AND {{rooms}} AND item::bigint <= %(last)s
    ORDER BY 1 LIMIT 1)
SELECT key, item::bigint, count(*) FROM {_POSITIONS} AND {{rooms}} AND item::bigint
BETWEEN (SELECT first FROM next) AND (SELECT least(first + %(span)s, %(last)s) FROM next)
GROUP BY 1, 2 ORDER BY 2"""
_FORGET_POSITIONS = f"""DELETE FROM {CHANGES_TABLE}
WHERE part = '{EVENTS}' AND item::bigint = ANY(%(positions)s::bigint[]) AND key = ANY(%(rooms)s)"""

_CHILDREN_FIRST = f"""WITH rooms AS (
    SELECT key, max((SELECT topological_ordering FROM events WHERE event_id = item)) deepest
    FROM {_DUE} GROUP BY 1)
SELECT key, item, (part = %(part)s)::int, c.ctid::text
FROM rooms JOIN {CHANGES_TABLE} c USING (key) JOIN events ON event_id = item
WHERE part IN (%(part)s, '{_OFFERED}') AND topological_ordering <= deepest
ORDER BY key, topological_ordering DESC"""
_MARK_OFFERED = f"""UPDATE {CHANGES_TABLE} SET part = '{_OFFERED}'
WHERE {_AT_PLACES} AND item = ANY(%(items)s)"""


async def count_changes(database: Database, part: str | None = None) -> int:
    query = f"""SELECT count(*) FROM {CHANGES_TABLE}
    WHERE part <> '{_OFFERED}' AND coalesce(part = %(part)s::text, true)"""
    return int(await database.value(query, part=part))


async def catch_up(copy_round: Callable[[], Awaitable[int]], few: int = 0) -> None:
    """Until a round has few changes, or no fewer than the one before."""
    before = math.inf
    while few < (count := await copy_round()) < before:
        before = count


async def copy_changes(copier: Copier) -> int:
    """At least all that were committed before the call. Gives their number."""
    before = copier.followed
    names = [part.name for part in (*OF_ROOMS, MEMBERSHIPS, *OTHERS)]
    queued = await copier.database.column(_QUEUED_PARTS, names=names)
    await copy_events(copier)

    async def copy_parts(parts: list[Followed], opening: Opening) -> None:
        for part in (each for each in parts if each.name in queued):
            await _copy_part(copier, part, opening)

    await copy_parts(OF_ROOMS, partial(with_all_events, copier))
    await copier.writer.await_posts()  # Rooms tell accounts of memberships.
    await copy_parts([MEMBERSHIPS], partial(with_all_memberships, copier))
    await copy_parts(OTHERS, copier.database.snapshot)
    if copier.followed - before > FEW_CHANGES:
        await tidy_queue(copier.database)
    return copier.followed - before


@asynccontextmanager
async def with_all_changes(copier: Copier) -> AsyncIterator[None]:
    """A snapshot whose changes are all copied."""
    async with _snapshot_after(copier, partial(copy_changes, copier)):
        yield


@asynccontextmanager
async def with_all_events(copier: Copier) -> AsyncIterator[None]:
    """A snapshot in which no receipt or state names an event that is not copied."""
    async with _snapshot_after(copier, partial(copy_events, copier)):
        yield


@asynccontextmanager
async def with_all_memberships(copier: Copier) -> AsyncIterator[None]:
    """Like `with_all_events`, once rooms have told accounts of those events."""
    async with with_all_events(copier):
        await copier.writer.await_posts()
        yield


@asynccontextmanager
async def _snapshot_after(
    copier: Copier, copy_round: Callable[[], Awaitable[int]]
) -> AsyncIterator[None]:
    """A backlog is copied first, so that the snapshot is left with only the latest changes."""
    if copier.database.is_in_snapshot:  # The caller's has them.
        yield
        return
    await catch_up(copy_round, FEW_CHANGES)
    async with copier.database.snapshot():
        await copy_round()
        yield


async def tidy_queue(database: Database) -> None:
    """Or later steps would pass over all the deleted rows."""
    if not database.is_in_snapshot:
        await database.rows(f"VACUUM (ANALYZE, TRUNCATE false, SKIP_LOCKED) {CHANGES_TABLE}")


async def copy_events(copier: Copier) -> int:
    """At least all that were committed before the call. Gives the number of changes."""
    before = copier.followed
    await _copy_live_events(copier)
    # A room places a late event only after its child, but Synapse stores each backfill oldest
    # first. So they stay in the queue, and are offered again with any deeper one.
    async for rows in copier.database.pages(_CHILDREN_FIRST, part=LATE_EVENTS.name):
        await _copy_live_events(copier)
        await _copy_rows(copier, LATE_EVENTS, rows)
        places, items = [row[3] for row in rows], [row[1] for row in rows]
        async with copier.database.snapshot():
            await copier.database.rows(
                _MARK_OFFERED, part=LATE_EVENTS.name, places=places, items=items
            )
    return copier.followed - before


async def clear_way_for_events(copier: Copier) -> int:
    """Copies erasures, which go before any later join. Gives the last position that may follow."""
    query = f"SELECT item::bigint FROM {_POSITIONS} ORDER BY 1 DESC LIMIT 1"
    last = int(await copier.database.value(query) or 0)
    await _copy_part(copier, ERASURES, copier.database.snapshot)
    return last


async def _copy_live_events(copier: Copier) -> None:
    async for _, count in follow_share(await clear_way_for_events(copier), copier, ALL_ROOMS):
        copier.followed += count


async def follow_share(last: int, copier: Copier, share: Share) -> AsyncIterator[tuple[int, int]]:
    """Yields after each step the lowest position that was queued, and how many changes it took."""
    database, taken, through = copier.database, 0, 0
    query = f"SELECT item::bigint FROM {_POSITIONS} ORDER BY 1 LIMIT 1"
    while (first := await database.value(query)) is not None and first <= last:
        # Further ahead, each step would pass over all that the other readers have yet to take.
        # But it always gains a window, as `first` may be for a reader that ended before it was due.
        span = WINDOW_EVENTS * share.of
        through = min(last, max(first + span * share.of, through + span))
        taken += (count := await _copy_next_window(copier, through, share))
        yield first, count
        if through == last and not count:
            return
        if taken > CHANGES_PER_SCAN:
            await tidy_queue(database)
            taken = 0


async def _copy_next_window(copier: Copier, last: int, share: Share) -> int:
    """The lowest queued positions up to `last`. Gives their number of changes.

    Events commit out of order, but never within a room. So in any one snapshot those positions
    are each room's next. Events do not change, so the snapshot ends before the shards are called.
    """
    database, history = copier.database, HistoryCopy(copier, HistoryPlan(*WHOLE_STREAM), share)
    query = _NEXT_WINDOW.format(rooms=share.has("key"))
    async with database.snapshot():
        if not (rows := await database.rows(query, last=last, span=WINDOW_EVENTS * share.of)):
            return 0
        window = await history.read_between(rows[0][1] - 1, rows[-1][1])
    room_ids, positions = {row[0] for row in rows}, [row[1] for row in rows]
    await history.write(window, room_ids)
    async with database.snapshot():
        await database.rows(_FORGET_POSITIONS, positions=positions, rooms=list(room_ids))
    return sum(row[2] for row in rows)


async def _copy_part(copier: Copier, part: Followed, opening: Opening) -> None:
    """Each change is deleted in the snapshot that it is copied from."""
    database = copier.database

    async def take(groups: list[list[str]]) -> None:
        places = "{" + ",".join(each[1:-1] for group in groups for each in group) + "}"
        await _copy_rows(copier, part, await database.rows(_READ, part=part.name, places=places))
        await database.rows(_FORGET, part=part.name, places=places)

    while True:
        scanned = 0
        async for rows in database.pages(_SCAN, part=part.name, limit=CHANGES_PER_SCAN):
            by_key = defaultdict[str, list[str]](list)
            for key, places, count in rows:
                by_key[key].append(places)
                scanned += count
            await in_steps(copier, in_groups(list(by_key.values())), opening, take)
        if scanned < CHANGES_PER_SCAN:
            return
        await tidy_queue(database)


async def _copy_rows(copier: Copier, part: Followed, rows: list[SqlRow]) -> None:
    """Each row begins with a key, an item and its number of changes."""
    changed = defaultdict[str, set[str]](set)
    for key, item, *_ in rows:
        changed[key].add(item)
    await copier.open_shards()
    copier.changed[part.name].update(changed)
    await copier.copy_each(changed, lambda _, key: part.copy(copier, key, sorted(changed[key])))
    copier.followed += sum(row[2] for row in rows)
