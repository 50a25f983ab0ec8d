"""Which servers are in a room, and since when, without reading a large room's members twice.

Within a room Synapse commits in the order of its stream, so a position for each room tells which
changes are still to be folded in.
"""

import asyncio
from collections import Counter
from dataclasses import dataclass, field

from cairn.importing.synapse.database import Database, server_in

LARGE_ROOM = 1000
"""Rows of one room. Fewer are read in about a millisecond."""

# As a range, since the planner would otherwise search the whole table for a small room's rows.
_LARGE = """SELECT room FROM unnest(%(rooms)s::text[]) room WHERE room = (
    SELECT room_id FROM {table} WHERE room_id >= room ORDER BY room_id OFFSET %(rows)s LIMIT 1)"""

_NEWEST = """(SELECT {position} FROM {table} WHERE room_id <= %(room)s
    AND (room_id, {position}) > (%(room)s, 0) ORDER BY room_id DESC, {position} DESC LIMIT 1)"""
_NEWEST_EVENT = _NEWEST.format(table="events", position="stream_ordering")
_NEWEST_CHANGE = _NEWEST.format(table="current_state_delta_stream", position="stream_id")

_JOINED = f"""SELECT {server_in("state_key")}, count(*), coalesce({_NEWEST_CHANGE}, 0)
FROM current_state_events
WHERE room_id = %(room)s AND type = 'm.room.member' AND membership = 'join' GROUP BY 1"""

_IS_JOIN = "(SELECT count(*) FROM room_memberships WHERE event_id = d.{} AND membership = 'join')"
_JOINED_SINCE = f"""SELECT {server_in("state_key")},
    {_IS_JOIN.format("event_id")} - {_IS_JOIN.format("prev_event_id")}, stream_id
FROM current_state_delta_stream d
WHERE room_id = %(room)s AND stream_id > %(after)s AND type = 'm.room.member'"""

_FIRST_JOINS = f"""SELECT {server_in("user_id")}, min(event_stream_ordering),
    coalesce({_NEWEST_EVENT}, 0) FROM room_memberships
WHERE membership = 'join' AND room_id = %(room)s AND event_stream_ordering IS NOT NULL GROUP BY 1"""

_JOINS_SINCE = f"""SELECT {server_in("state_key")}, stream_ordering, stream_ordering FROM events e
WHERE room_id = %(room)s AND stream_ordering > %(after)s AND type = 'm.room.member'
AND (SELECT membership FROM room_memberships WHERE event_id = e.event_id) = 'join'
ORDER BY stream_ordering"""


@dataclass(slots=True)
class _Roster:
    joined: Counter[str] = field(default_factory=Counter)
    joined_through: int | None = None
    first_joins: dict[str, int] = field(default_factory=dict)
    joins_through: int | None = None
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """A change must be counted once."""


async def large_rooms(database: Database, table: str, room_ids: list[str]) -> list[str]:
    """Those that have many rows in a table which is indexed by room."""
    return await database.column(_LARGE.format(table=table), rooms=room_ids, rows=LARGE_ROOM)


class Rosters:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._kept: dict[str, _Roster] = {}

    async def keep_large_rooms(self) -> None:
        """After this, any answer costs only what has changed since the last, or a small room."""
        async for rows in self._database.pages("SELECT room_id FROM rooms"):
            room_ids = [room_id for (room_id,) in rows]
            for room_id in await large_rooms(self._database, "room_memberships", room_ids):
                self._kept.setdefault(room_id, _Roster())
                await self.servers(room_id)
                await self.first_joins(room_id)

    async def servers(self, room_id: str) -> list[str]:
        """Those with a joined member."""
        roster = self._kept.get(room_id) or _Roster()
        async with roster.turn:
            after = roster.joined_through
            query = _JOINED if after is None else _JOINED_SINCE
            for server, gain, at in await self._database.rows(query, room=room_id, after=after):
                roster.joined[server] += gain
                roster.joined_through = max(at, roster.joined_through or 0)
        return list(+roster.joined)

    async def first_joins(self, room_id: str) -> dict[str, int]:
        """By server: the position of its first member's join."""
        roster = self._kept.get(room_id) or _Roster()
        after = roster.joins_through
        query = _FIRST_JOINS if after is None else _JOINS_SINCE
        for server, first, at in await self._database.rows(query, room=room_id, after=after):
            roster.first_joins.setdefault(server, first)
            roster.joins_through = max(at, roster.joins_through or 0)
        return roster.first_joins
