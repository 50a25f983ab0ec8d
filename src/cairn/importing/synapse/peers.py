"""Copying what Synapse knew of other servers: their keys, what it owed them, and what it had
acknowledged but not yet handled."""

from contextlib import suppress

from cairn.federation.key_store import Keys, PublicKey, merge_keys, read_keys, store_keys
from cairn.federation.receive.front.large_transactions import TO_DEVICE_EDU
from cairn.federation.send.shard.absences import write_off
from cairn.importing.shard.accounts import owe_device_update
from cairn.importing.shard.rooms import copy_staged_events
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.database import among
from cairn.importing.synapse.stored_json import read_json
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.hashes import without_uncovered
from cairn.protocol.identifiers import server_of
from cairn.rooms.outbox.outbound_rows import DurableEdu

_UNCONVERTED = """device_lists_changes_in_room c WHERE NOT converted_to_destinations
AND (c.stream_id, c.room_id) > (
    SELECT stream_id, room_id FROM device_lists_changes_converted_stream_position)"""

_DEVICE_UPDATES = f"""
SELECT device_id, destination, NULL FROM device_lists_outbound_pokes WHERE user_id = %(user)s
UNION SELECT device_id, NULL, room_id FROM {_UNCONVERTED} AND user_id = %(user)s"""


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


async def copy_outbox(copier: Copier, server: str, positions: list[str] | None = None) -> None:
    """Each keeps its `message_id`, by which the server knows one that comes twice."""
    query = """SELECT stream_id, array_agg(messages_json) FROM device_federation_outbox
    WHERE destination = %(server)s
    AND (%(only)s::text[] IS NULL OR stream_id = ANY(%(only)s::text[]::bigint[])) GROUP BY 1"""
    writer, name_of = copier.writer, "{:0>20}".format
    await writer.defer(write_off.name, server, dict.fromkeys(map(name_of, positions or ()), b""))
    async for rows in copier.database.pages(query, server=server, only=positions):
        edus = {name_of(at): [_to_device_edu(server, text) for text in texts] for at, texts in rows}
        calls = {name: writer.deferred(write_off, server, {}, edus[name]) for name in edus}
        await writer.defer(write_off.name, server, calls)


def _to_device_edu(server: str, text: str) -> DurableEdu:
    content = read_json(text)
    content.pop("org.matrix.opentracing_context", None)
    edu = encode_canonical({"content": content, "edu_type": TO_DEVICE_EDU})
    return DurableEdu([server], edu, "", content.get("sender", ""))


async def copy_device_updates(copier: Copier, user_id: str) -> None:
    if server_of(user_id) != copier.config.server_name:
        return
    rows, servers, call = await copier.database.rows(_DEVICE_UPDATES, user=user_id), set[str](), b""
    for server, room_id in {row[1:] for row in rows}:
        servers.update(await copier.rosters.servers(room_id) if room_id else [server])
    if servers:
        device_id = min(row[0] for row in rows)
        call = copier.writer.deferred(owe_device_update, user_id, device_id, sorted(servers))
    await copier.writer.defer(owe_device_update.name, user_id, {"": call})


async def copy_staging(copier: Copier, room_id: str, event_ids: list[str] | None = None) -> None:
    """They wait in the inbox, and are verified and judged once the cluster serves."""
    query = f"""SELECT origin, event_id, event_json FROM federation_inbound_events_staging
    WHERE room_id = %(room)s AND {among("event_id")} ORDER BY received_ts DESC"""
    writer, name = copier.writer, copy_staged_events.name
    await writer.defer(name, room_id, dict.fromkeys(event_ids or (), b""))
    async for rows in copier.database.pages(query, room=room_id, only=event_ids):
        calls = {}
        for origin, event_id, text in rows:
            event = origin, event_id, encode_canonical(without_uncovered(read_json(text)))
            calls[event_id] = writer.deferred(copy_staged_events, room_id, [event])
        await writer.defer(name, room_id, calls)


SERVER_KEY_PART = CopyPart(
    "other servers' keys",
    "SELECT server_name FROM server_keys_json UNION SELECT server_name FROM server_signature_keys",
    copy_server_keys,
)
QUEUE_PARTS = (
    CopyPart(
        "unsent to-device messages",
        "SELECT destination FROM device_federation_outbox",
        copy_outbox,
    ),
    CopyPart(
        "unsent device updates",
        f"SELECT user_id FROM device_lists_outbound_pokes UNION SELECT user_id FROM {_UNCONVERTED}",
        copy_device_updates,
    ),
    CopyPart(
        "staged events",
        "SELECT room_id FROM federation_inbound_events_staging",
        copy_staging,
    ),
)
