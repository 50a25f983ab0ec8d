"""Copying what rooms have now: current state, extremities, receipts, aliases and reports."""

from collections import defaultdict
from functools import partial

from cairn.importing.shard.model import Placement, StateChanges, Step
from cairn.importing.shard.rooms import (
    clear_reports,
    copy_persister,
    copy_persister_numbers,
    copy_receipts,
    copy_redactions,
    copy_transactions,
    current_state_page,
    hide_events,
    room_cursor,
    set_current_state,
    set_extremities,
)
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.database import ROWS_PER_PAGE, among, server_in
from cairn.importing.synapse.events import REDACTED_EVENTS, read_events, read_versions
from cairn.importing.synapse.room_feed import RoomFeed, groups_of
from cairn.importing.synapse.states import PARTIAL_JOINS, read_deltas
from cairn.importing.writer import in_batches, several_at_once
from cairn.protocol.canonical import MAX_INTEGER, decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.actions.aliases import Alias, read_alias, swap_alias
from cairn.rooms.actions.blocking import set_blocked
from cairn.rooms.actions.listings import set_published
from cairn.rooms.actions.reports import MAX_REPORTS, REPORTS_SHARD, Report, adopt_reports
from cairn.rooms.ephemeral.receipts import MAX_KEPT, PUBLIC_RECEIPT
from cairn.rooms.store.imported_places import MAIN_PROCESS
from cairn.rooms.views.updates import Receipt

LONGEST_REASON = 500_000
"""Of a report, in characters. Synapse sets no limit, and it must fit in one step of a shard."""

_RECEIPTS = f"""
SELECT user_id, receipt_type, coalesce(thread_id, ''), event_id, data FROM (
    SELECT *, row_number() OVER (ORDER BY stream_id DESC) age
    FROM receipts_linearized WHERE room_id = %(room)s AND {among("user_id")}
) aged WHERE age <= %(most)s OR {server_in("user_id")} = %(server)s ORDER BY stream_id"""

# Synapse drops the current state of a room that its last member has left.
_CURRENT_STATE = """
SELECT type, state_key, event_id, true FROM current_state_events WHERE room_id = %(room)s
UNION ALL SELECT type, user_id, event_id, false
FROM local_current_membership m JOIN events USING (event_id)
WHERE m.room_id = %(room)s AND membership IN ('leave', 'ban') AND NOT outlier
AND NOT EXISTS (SELECT FROM current_state_events WHERE room_id = %(room)s)"""

_TRANSACTIONS = f"""
SELECT event_id, user_id, device_id, coalesce('redact/' || redacts, 'send/' || type), txn_id
FROM event_txn_id_device_id t JOIN events USING (event_id) LEFT JOIN redactions USING (event_id)
WHERE t.room_id = %(room)s AND {among("event_id")}"""

_REPORTS = """
SELECT * FROM (
    SELECT user_id, reason, r.room_id, event_id, sender, 0, r.received_ts
    FROM event_reports r LEFT JOIN events USING (event_id)
    UNION ALL SELECT user_id, reason, room_id, NULL, NULL, 0, received_ts FROM room_reports
    UNION ALL SELECT user_id, reason, NULL, NULL, target_user_id, 0, received_ts FROM user_reports
    ORDER BY 7 DESC LIMIT %(most)s
) newest ORDER BY 7, 1, 2"""


async def _copy_backfilled(first_stream: int, copier: Copier, room_id: str) -> None:
    """What is deeper than all of the room's live events, and so was not copied among them."""
    database = copier.database
    query = "SELECT max(topological_ordering) FROM events WHERE room_id = %(room)s"
    deepest = await database.value(query, room=room_id)
    if deepest is None or not (versions := await read_versions(database, [room_id])):
        return
    feed = RoomFeed(copier, room_id, versions[room_id])
    await feed.send_with_history([], {}, 0, deepest, first_stream)


async def _finish_room(copier: Copier, room_id: str) -> None:
    if not (feed := await feed_of(copier, room_id)):
        return
    if room_id not in await copier.database.column(PARTIAL_JOINS):
        await _match_current_state(copier, feed)
        await copy_extremities(copier, room_id)
    await _copy_redactions(copier, "e.room_id = %(it)s", room_id)
    await copy_receipts_of(copier, room_id, None)
    await copy_transactions_of(copier, room_id, None)


async def feed_of(copier: Copier, room_id: str) -> RoomFeed | None:
    """None if the room has no history here, as when it has only an invite."""
    if not (await copier.writer.cluster.call(room_cursor, room_id)).group:
        return None
    return RoomFeed(copier, room_id, (await read_versions(copier.database, [room_id]))[room_id])


