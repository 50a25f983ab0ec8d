"""Copying which of our events each other server is still owed.

A debt begins and ends with nearly every event, so debts are compared and not followed.
"""

from collections import defaultdict

from cairn.importing.shard.model import Debt
from cairn.importing.shard.rooms import change_debts, owed_rooms, set_debts
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database, server_in, stretches
from cairn.importing.synapse.states import PARTIAL_JOINS
from cairn.importing.writer import several_at_once
from cairn.protocol.identifiers import is_server_name
from cairn.rooms.outbox.debts import OWED_FOR_MS

FROM_LEVEL = 8
"""Shards of an earlier release can only replace all of a room's debts."""

Owed = dict[str, dict[str, int]]
"""By room and server: the stream position from which."""

# A server is owed what follows its last success.
_BEHIND = """
SELECT room_id, destination, greatest(last_successful_stream_ordering + 1, %(owed_from)s),
    stream_ordering
FROM destination_rooms JOIN destinations USING (destination)
WHERE room_id = ANY(%(rooms)s) AND stream_ordering > coalesce(last_successful_stream_ordering, 0)"""

_SUCCESSES = "SELECT destination, last_successful_stream_ordering FROM destinations"
_SENT = "SELECT min(stream_id) FROM federation_stream_position WHERE type = 'events'"

# All are owed what the sender had not reached. That includes those who have left since.
_UNSENT = f"""
SELECT room_id, first, ARRAY(
    SELECT DISTINCT {server_in("e.state_key")} FROM events e
    WHERE room_id = unsent.room_id AND stream_ordering >= first AND type = 'm.room.member'
    AND (SELECT true FROM current_state_events WHERE event_id = e.event_id)
) FROM (
    SELECT room_id, min(stream_ordering) AS first FROM events
    WHERE stream_ordering > %(sent)s AND stream_ordering >= %(owed_from)s
    AND NOT outlier AND {server_in("sender")} = %(server)s GROUP BY 1
) unsent"""

# Several, as one that was placed late has a higher number here than those that follow it.
_FIRST_MISSED = """
SELECT ARRAY(SELECT event_id FROM events WHERE room_id = %(room)s AND stream_ordering >= first
    AND NOT outlier ORDER BY stream_ordering LIMIT 10)
FROM unnest(%(streams)s::bigint[]) WITH ORDINALITY debts(first, place)
ORDER BY place"""


async def first_owed(database: Database) -> int:
    """The position from which events are new enough to be owed."""
    newest = "SELECT stream_ordering, received_ts FROM events ORDER BY 1 DESC LIMIT 1"
    query = """SELECT max(stream_ordering) FROM events WHERE stream_ordering > %(after)s
    AND stream_ordering <= %(through)s AND received_ts < %(before)s"""
    for last, last_ms in await database.rows(newest):
        before = (last_ms or 0) - OWED_FOR_MS
        for after, through in reversed(stretches(0, last)):
            if old := await database.value(query, after=after, through=through, before=before):
                return int(old) + 1
    return 1


class DebtCopy:
    """Each pass after the first reads only the rooms whose debts may have changed."""

    def __init__(self, copier: Copier, owed_from: int) -> None:
        self._copier = copier
        self._owed_from = owed_from
        self._copied: Owed | None = None
        self._rooms_of = defaultdict[str, set[str]](set)
        """By server: where it was ever found behind."""
        self._sent: int | None = None
        self._successes: set[tuple[str, int | None]] = set()
        self._joining: set[str] = set()

    async def steps(self) -> list[tuple[str, Debt]]:
        """Each with its room, in the order of the stream. They keep cuts from what is owed."""
        owed = await self.read()
        debts = ((room, Debt(at, [server])) for room in owed for server, at in owed[room].items())
        return sorted(debts, key=lambda each: each[1].stream)

    async def read(self) -> Owed:
        """All the debts of each room that may have changed since the last call."""
        database, own = self._copier.database, self._copier.config.server_name
        # In this order, as the sender notes an event's servers before it notes its own position.
        sent = await database.value(_SENT)
        unsent = await database.rows(_UNSENT, sent=sent, owed_from=self._owed_from, server=own)
        room_ids = await self._rooms_to_read(sent)
        owed: Owed = {room_id: {} for room_id in room_ids}

        def note(room_id: str, server: str, first: int) -> None:
            debts = owed.setdefault(room_id, {})
            if server != own and is_server_name(server):
                debts[server] = min(first, debts.get(server, first))

        for room_id, first, changed in unsent:
            for server in (*await self._copier.rosters.servers(room_id), *changed):
                note(room_id, server, first)
        joins_of, joins = "", dict[str, int]()
        query = f"{_BEHIND} ORDER BY room_id"
        async for rows in database.pages(query, rooms=room_ids, owed_from=self._owed_from):
            for room_id, server, first, last in rows:
                if room_id != joins_of:
                    joins_of, joins = room_id, await self._copier.rosters.first_joins(room_id)
                note(room_id, server, min(max(first, joins.get(server, 0)), last))
                self._rooms_of[server].add(room_id)
        return owed

    async def write(self, owed: Owed) -> None:
        """What `read` gave, once all the events that there were by then are copied."""
        if self._copied is None:
            self._copied = defaultdict(dict)
            for owed_by_shard in await self._copier.writer.cluster.call_all(owed_rooms):
                for server, room_ids in owed_by_shard.items():
                    for room_id in room_ids:
                        self._copied[room_id][server] = 0
        copied = self._copied
        owed |= {room_id: {} for room_id in self._joining}
        changed = [room_id for room_id in owed if owed[room_id] != copied.get(room_id, {})]
        await several_at_once(changed, lambda it: self._write_room(it, copied[it], owed[it]))
        copied.update((room_id, owed[room_id]) for room_id in changed)

    async def _write_room(self, room_id: str, old: dict[str, int], new: dict[str, int]) -> None:
        database, writer = self._copier.database, self._copier.writer
        paid, is_whole = list(old.keys() - new.keys()), writer.access.level < FROM_LEVEL
        new = {server: at for server, at in new.items() if is_whole or old.get(server) != at}
        streams = list(set(new.values()))
        starts = await database.column(_FIRST_MISSED, room=room_id, streams=streams)
        start_at = dict(zip(streams, starts, strict=True))
        missed = {server: start_at[at] for server, at in new.items()}
        if is_whole:
            await writer.call(set_debts, room_id, missed)
        else:
            await writer.call(change_debts, room_id, missed, paid)

    async def _rooms_to_read(self, sent: int | None) -> list[str]:
        """Only the sender, at an event that it had not reached, and a success change a debt."""
        database, successes, room_ids = self._copier.database, self._successes, self._joining
        self._joining = set(await database.column(PARTIAL_JOINS))
        self._successes = {(server, at) for server, at in await database.rows(_SUCCESSES)}
        for server, _ in self._successes - successes:
            room_ids |= self._rooms_of.pop(server, set())
        query = "SELECT DISTINCT room_id FROM events WHERE stream_ordering > %(sent)s"
        if self._sent is None:
            query = "SELECT room_id FROM rooms"
        room_ids.update(await database.column(query, sent=self._sent))
        self._sent = sent
        return list(room_ids)
