"""Copying bridges: their registrations, and the events that Synapse had yet to send them."""

from collections import defaultdict

import msgspec

from cairn.accounts.bridges import FROM_LEVEL, Bridge, Registry
from cairn.accounts.to_device import ORDINARY_BYTES
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.importing.shard.bridges import copy_bridges, copy_puppets, queue_unsent, render_unsent
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.losses import MOST_UNSENT
from cairn.importing.writer import fits, in_batches, several_at_once
from cairn.protocol.canonical import JsonObject
from cairn.protocol.redaction import redact
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.runtime.clock import now_ms
from cairn.services.bridges.shard.queue import MAX_ITEMS, Item, Kind
from cairn.services.bridges.shard.registering import HOME, registrations
from cairn.services.bridges.shard.telling import to_device_item

_CLIENT_FIELDS = "type", "sender", "content", "state_key", "origin_server_ts", "redacts"
_STRIPPED_STATE = "invite_room_state", "knock_room_state"

_PUPPETS = """SELECT name, appservice_id FROM users
WHERE appservice_id IS NOT NULL AND creation_ts >= %(since)s"""

_TRANSACTIONS = """SELECT txn_id, event_ids FROM application_services_txns WHERE as_id = %(bridge)s
ORDER BY txn_id DESC LIMIT %(most)s"""

# While a transaction is under way, Synapse keeps what follows it only in memory.
_UNQUEUED = """
SELECT event_id, room_id, sender, CASE WHEN type = 'm.room.member' THEN state_key END
FROM events JOIN event_json USING (event_id, room_id)
WHERE stream_ordering > greatest(0, (SELECT max(stream_ordering) FROM events) - %(most)s, least(
    (SELECT stream_ordering FROM appservice_stream_position),
    (SELECT max(stream_ordering) FROM events WHERE event_id = ANY(%(last)s))))
AND rejection_reason IS NULL AND internal_metadata !~ '"soft_failed": ?true'
AND (NOT outlier OR internal_metadata ~ '"out_of_band_membership": ?true')
ORDER BY stream_ordering"""

_NAMES = """
SELECT room_id, user_id FROM local_current_membership
WHERE room_id = ANY(%(rooms)s) AND membership = 'join'
UNION ALL SELECT room_id, room_alias FROM room_aliases WHERE room_id = ANY(%(rooms)s)"""

_BODIES = """
SELECT event_id, room_id, json, room_version,
    EXISTS (SELECT FROM redactions WHERE redacts = event_json.event_id)
FROM event_json JOIN rooms USING (room_id) WHERE event_id = ANY(%(events)s)"""

_MESSAGES = """
SELECT user_id, device_id, message_json FROM device_inbox WHERE stream_id > coalesce(
    (SELECT to_device_stream_id FROM application_services_state WHERE as_id = %(bridge)s), 0)
AND (user_id = %(bot)s OR user_id IN (SELECT name FROM users WHERE appservice_id = %(bridge)s))
ORDER BY stream_id"""


async def copy_registrations(copier: Copier, is_repeat: bool = False) -> None:
    """First of all, so that puppets weigh as one member while history is copied.

    A repeat runs while writes are held, so it reads only the users who are new since then.
    """
    database, writer, cluster = copier.database, copier.writer, copier.writer.cluster
    if cluster.view.level < FROM_LEVEL:
        if copier.config.bridges:
            raise SetupError(
                "Synapse has bridges. Run cairn upgrade finalize on this cluster first."
            )
        return
    stored = await cluster.call(registrations, HOME)
    if is_repeat and not (stored or copier.config.bridges):
        return
    first_ms = stored[0].added_ms if stored else now_ms()
    wanted = [msgspec.structs.replace(each, added_ms=first_ms) for each in copier.config.bridges]
    registry = Registry(wanted)
    listed, puppets = defaultdict(list), defaultdict(list)
    query = "SELECT appservice_id, network_id, room_id FROM appservice_room_list"
    for bridge_id, network, room_id in await database.rows(query):
        if bridge_id in registry.by_id:
            listed[cluster.shard_of(room_id)].append((bridge_id, network, room_id))
    since_s = (first_ms - DAY_MS) // 1000 if is_repeat and stored else 0
    for user_id, bridge_id in await database.rows(_PUPPETS, since=since_s):
        if registry.owner_of(user_id) is None:
            puppets[cluster.shard_of(user_id)].append((user_id, bridge_id))

    async def copy_to(index: int) -> None:
        await writer.call(copy_bridges, index, wanted, listed[index])
        for batch in in_batches(puppets[index]):
            await writer.write(copy_puppets, index, batch)

    if wanted or puppets or stored:
        await several_at_once(range(cluster.shard_count), copy_to)


