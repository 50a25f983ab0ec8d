"""Passing what happens in rooms and accounts to the queues of the bridges that it concerns.

A post holds the reply of the request that caused it. So a bridge hears of things in the order in
which they were acknowledged, whichever shards they happened on.
"""

from itertools import chain, islice

import msgspec

from cairn.accounts.bridges import Bridge, Registered, bridge_behind, registry_of
from cairn.accounts.memberships import ON_REMOTE_CHANGE, PENDING, Membership, event_of
from cairn.accounts.one_time_keys import ON_CLAIM, stock_of
from cairn.accounts.to_device import FORWARDERS, ON_SYNCING, ORDINARY_BYTES
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.outbox import post
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import JsonObject, decode_json
from cairn.protocol.client_format import client_json
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.ephemeral.presence import WITHDRAWN, presence_content
from cairn.rooms.ephemeral.receipts import receipt_content
from cairn.rooms.model import Entry
from cairn.rooms.registry import OpenRooms
from cairn.rooms.room import Room
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.views.previews import preview_for
from cairn.rooms.views.rendering import render_entry
from cairn.rooms.views.sight import is_withheld
from cairn.rooms.views.updates import (
    PRIVATE_RECEIPT,
    DeviceChange,
    Presence,
    Receipt,
    Typing,
    Update,
    on_passing,
)
from cairn.services.bridges.shard.interest import BY_NAME, follow_members, interest_in, members_from
from cairn.services.bridges.shard.puppets import is_a_persons
from cairn.services.bridges.shard.queue import (
    PASSING,
    Item,
    Kind,
    enqueue,
    enqueue_membership,
    redact_queued,
)

MOST_SEARCHED = 200
"""Members, for one of a bridge's who was in the room at a late event. An indexer cannot pause."""

SYNCING = Records(2777, "puppets that sync", bool, Retention(Keep.FLOOR, "At most a row a puppet."))

_encode = msgspec.json.Encoder().encode


def _listeners(shard: Shard) -> list[Bridge]:
    bridges = shard.local(Registered).registry.listeners
    return [] if bridges and is_importing(shard) else bridges


def item_of(room: Room, entry: Entry) -> Item:
    event = entry.event
    if event.state_key is None and not entry.redacted_by:
        return Item(Kind.EVENT, client_json(event), event.event_id)
    unsigned: JsonObject = {"age": 0}
    if event.membership in PENDING and not entry.redacted_by:
        preview = decode_json(preview_for(room, event))
        unsigned[f"{event.membership}_room_state"] = preview[:-1]
    return Item(Kind.EVENT, render_entry(room, entry, unsigned, with_room_id=True), event.event_id)


def _tell_of_event(room: Room, entry: Entry) -> None:
    if bridges := _listeners(room.shard):
        present = interest_in(room)
        _post_event(room, entry, [b for b in bridges if b in present or _names_user(entry, b)])


def _tell_of_late_event(room: Room, entry: Entry) -> None:
    """One that fills a gap is news if the bridge was in the room then. Older history is none."""
    shard, event = room.shard, entry.event
    is_remote = server_of(event.sender) != shard.server_name
    if _listeners(shard) and is_remote and entry.state_before is not None:
        present = list(interest_in(room).items())
        _post_event(room, entry, [b for b, member in present if _is_news(room, entry, b, member)])


def _is_news(room: Room, entry: Entry, bridge: Bridge, member: str) -> bool:
    """An event may be back-dated, but is no older than a join that it follows."""
    state, since_ms = entry.state_before, max(bridge.registration.added_ms, unused_from(room.shard))
    for user_id in chain([member, bridge.bot], islice(members_from(room, member), MOST_SEARCHED)):
        if member == BY_NAME or bridge.has_user(user_id):
            join = room.state_event((MEMBER, user_id), state)
            if join and join.membership == "join":
                return max(entry.event.origin_server_ts, join.origin_server_ts) > since_ms
    return False


def _names_user(entry: Entry, bridge: Bridge) -> bool:
    return bridge.has_user(entry.event.sender) or _is_target(entry, bridge)


def _is_target(entry: Entry, bridge: Bridge) -> bool:
    return entry.event.type == MEMBER and bridge.has_user(entry.event.state_key or "")


def _post_event(room: Room, entry: Entry, bridges: list[Bridge]) -> None:
    if not bridges or is_withheld(room, entry):
        return
    item, event = item_of(room, entry), entry.event
    for bridge in bridges:
        if _is_target(entry, bridge):
            about = room.room_id, event.state_key or "", event.membership in PENDING
            post(room.shard, enqueue_membership, bridge.id, *about, item)
        else:
            post(room.shard, enqueue, bridge.id, item)


def _empty_queued_copies(room: Room, target: Entry, redaction: Entry) -> None:
    """In every queue, since a bridge may have left the room after it was sent the event."""
    if (bridges := _listeners(room.shard)) and (entry := room.entry(target.number)):
        item = item_of(room, entry)
        for bridge in bridges:
            post(room.shard, redact_queued, bridge.id, item)