async def copy_late_events(copier: Copier, room_id: str, event_ids: list[str]) -> None:
    """History that Synapse has fetched, and outliers that it has placed. Children go first."""
    if not (feed := await feed_of(copier, room_id)):
        return
    condition = "e.event_id = ANY(%(ids)s) AND NOT e.outlier ORDER BY e.topological_ordering DESC"
    events = await read_events(copier.database, copier.config.server_name, condition, ids=event_ids)
    steps: list[Step] = [Placement(0, copy, is_late=True) for copy in await feed.placeable(events)]
    await feed.send(steps, await read_deltas(copier.database, groups_of(steps)), 0)


async def copy_state_keys(copier: Copier, room_id: str, keys: list[str]) -> None:
    """Each key is a JSON array. The create event's changes when the server joins or leaves."""
    if not (feed := await feed_of(copier, room_id)):
        return
    rows = await copier.database.rows(
        """SELECT key->>0, key->>1, (SELECT event_id FROM current_state_events
            WHERE (room_id, type, state_key) = (%(room)s, key->>0, key->>1))
        FROM unnest(%(keys)s::text[]::json[]) key""",
        room=room_id,
        keys=keys,
    )
    query = "SELECT true FROM current_state_events WHERE room_id = %(room)s LIMIT 1"
    if any(row[0] == CREATE for row in rows) or not await copier.database.value(
        query, room=room_id
    ):
        await _match_current_state(copier, feed)
    else:
        await _set_state(copier, feed, [((kind, key), event_id) for kind, key, event_id in rows])


async def copy_current_state(copier: Copier, room_id: str) -> None:
    if feed := await feed_of(copier, room_id):
        await _match_current_state(copier, feed)


async def copy_extremities(copier: Copier, room_id: str) -> None:
    if feed := await feed_of(copier, room_id):
        tips = await copier.database.rows(
            """SELECT event_id, topological_ordering, instance_name FROM event_forward_extremities f
            JOIN events USING (event_id) WHERE f.room_id = %(room)s ORDER BY stream_ordering""",
            room=room_id,
        )
        await copier.writer.write(set_extremities, *feed.room, {row[0]: row[1] for row in tips})
        if tips and (persister := tips[-1][2]) not in (None, MAIN_PROCESS):
            await copier.writer.write(copy_persister, room_id, persister)


async def copy_persisters(copier: Copier) -> None:
    """The numbers by which Synapse's tokens name them."""
    rows = await copier.database.rows("SELECT instance_name, instance_id FROM instance_map")
    if numbers := {row[0]: row[1] for row in rows}:
        shards = range(copier.writer.cluster.shard_count)
        await several_at_once(
            shards, lambda at: copier.writer.call(copy_persister_numbers, at, numbers)
        )


async def copy_changed_redactions(copier: Copier, _: str, target_ids: list[str]) -> None:
    await _copy_redactions(copier, "r.redacts = ANY(%(it)s)", target_ids)


async def _copy_redactions(copier: Copier, condition: str, value: object) -> None:
    """A redaction may have no place, or no longer name its target. Synapse's table has them all."""
    by_room = defaultdict[str, dict[str, str]](dict)

    async def copy_room(_: Copier, room_id: str) -> None:
        if feed := await feed_of(copier, room_id):
            while lacking := await copier.writer.call(
                copy_redactions, *feed.room, by_room[room_id]
            ):
                await feed.supply(lacking)

    async for rows in copier.database.pages(f"{REDACTED_EVENTS} AND {condition}", it=value):
        by_room.clear()
        for room_id, target_id, redaction_id in rows:
            by_room[room_id][target_id] = redaction_id
        await copier.copy_each(by_room, copy_room)


async def hide_senders(copier: Copier, room_id: str, user_ids: list[str]) -> None:
    query = f"""SELECT e.event_id FROM room_ban_redactions b
    JOIN events e ON (e.room_id, sender) = (b.room_id, user_id) AND type <> '{CREATE}'
    AND coalesce(stream_ordering < redact_end_ordering, true)
    WHERE b.room_id = %(room)s AND {among("user_id")}"""
    if feed := await feed_of(copier, room_id):
        async for rows in copier.database.pages(query, room=room_id, only=user_ids):
            await copier.writer.write(hide_events, *feed.room, [row[0] for row in rows])


async def hide_censored(copier: Copier, room_id: str, event_ids: list[str]) -> None:
    """Synapse empties expired events and an erased user's memberships, with no redaction."""
    if not (feed := await feed_of(copier, room_id)):
        return
    name, version = copier.config.server_name, ROOM_VERSIONS[feed.room[1]]
    found = await read_events(copier.database, name, "e.event_id = ANY(%(ids)s)", ids=event_ids)
    events = (each.copy.event for each in found if each.copy)
    emptied = [e.event_id for e in events if e.content == redact_event(e, version).content]
    await copier.writer.write(hide_events, *feed.room, emptied)


