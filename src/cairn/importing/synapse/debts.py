"""Copying which of our events each other server is still owed.

A debt begins and ends with nearly every event, so debts are compared and not followed.
"""

from collections import defaultdict

from cairn.importing.shard.model import Debt
from cairn.importing.shard.rooms import owed_rooms, set_debts
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database, server_in
from cairn.importing.synapse.states import LONGEST_BATCH, PARTIAL_JOINS
from cairn.importing.writer import several_at_once
from cairn.protocol.identifiers import is_server_name
from cairn.rooms.outbox.debts import OWED_FOR_MS

Owed = dict[str, dict[str, int]]
"""By room and server: the stream position from which."""

# A server is owed what follows its last success.
_BEHIND = """
SELECT room_id, destination, greatest(last_successful_stream_ordering + 1, %(owed_from)s),
    stream_ordering
FROM destination_rooms JOIN destinations USING (destination)
WHERE stream_ordering > coalesce(last_successful_stream_ordering, 0)"""

# All are owed what the sender had not reached.
_UNSENT = f"""
SELECT DISTINCT room_id, {server_in("state_key")}, first FROM (
    SELECT room_id, min(stream_ordering) AS first FROM events
    WHERE stream_ordering > %(sent)s AND stream_ordering >= %(owed_from)s
    AND NOT outlier AND {server_in("sender")} = %(server)s GROUP BY 1
) unsent JOIN current_state_events USING (room_id)
WHERE type = 'm.room.member' AND (membership = 'join' OR event_stream_ordering >= first)
AND {server_in("state_key")} <> %(server)s"""

_FIRST_JOINS = f"""
SELECT {server_in("user_id")}, min(event_stream_ordering) FROM room_memberships
WHERE membership = 'join' AND room_id = %(room)s GROUP BY 1
HAVING min(event_stream_ordering) > %(owed_from)s"""

# Several, as one that was placed late has a higher number here than those that follow it.
_FIRST_MISSED = """
SELECT ARRAY(SELECT event_id FROM events WHERE room_id = %(room)s AND stream_ordering >= first
    AND NOT outlier ORDER BY stream_ordering LIMIT 10)
FROM unnest(%(streams)s::bigint[]) WITH ORDINALITY debts(first, place)
ORDER BY place"""


async def first_owed(database: Database) -> int:
    """The position from which events are new enough to be owed."""
    query = """SELECT coalesce(max(stream_ordering), 0) + 1 FROM events
    WHERE stream_ordering > 0 AND received_ts < (
        SELECT received_ts - %(owed_for)s FROM events ORDER BY stream_ordering DESC LIMIT 1)"""
    return int(await database.value(query, owed_for=OWED_FOR_MS))


class DebtCopy:
    """Each pass after the first reads and writes only what has changed."""

    def __init__(self, copier: Copier, owed_from: int) -> None:
        self._copier = copier
        self._owed_from = owed_from
        self._copied: Owed | None = None
        self._first_joins: Owed = {}
        self._last_stream: int | None = None

    async def steps(self) -> list[tuple[str, Debt]]:
        """Each with its room, in the order of the stream. They keep cuts from what is owed."""
        owed = await self._read()
        debts = ((room, Debt(at, [server])) for room in owed for server, at in owed[room].items())
        return sorted(debts, key=lambda each: each[1].stream)

    async def copy(self) -> None:
        """In a snapshot whose events are all copied."""
        if self._copied is None:
            self._copied = defaultdict(dict)
            for owed_by_shard in await self._copier.writer.cluster.call_all(owed_rooms):
                for server, room_ids in owed_by_shard.items():
                    for room_id in room_ids:
                        self._copied[room_id][server] = 0
        old, new = self._copied, await self._read()
        for room_id in await self._copier.database.column(PARTIAL_JOINS):
            new.pop(room_id, None)
        changed = [room_id for room_id in {*old, *new} if old.get(room_id) != new.get(room_id)]
        await several_at_once(changed, lambda each: self._copy_room(each, new.get(each, {})))
        self._copied = new

    async def _copy_room(self, room_id: str, owed: dict[str, int]) -> None:
        database = self._copier.database
        starts = await database.column(_FIRST_MISSED, room=room_id, streams=[*owed.values()])
        await self._copier.writer.call(set_debts, room_id, dict(zip(owed, starts, strict=True)))

    async def _read(self) -> Owed:
        database, owed = self._copier.database, defaultdict[str, dict[str, int]](dict)
        values = {"owed_from": self._owed_from, "server": self._copier.config.server_name}
        await self._forget_changed_joins()
        # In this order, as the sender notes an event's servers before it notes its own position.
        query = "SELECT min(stream_id) FROM federation_stream_position WHERE type = 'events'"
        debts = await database.rows(_UNSENT, sent=await database.value(query), **values)
        for room_id, server, first, last in await database.rows(_BEHIND, **values):
            if room_id not in self._first_joins:
                joins = await database.rows(_FIRST_JOINS, room=room_id, **values)
                self._first_joins[room_id] = {row[0]: row[1] for row in joins}
            joined = self._first_joins[room_id].get(server, 0)
            debts.append((room_id, server, min(max(first, joined), last)))
        for room_id, server, first in debts:
            if is_server_name(server) and first <= owed[room_id].get(server, first):
                owed[room_id][server] = first
        return owed

    async def _forget_changed_joins(self) -> None:
        database, since = self._copier.database, self._last_stream
        self._last_stream = await database.value("SELECT max(stream_ordering) FROM events")
        if since is not None:
            query = """SELECT DISTINCT room_id FROM events
            WHERE stream_ordering > %(since)s AND type = 'm.room.member'"""
            for room_id in await database.column(query, since=since - LONGEST_BATCH):
                self._first_joins.pop(room_id, None)
