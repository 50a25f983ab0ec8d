"""Reading state groups, and the history of each room's current state."""

from collections import defaultdict
from collections.abc import AsyncIterator, Iterable

from cairn.importing.shard.model import CurrentChange, Delta, Leaving, StateChanges
from cairn.importing.synapse.database import ROWS_PER_PAGE, Database

MAX_DELTA_ROWS = 200
"""A longer delta is not sent on the chance that it is needed."""
GENERATIONS = 3
"""Of deltas. A state event that merges forks rests on groups which no event has."""
LONGEST_BATCH = 1000
"""Of the positions that Synapse fills in one transaction."""

PARTIAL_JOINS = """SELECT room_id FROM partial_state_rooms p WHERE EXISTS (
    SELECT FROM local_current_membership WHERE room_id = p.room_id AND membership = 'join')"""

_DELTAS = """
SELECT edge.state_group, edge.prev_state_group, s.type, s.state_key, s.event_id
FROM state_group_edges edge LEFT JOIN LATERAL (
    SELECT * FROM state_groups_state WHERE state_group = edge.state_group LIMIT %(most)s + 1
) s ON true WHERE edge.state_group = ANY(%(groups)s::bigint[])"""

_DIFFERENCE = """
WITH RECURSIVE chain(root, id, hops) AS (
    SELECT root, root, 0 FROM unnest(ARRAY[%(old)s, %(new)s]::bigint[]) root
    UNION ALL SELECT root, prev_state_group, hops + 1
    FROM chain JOIN state_group_edges ON state_group = id
), states AS (
    SELECT DISTINCT ON (type, state_key, root) type, state_key, root, event_id
    FROM chain, LATERAL (SELECT * FROM state_groups_state WHERE state_group = id OFFSET 0) s
    ORDER BY type, state_key, root, hops
)
SELECT type, state_key, max(event_id) FILTER (WHERE root = %(new)s) FROM states GROUP BY 1, 2
HAVING max(event_id) FILTER (WHERE root = %(new)s)
    IS DISTINCT FROM max(event_id) FILTER (WHERE root = %(old)s)"""

# A transaction's changes are all filed under its first event. Each is moved to its own.
# Deleting a room leaves its changes behind, so those before its first event are passed over.
_CURRENT_CHANGES = """
WITH changes AS (
    SELECT * FROM current_state_delta_stream d
    WHERE stream_id > %(after)s::bigint - %(batch)s AND stream_id <= %(through)s AND {rooms}
    AND stream_id >= (SELECT stream_ordering FROM events
        WHERE (room_id, stream_ordering) > (d.room_id, 0) AND room_id <= d.room_id
        ORDER BY room_id, stream_ordering LIMIT 1)
), leavings AS (
    SELECT room_id, stream_id FROM changes WHERE type = 'm.room.create' AND event_id IS NULL
), moved AS (
    SELECT d.*, (
        SELECT e.stream_ordering FROM events e JOIN event_to_state_groups USING (event_id)
        WHERE e.event_id = d.event_id AND NOT e.outlier
        AND e.stream_ordering - d.stream_id BETWEEN 0 AND %(batch)s
    ) own FROM changes d WHERE (room_id, stream_id) NOT IN (SELECT * FROM leavings)
)
SELECT room_id, coalesce(own, stream_id), own IS NOT NULL, type, state_key, event_id FROM moved
WHERE coalesce(own, stream_id) > %(after)s AND coalesce(own, stream_id) <= %(through)s
UNION ALL SELECT room_id, stream_id, false, NULL, NULL, NULL FROM leavings
WHERE stream_id > %(after)s"""


async def read_deltas(database: Database, groups: Iterable[int]) -> dict[int, Delta]:
    """Those of the groups, and of their nearest bases, that are stored as a few changes."""
    deltas, wanted, seen = dict[int, Delta](), set(groups), set[int]()
    for _ in range(GENERATIONS):
        rows = await database.rows(_DELTAS, groups=list(wanted), most=MAX_DELTA_ROWS)
        for group, base, kind, state_key, event_id in rows:
            delta = deltas.setdefault(group, Delta(base, []))
            if kind is not None:
                delta.changes.append(((kind, state_key), event_id))
        seen |= wanted
        if not (wanted := {delta.base for delta in deltas.values()} - seen):
            break
    return {group: delta for group, delta in deltas.items() if len(delta.changes) <= MAX_DELTA_ROWS}


def deltas_behind(deltas: dict[int, Delta], groups: Iterable[int]) -> dict[int, Delta]:
    """The part of what `read_deltas` gave that some of its groups may need."""
    part: dict[int, Delta] = {}
    for _ in range(GENERATIONS):
        part |= (found := {group: deltas[group] for group in groups if group in deltas})
        groups = [delta.base for delta in found.values()]
    return part


async def read_difference(database: Database, old: int, new: int) -> AsyncIterator[StateChanges]:
    """The changes from one group to any other, a page at a time."""
    async for rows in database.pages(_DIFFERENCE, old=old, new=new):
        yield [((kind, state_key), event_id) for kind, state_key, event_id in rows]


async def read_current_changes(
    database: Database, after: int, through: int, rooms: str
) -> tuple[dict[str, list[CurrentChange | Leaving]], set[str]]:
    """For a stretch of the stream: steps by room, and the events that became current on arrival."""
    steps, arriving = defaultdict[str, list[CurrentChange | Leaving]](list), set()
    filling: dict[tuple[str, int], CurrentChange] = {}
    pages = database.pages(
        _CURRENT_CHANGES.format(rooms=rooms), after=after, through=through, batch=LONGEST_BATCH
    )
    async for rows in pages:
        for room_id, stream, is_own, kind, state_key, event_id in rows:
            if is_own:
                arriving.add(event_id)
            elif kind is None:
                steps[room_id].append(Leaving(stream))
            else:
                step = filling.get((room_id, stream))
                if step is None or len(step.changes) == ROWS_PER_PAGE:
                    step = filling[room_id, stream] = CurrentChange(stream, [])
                    steps[room_id].append(step)
                step.changes.append(((kind, state_key), event_id))
    return steps, arriving