async def copy_transactions_of(copier: Copier, room_id: str, event_ids: list[str] | None) -> None:
    async for rows in copier.database.pages(_TRANSACTIONS, room=room_id, only=event_ids):
        made = {row[0]: list(row[1:]) for row in rows}
        await copier.writer.write(copy_transactions, room_id, made)


async def _set_state(copier: Copier, feed: RoomFeed, state: StateChanges) -> None:
    while lacking := await copier.writer.call(set_current_state, *feed.room, state):
        await feed.supply(lacking)


async def _match_current_state(copier: Copier, feed: RoomFeed) -> None:
    """Synapse's history of the current state has holes, but its table of the present has none."""
    database, writer, has_state = copier.database, copier.writer, False
    async for rows in database.pages(_CURRENT_STATE, room=feed.room[0]):
        has_state, state = rows[0][3], [((kind, key), event_id) for kind, key, event_id, _ in rows]
        await _set_state(copier, feed, state)
    after = None
    while has_state and (
        ours := await writer.cluster.call(current_state_page, *feed.room, after, ROWS_PER_PAGE)
    ):
        query = "SELECT event_id FROM current_state_events WHERE event_id = ANY(%(ids)s)"
        theirs = set(await database.column(query, ids=[event_id for _, event_id in ours]))
        if gone := StateChanges((key, None) for key, event_id in ours if event_id not in theirs):
            await writer.write(set_current_state, *feed.room, gone)
        after = ours[-1][0]


async def copy_receipts_of(copier: Copier, room_id: str, user_ids: list[str] | None) -> None:
    if not (feed := await feed_of(copier, room_id)):
        return
    values = {"room": room_id, "most": MAX_KEPT, "server": copier.config.server_name}
    async for rows in copier.database.pages(_RECEIPTS, only=user_ids, **values):
        receipts = [
            Receipt(0, user_id, kind, thread_id, event_id, _time_in(data))
            for user_id, kind, thread_id, event_id, data in rows
            if kind == PUBLIC_RECEIPT or server_of(user_id) == copier.config.server_name
        ]
        await copier.writer.write(copy_receipts, *feed.room, receipts)


def _time_in(data: str) -> int:
    """Another server's receipt is stored as it came."""
    try:
        time_ms = decode_object(data.encode()).get("ts")
    except MatrixError:
        return 0
    return time_ms if type(time_ms) is int and 0 <= time_ms <= MAX_INTEGER else 0


async def copy_alias(copier: Copier, alias: str) -> None:
    query = "SELECT room_id, coalesce(creator, '') FROM room_aliases WHERE room_alias = %(alias)s"
    new = next((Alias(*row) for row in await copier.database.rows(query, alias=alias)), None)
    old = await copier.writer.cluster.call(read_alias, alias)
    await copier.writer.write(swap_alias, alias, old.room_id if old else None, new)


async def copy_listing(copier: Copier, room_id: str) -> None:
    query = "SELECT is_public FROM rooms WHERE room_id = %(room)s"
    is_public = await copier.database.value(query, room=room_id)
    await copier.writer.write(set_published, room_id, bool(is_public))


async def copy_block(copier: Copier, room_id: str) -> None:
    query = "SELECT user_id FROM blocked_rooms WHERE room_id = %(room)s"
    admin = await copier.database.value(query, room=room_id)
    await copier.writer.write(set_blocked, room_id, admin)


async def copy_reports(copier: Copier, _: str) -> None:
    reports = [Report(*row) for row in await copier.database.rows(_REPORTS, most=MAX_REPORTS)]
    for number, report in enumerate(reports, 1):
        report.id, report.reason = number, report.reason and report.reason[:LONGEST_REASON]
    await copier.writer.write(clear_reports, REPORTS_SHARD)
    for batch in in_batches(reports):
        await copier.writer.write(adopt_reports, REPORTS_SHARD, batch)


def backfill_part(first_stream: int) -> CopyPart:
    copy = partial(_copy_backfilled, first_stream)
    return CopyPart("fetched history", "SELECT room_id FROM rooms", copy)


ROOM_PART = CopyPart("rooms", "SELECT room_id FROM rooms", _finish_room)
DIRECTORY_PARTS = (
    CopyPart("aliases", "SELECT room_alias FROM room_aliases", copy_alias),
    CopyPart("published rooms", "SELECT room_id FROM rooms WHERE is_public", copy_listing),
    CopyPart("blocked rooms", "SELECT room_id FROM blocked_rooms", copy_block),
    CopyPart("reports", "SELECT text 'all'", copy_reports),
)
