"""Copying what Synapse knew of other servers: their keys, what it owed them, and what it had
acknowledged but not yet handled."""

from collections import defaultdict
from contextlib import suppress

from cairn.federation.key_store import Keys, PublicKey, merge_keys, read_keys, store_keys
from cairn.federation.send.shard.absences import write_off
from cairn.federation.transactions import MAX_EDUS
from cairn.importing.shard.accounts import copy_deliveries, owe_device_update
from cairn.importing.shard.model import Debt
from cairn.importing.shard.rooms import copy_staged_events, owed_rooms, set_debts
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.database import Database, server_in
from cairn.importing.synapse.stored_json import read_json
from cairn.importing.writer import in_batches, several_at_once
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.hashes import without_uncovered
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.rooms.outbox.debts import OWED_FOR_MS
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.services.accounts.to_device import EDU_TYPE, delivery_name

LAST_MOMENTS_MS = 600_000
"""Before the stop. Synapse may not have answered a transaction that it began to handle in them."""
LAST_MESSAGES = 10_000
"""Such a transaction's to-device messages are looked for among so many."""

# A server is owed what follows its last success. All are owed what the sender had not reached.
_OWED = f"""
WITH recent AS (
    SELECT %(owed_from)s::bigint AS first
), behind AS (
    SELECT room_id, destination, coalesce(last_successful_stream_ordering, 0) + 1 AS first,
        stream_ordering AS last
    FROM destination_rooms JOIN destinations USING (destination)
    WHERE stream_ordering > coalesce(last_successful_stream_ordering, 0)
), joins AS (
    SELECT room_id, {server_in("user_id")} AS destination, min(event_stream_ordering) AS first
    FROM room_memberships WHERE membership = 'join' AND room_id IN (SELECT room_id FROM behind)
    GROUP BY 1, 2
), unsent AS (
    SELECT room_id, min(stream_ordering) AS first, max(stream_ordering) AS last FROM events
    WHERE stream_ordering > (SELECT min(stream_id) FROM federation_stream_position
        WHERE type = 'events')
    AND stream_ordering >= (SELECT first FROM recent)
    AND NOT outlier AND {server_in("sender")} = %(server)s GROUP BY 1
), owed AS (
    SELECT room_id, destination, greatest(behind.first, joins.first, recent.first) AS first, last
    FROM behind LEFT JOIN joins USING (room_id, destination), recent
    UNION SELECT room_id, {server_in("state_key")}, first, last
    FROM unsent JOIN current_state_events USING (room_id)
    WHERE type = 'm.room.member' AND (membership = 'join' OR event_stream_ordering >= first)
    AND {server_in("state_key")} <> %(server)s
)
SELECT room_id, least(first, last), array_agg(destination) FROM owed GROUP BY 1, 2 ORDER BY 2"""

# Several, as one that was placed late has a higher number here than those that follow it.
_FIRST_MISSED = """
SELECT ARRAY(SELECT event_id FROM events WHERE room_id = room AND stream_ordering >= first
    AND NOT outlier ORDER BY stream_ordering LIMIT 10)
FROM unnest(%(rooms)s::text[], %(streams)s::bigint[]) WITH ORDINALITY debts(room, first, place)
ORDER BY place"""

_UNCONVERTED = """device_lists_changes_in_room c WHERE NOT converted_to_destinations
AND (c.stream_id, c.room_id) > (
    SELECT stream_id, room_id FROM device_lists_changes_converted_stream_position)"""

_DEVICE_UPDATES = f"""
SELECT min(device_id), array_agg(DISTINCT destination) FROM (
    SELECT device_id, destination FROM device_lists_outbound_pokes WHERE user_id = %(user)s
    UNION SELECT device_id, {server_in("state_key")}
    FROM (SELECT device_id, room_id FROM {_UNCONVERTED} AND user_id = %(user)s) changes
    JOIN current_state_events USING (room_id) WHERE membership = 'join'
) updates"""

_LAST_RECEIVED = f"""device_federation_inbox
WHERE received_ts > (SELECT max(received_ts) FROM device_federation_inbox) - {LAST_MOMENTS_MS}"""


async def first_owed(database: Database) -> int:
    """The position from which events are new enough to be owed."""
    query = """SELECT coalesce(max(stream_ordering), 0) + 1 FROM events
    WHERE stream_ordering > 0 AND received_ts < (
        SELECT received_ts - %(owed_for)s FROM events ORDER BY stream_ordering DESC LIMIT 1)"""
    return int(await database.value(query, owed_for=OWED_FOR_MS))


async def read_debts(copier: Copier, owed_from: int) -> list[tuple[str, Debt]]:
    """Each with its room, in the order of the stream."""
    values = {"owed_from": owed_from, "server": copier.config.server_name}
    return [
        (room_id, Debt(first, list(filter(is_server_name, servers))))
        for room_id, first, servers in await copier.database.rows(_OWED, **values)
    ]


