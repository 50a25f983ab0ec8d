"""Copying what rooms have now: current state, extremities, receipts, aliases and reports."""

from cairn.importing.shard.model import StateChanges
from cairn.importing.shard.rooms import (
    copy_receipts,
    copy_transactions,
    current_state_page,
    room_cursor,
    set_current_state,
    set_extremities,
)
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.database import ROWS_PER_PAGE, server_in
from cairn.importing.synapse.room_feed import RoomFeed
from cairn.importing.writer import in_batches
from cairn.protocol.canonical import MAX_INTEGER, decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.actions.aliases import Alias, swap_alias
from cairn.rooms.actions.blocking import set_blocked
from cairn.rooms.actions.listings import set_published
from cairn.rooms.actions.reports import MAX_REPORTS, REPORTS_SHARD, Report, adopt_reports
from cairn.rooms.ephemeral.receipts import MAX_KEPT, PUBLIC_RECEIPT
from cairn.rooms.views.updates import Receipt

_RECEIPTS = f"""
SELECT user_id, receipt_type, coalesce(thread_id, ''), event_id, data FROM (
    SELECT *, row_number() OVER (ORDER BY stream_id DESC) age
    FROM receipts_linearized WHERE room_id = %(room)s
) aged WHERE age <= %(most)s OR {server_in("user_id")} = %(server)s ORDER BY stream_id"""

# Synapse drops the current state of a room that its last member has left.
_CURRENT_STATE = """
SELECT type, state_key, event_id, true FROM current_state_events WHERE room_id = %(room)s
UNION ALL SELECT type, user_id, event_id, false
FROM local_current_membership m JOIN events USING (event_id)
WHERE m.room_id = %(room)s AND membership IN ('leave', 'ban') AND NOT outlier
AND NOT EXISTS (SELECT FROM current_state_events WHERE room_id = %(room)s)"""

_TRANSACTIONS = """
SELECT event_id, user_id, device_id, coalesce('redact/' || redacts, 'send/' || type), txn_id
FROM event_txn_id_device_id t JOIN events USING (event_id) LEFT JOIN redactions USING (event_id)
WHERE t.room_id = %(room)s"""

_REPORTS = """
SELECT * FROM (
    SELECT user_id, reason, r.room_id, event_id, sender, 0, r.received_ts
    FROM event_reports r LEFT JOIN events USING (event_id)
    UNION ALL SELECT user_id, reason, room_id, NULL, NULL, 0, received_ts FROM room_reports
    UNION ALL SELECT user_id, reason, NULL, NULL, target_user_id, 0, received_ts FROM user_reports
    ORDER BY 7 DESC LIMIT %(most)s
) newest ORDER BY 7, 1, 2"""


async def _finish_room(copier: Copier, room_id: str) -> None:
    database, writer = copier.database, copier.writer
    [(version, is_public, deepest)] = await database.rows(
        """SELECT coalesce(room_version, '1'), is_public,
            (SELECT max(topological_ordering) FROM events WHERE room_id = %(room)s)
        FROM rooms WHERE room_id = %(room)s""",
        room=room_id,
    )
    if version not in ROOM_VERSIONS or deepest is None:
        return
    feed = RoomFeed(copier, room_id, version)
    await feed.send_with_history([], {}, 0, deepest)
    if not (await writer.cluster.call(room_cursor, room_id)).group:
        return  # It has only outliers, such as an invite.
    await _match_current_state(copier, feed)
    tips = await database.rows(
        """SELECT event_id, topological_ordering FROM event_forward_extremities f
        JOIN events USING (event_id) WHERE f.room_id = %(room)s""",
        room=room_id,
    )
    await writer.write(set_extremities, *feed.room, {row[0]: row[1] for row in tips})
    await _copy_receipts(copier, feed)
    async for rows in database.pages(_TRANSACTIONS, room=room_id):
        await writer.write(copy_transactions, room_id, {row[0]: list(row[1:]) for row in rows})
    if is_public:
        await writer.write(set_published, room_id, True)


async def _match_current_state(copier: Copier, feed: RoomFeed) -> None:
    """Synapse's history of the current state has holes, but its table of the present has none."""
    database, writer, has_state = copier.database, copier.writer, False
    async for rows in database.pages(_CURRENT_STATE, room=feed.room[0]):
        has_state, state = rows[0][3], [((kind, key), event_id) for kind, key, event_id, _ in rows]
        while lacking := await writer.cluster.call(set_current_state, *feed.room, state):
            await feed.supply(lacking)
    after = None
    while has_state and (
        ours := await writer.cluster.call(current_state_page, *feed.room, after, ROWS_PER_PAGE)
    ):
        query = "SELECT event_id FROM current_state_events WHERE event_id = ANY(%(ids)s)"
        theirs = set(await database.column(query, ids=[event_id for _, event_id in ours]))
        if gone := StateChanges((key, None) for key, event_id in ours if event_id not in theirs):
            await writer.write(set_current_state, *feed.room, gone)
        after = ours[-1][0]


async def _copy_receipts(copier: Copier, feed: RoomFeed) -> None:
    values = {"room": feed.room[0], "most": MAX_KEPT, "server": copier.config.server_name}
    async for rows in copier.database.pages(_RECEIPTS, **values):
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


async def _copy_alias(copier: Copier, alias: str) -> None:
    query = "SELECT room_id, coalesce(creator, '') FROM room_aliases WHERE room_alias = %(alias)s"
    [row] = await copier.database.rows(query, alias=alias)
    await copier.writer.write(swap_alias, alias, None, Alias(*row))


async def _copy_block(copier: Copier, room_id: str) -> None:
    query = "SELECT user_id FROM blocked_rooms WHERE room_id = %(room)s"
    admin = await copier.database.value(query, room=room_id)
    await copier.writer.write(set_blocked, room_id, admin)


async def _copy_reports(copier: Copier, _: str) -> None:
    reports = [Report(*row) for row in await copier.database.rows(_REPORTS, most=MAX_REPORTS)]
    for number, report in enumerate(reports, 1):
        report.id = number
    for batch in in_batches(reports):
        await copier.writer.write(adopt_reports, REPORTS_SHARD, batch)


ROOM_PARTS = (
    CopyPart("rooms", "SELECT room_id FROM rooms", _finish_room),
    CopyPart("aliases", "SELECT room_alias FROM room_aliases", _copy_alias),
    CopyPart("blocked rooms", "SELECT room_id FROM blocked_rooms", _copy_block),
    CopyPart("reports", "SELECT text 'all'", _copy_reports),
)