def _tell_of_remote_membership(shard: Shard, user_id: str, room_id: str, held: Membership) -> None:
    if bridges := [each for each in _listeners(shard) if each.has_user(user_id)]:
        event, is_pending = event_of(held) | {"room_id": room_id}, held.membership in PENDING
        if is_pending:
            event["unsigned"] = {f"{held.membership}_room_state": decode_json(held.shown)[:-1]}
        item = Item(Kind.EVENT, _encode(event), held.event_id)
        for bridge in bridges:
            post(shard, enqueue_membership, bridge.id, room_id, user_id, is_pending, item)


@on_passing
def _tell_of_update(shard: Shard, room_id: str, update: Update) -> None:
    if not _listeners(shard) or (room := shard.local(OpenRooms).by_id(room_id)) is None:
        return
    for bridge in list(interest_in(room)):
        if isinstance(update, DeviceChange):
            if bridge.registration.wants_keys and not update.has_left:
                post(shard, enqueue, bridge.id, Item(Kind.DEVICE_CHANGE, _encode(update.user_id)))
        elif bridge.registration.ephemeral_fields and (news := _ephemeral(bridge, room_id, update)):
            PASSING.post(shard, [(bridge.id, (bridge.id, news[0], _encode(news[1])))])


def _ephemeral(bridge: Bridge, room_id: str, update: Update) -> tuple[str, JsonObject] | None:
    """What it is about, and the event."""
    if isinstance(update, Typing):
        content: JsonObject = {"user_ids": update.user_ids}
        return room_id, {"type": "m.typing", "room_id": room_id, "content": content}
    if isinstance(update, Presence) and update.state != WITHDRAWN:
        content = presence_content(update)
        return update.user_id, {"type": "m.presence", "sender": update.user_id, "content": content}
    if isinstance(update, Receipt) and (
        update.kind != PRIVATE_RECEIPT or bridge.has_user(update.user_id)
    ):
        subject = " ".join((room_id, update.user_id, update.kind, update.thread_id))
        content = receipt_content([update])
        return subject, {"type": "m.receipt", "room_id": room_id, "content": content}
    return None


def _puppeteer(shard: Shard, user_id: str) -> Bridge | None:
    """Members whom a bridge may act as have clients, whose keys are none of its business."""
    if not (bridges := _listeners(shard)):
        return None
    bridge = registry_of(shard).by_id.get(bridge_behind(shard, user_id) or "")
    return bridge if bridge and bridge in bridges and bridge.has_user(user_id) else None


def to_device_item(user_id: str, device_id: str, event: bytes) -> Item:
    """The event is not parsed, as its content may be nested to any depth."""
    address = _encode({"to_user_id": user_id, "to_device_id": device_id})
    return Item(Kind.TO_DEVICE, address[:-1] + b"," + event[1:])


def _forward_message(shard: Shard, user_id: str, device_id: str, event: bytes) -> bool:
    """A bridge that takes its keys from transactions never syncs, so it would fill its inbox."""
    bridge = _puppeteer(shard, user_id)
    if not (bridge and bridge.registration.ephemeral_fields) or len(event) > ORDINARY_BYTES:
        return False
    post(shard, enqueue, bridge.id, to_device_item(user_id, device_id, event))
    _tell_of_stock(shard, user_id, device_id)  # A restore empties it with no claim.
    may_sync = SYNCING.get(shard, user_id) or is_a_persons(
        shard, user_id, ACCOUNTS.get(shard, user_id)
    )
    return bridge.registration.wants_keys and not may_sync


def _note_syncing(shard: Shard, user_id: str) -> None:
    """A registration may ask for keys in transactions though its bridge reads them from `/sync`."""
    is_puppet = registry_of(shard).by_id and bridge_behind(shard, user_id)
    if is_puppet and not SYNCING.get(shard, user_id):
        SYNCING.put(shard, user_id, value=True)


def _tell_of_stock(shard: Shard, user_id: str, device_id: str) -> None:
    if (bridge := _puppeteer(shard, user_id)) and bridge.registration.wants_keys:
        stock = stock_of(shard, user_id, device_id)
        counts = user_id, device_id, stock.reported_counts(), stock.unused_fallbacks()
        post(shard, enqueue, bridge.id, Item(Kind.KEY_COUNTS, _encode(counts)))


INDEXERS.state_changed.indexers.append(follow_members)
INDEXERS.event_added.indexers.append(_tell_of_event)
INDEXERS.gap_filled.indexers.append(_tell_of_late_event)
INDEXERS.redacted.indexers.append(_empty_queued_copies)
ON_REMOTE_CHANGE.append(_tell_of_remote_membership)
ON_CLAIM.append(_tell_of_stock)
ON_SYNCING.append(_note_syncing)
FORWARDERS.append(_forward_message)