async def copy_debts(copier: Copier, owed_from: int) -> None:
    """They replace the debts that were copied with the events, to keep cuts from what is owed.

    Each server that a room owes events is marked as absent, so a sender catches it up.
    """
    writer, debts = copier.writer, await read_debts(copier, owed_from)
    missed: dict[str, dict[str, list[str]]] = {
        room_id: {} for _, room_ids in await _owed_rooms(copier) for room_id in room_ids
    }
    starts = await copier.database.column(
        _FIRST_MISSED,
        rooms=[room_id for room_id, _ in debts],
        streams=[debt.stream for _, debt in debts],
    )
    for (room_id, debt), event_ids in zip(debts, starts, strict=True):
        for server in debt.servers:
            missed.setdefault(room_id, {}).setdefault(server, []).extend(event_ids)
    await several_at_once(missed, lambda room_id: writer.write(set_debts, room_id, missed[room_id]))

    async def mark(owed: tuple[str, list[str]]) -> None:
        await writer.write(write_off, owed[0], dict.fromkeys(owed[1]), [])

    await several_at_once(await _owed_rooms(copier), mark)


async def _owed_rooms(copier: Copier) -> list[tuple[str, list[str]]]:
    by_server = defaultdict[str, list[str]](list)
    for owed in await copier.writer.cluster.call_all(owed_rooms):
        for server, room_ids in owed.items():
            by_server[server] += room_ids
    return list(by_server.items())


async def copy_server_keys(copier: Copier, server: str) -> None:
    rows = await copier.database.rows(
        """SELECT key_id, verify_key, coalesce(ts_valid_until_ms, 0) FROM server_signature_keys
        WHERE server_name = %(server)s AND verify_key IS NOT NULL""",
        server=server,
    )
    keys: Keys = {key_id: PublicKey(key, until_ms) for key_id, key, until_ms in rows}
    documents = await copier.database.rows(
        """SELECT key_json, ts_added_ms FROM server_keys_json WHERE server_name = %(server)s
        ORDER BY ts_added_ms""",
        server=server,
    )
    for document, added_ms in documents:
        with suppress(MatrixError):
            keys = merge_keys(keys, read_keys(decode_object(document), server, added_ms))
    if keys and server != copier.config.server_name:
        await copier.writer.write(store_keys, server, keys)


async def _copy_outbox(copier: Copier, server: str) -> None:
    """Each keeps its `message_id`, by which the server knows one that comes twice."""
    query = """SELECT messages_json FROM device_federation_outbox WHERE destination = %(server)s
    ORDER BY stream_id"""
    async for rows in copier.database.pages(query, server=server):
        for batch in in_batches(_to_device_edu(server, text) for (text,) in rows):
            await copier.writer.write(write_off, server, {}, batch)


def _to_device_edu(server: str, text: str) -> DurableEdu:
    content = read_json(text)
    content.pop("org.matrix.opentracing_context", None)
    edu = encode_canonical({"content": content, "edu_type": EDU_TYPE})
    return DurableEdu([server], edu, "", content.get("sender", ""))


async def _copy_device_updates(copier: Copier, user_id: str) -> None:
    [(device_id, servers)] = await copier.database.rows(_DEVICE_UPDATES, user=user_id)
    if servers and server_of(user_id) == copier.config.server_name:
        await copier.writer.write(owe_device_update, user_id, device_id, servers)


async def _copy_deliveries(copier: Copier, origin: str) -> None:
    """Synapse does not note whom a message was for. One that may come again is still waiting."""
    message_ids = await copier.database.column(
        f"""SELECT message_id FROM {_LAST_RECEIVED} AND origin = %(origin)s
        ORDER BY received_ts DESC LIMIT {MAX_EDUS}""",
        origin=origin,
    )
    query = f"""SELECT DISTINCT user_id FROM (
        SELECT * FROM device_inbox ORDER BY stream_id DESC LIMIT {LAST_MESSAGES}
    ) newest WHERE strpos(message_json, %(end)s) > 0"""
    for user_id in await copier.database.column(query, end=f':{origin}"'):
        names = [delivery_name(origin, message_id, user_id) for message_id in message_ids]
        await copier.writer.write(copy_deliveries, user_id, origin, names)


async def _copy_staged_events(copier: Copier, room_id: str) -> None:
    """They wait in the inbox, and are verified and judged once the cluster serves."""
    query = """SELECT origin, event_id, event_json FROM federation_inbound_events_staging
    WHERE room_id = %(room)s ORDER BY received_ts"""
    async for rows in copier.database.pages(query, room=room_id):
        staged = (
            (origin, event_id, encode_canonical(without_uncovered(read_json(text))))
            for origin, event_id, text in rows
        )
        for batch in in_batches(staged):
            await copier.writer.write(copy_staged_events, room_id, batch)


SERVER_KEY_PART = CopyPart(
    "other servers' keys",
    "SELECT server_name FROM server_keys_json UNION SELECT server_name FROM server_signature_keys",
    copy_server_keys,
)
QUEUE_PARTS = (
    CopyPart(
        "unsent to-device messages",
        "SELECT destination FROM device_federation_outbox",
        _copy_outbox,
    ),
    CopyPart(
        "unsent device updates",
        f"SELECT user_id FROM device_lists_outbound_pokes UNION SELECT user_id FROM {_UNCONVERTED}",
        _copy_device_updates,
    ),
    CopyPart("last deliveries", f"SELECT origin FROM {_LAST_RECEIVED}", _copy_deliveries),
    CopyPart(
        "staged events",
        "SELECT room_id FROM federation_inbound_events_staging",
        _copy_staged_events,
    ),
)