async def copy_unsent(copier: Copier) -> None:
    """Once Synapse has stopped writing. Doing this again replaces it."""
    await copy_registrations(copier, is_repeat=True)
    for bridge in Registry(copier.config.bridges).listeners:
        await _copy_queue(copier, bridge)


async def _copy_queue(copier: Copier, bridge: Bridge) -> None:
    """Only the oldest transaction can have been tried, so only that keeps its ID."""
    rows = await copier.database.rows(_TRANSACTIONS, bridge=bridge.id, most=MOST_UNSENT)
    transactions = [msgspec.json.decode(listed, type=list[str]) for _, listed in reversed(rows)]
    queued = [event_id for each in transactions for event_id in each]
    event_ids = list(dict.fromkeys(queued + await _unqueued(copier, bridge, queued[-MAX_ITEMS:])))
    count = done = 0

    async def add(items: list[Item], transaction_id: int = 0) -> None:
        nonlocal count
        await copier.writer.call(queue_unsent, bridge.id, count, items, transaction_id)
        count += len(items)

    tried = await _items(copier, transactions[0]) if transactions else []
    if tried and fits(tried):
        await add(tried, rows[-1][0])
        done = len(transactions[0])
    for batch in in_batches(await _messages(copier, bridge)):  # Keys, for the events that follow.
        await add(batch)
    for start in range(done, len(event_ids), 10 * MAX_ITEMS):
        for batch in in_batches(await _items(copier, event_ids[start : start + 10 * MAX_ITEMS])):
            await add(batch)


async def _unqueued(copier: Copier, bridge: Bridge, last_queued: list[str]) -> list[str]:
    events = await copier.database.rows(_UNQUEUED, most=MOST_UNSENT, last=last_queued)
    names = await copier.database.rows(_NAMES, rooms=list({each[1] for each in events}))
    rooms = {
        room_id
        for room_id, name in names
        if (name in bridge.aliases if name.startswith("#") else bridge.has_user(name))
    }
    return [
        event_id
        for event_id, room_id, *users in events
        if room_id in rooms
        or room_id in bridge.rooms
        or any(map(bridge.has_user, filter(None, users)))
    ]


async def _items(copier: Copier, event_ids: list[str]) -> list[Item]:
    """From the copy, which has judged redactions, or from Synapse for what the copy lacks."""
    items, by_room = {}, defaultdict[str, list[str]](list)
    for event_id, room_id, json, version, is_redacted in await copier.database.rows(
        _BODIES, events=event_ids
    ):
        if version in ROOM_VERSIONS:
            pdu = msgspec.json.decode(json, type=JsonObject)
            pdu = redact(pdu, ROOM_VERSIONS[version]) if is_redacted else pdu
            items[event_id] = _item_from(event_id, room_id, pdu)
            by_room[room_id].append(event_id)

    async def render(room_id: str) -> None:
        for item in await copier.writer.call(render_unsent, room_id, by_room[room_id]):
            items[item.event_id] = item

    await several_at_once(by_room, render)
    return [items[each] for each in event_ids if each in items]


def _item_from(event_id: str, room_id: str, pdu: JsonObject) -> Item:
    unsigned = pdu.get("unsigned") or {}
    event = {name: pdu[name] for name in _CLIENT_FIELDS if name in pdu}
    event["unsigned"] = {name: unsigned[name] for name in _STRIPPED_STATE if name in unsigned}
    event |= {"event_id": event_id, "room_id": room_id}
    return Item(Kind.EVENT, msgspec.json.encode(event), event_id)


async def _messages(copier: Copier, bridge: Bridge) -> list[Item]:
    if not bridge.registration.ephemeral_fields:
        return []
    rows = await copier.database.rows(_MESSAGES, bridge=bridge.id, bot=bridge.bot)
    items = (to_device_item(user_id, device_id, json.encode()) for user_id, device_id, json in rows)
    return [each for each in items if len(each.json) <= ORDINARY_BYTES]
