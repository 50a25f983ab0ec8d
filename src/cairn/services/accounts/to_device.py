"""Routing to-device messages between local devices and other servers."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from hashlib import blake2b

import msgspec

from cairn.accounts.to_device import MAX_MESSAGE_BYTES, deliver_messages, is_repeat, remember
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.inbound.edus import edu_handler
from cairn.federation.inbound.releasing import is_passing
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import MatrixError, invalid_param, too_large
from cairn.protocol.identifiers import fits_identifier, is_user_id, server_of
from cairn.protocol.signing import encode_base64
from cairn.rooms.remote.outbound import queue_edu
from cairn.services.accounts.authenticator import Requester

EDU_TYPE = "m.direct_to_device"
MAX_RECIPIENTS = 2000
EDU_TARGET_BYTES = 60 << 10
"""Other servers may refuse an EDU that is larger than the largest event."""

Messages = dict[str, dict[str, JsonObject]]
"""Content by user and device."""
Delivery = tuple[str, bytes, dict[str, bytes]]
"""The arguments of `deliver_messages`."""


class Edu(msgspec.Struct):
    sender: str
    type: str
    message_id: str
    messages: Messages


async def send_to_devices(
    front: Front, who: Requester, kind: str, transaction_id: str, messages: Messages
) -> None:
    if not fits_identifier(kind) or not all(map(is_user_id, messages)):
        raise invalid_param("The event type or a user ID is malformed")
    events = _events(who.user_id, kind, messages)
    name = _digest(who.user_id, who.device_id, kind, transaction_id)
    edus = []
    for number, (server, part) in enumerate(_remote_parts(front, messages, events)):
        message_id = encode_base64(_digest(name.hex(), str(number)), url_safe=True)
        edus.append((server, msgspec.json.encode(Edu(who.user_id, kind, message_id, part))))
    await _deliver(front, _deliveries(front, name, events), tells_refusal=True)
    if edus:
        await front.cluster.call(queue_messages, who.user_id, name, edus)


@operation
def queue_messages(shard: Shard, sender: str, name: bytes, edus: list[tuple[str, bytes]]) -> None:
    if not is_repeat(shard, name):
        for server, content in edus:
            queue_edu(shard, [server], EDU_TYPE, msgspec.json.decode(content))
        remember(shard, name)


@edu_handler(EDU_TYPE, durable=True)
async def receive_messages(front: Front, origin: str, contents: list[JsonObject]) -> None:
    deliveries: list[Delivery] = []
    for content in contents:
        with suppress(msgspec.ValidationError, MatrixError):
            edu = msgspec.convert(content, Edu)
            if is_user_id(edu.sender) and server_of(edu.sender) == origin:
                events = _events(edu.sender, edu.type, edu.messages)
                deliveries += _deliveries(front, _digest(origin, edu.message_id), events)
    await _deliver(front, deliveries, tells_refusal=False)


@operation
def deliver_each(shard: Shard, index: int, deliveries: list[Delivery], tells_refusal: bool) -> None:
    """In order. One that is refused holds up no other."""
    refusals = []
    for delivery in deliveries:
        try:
            deliver_messages(shard, *delivery)
        except MatrixError as refusal:
            if is_passing(refusal):
                raise
            refusals.append(refusal)
        shard.pause()
    if refusals and tells_refusal:
        raise refusals[0]


def _events(sender: str, kind: str, messages: Messages) -> dict[str, dict[str, bytes]]:
    if sum(map(len, messages.values())) > MAX_RECIPIENTS:
        raise too_large(f"One request may reach at most {MAX_RECIPIENTS} devices")
    return {
        user_id: {device: _event(sender, kind, content) for device, content in contents.items()}
        for user_id, contents in messages.items()
        if contents
    }


def _event(sender: str, kind: str, content: JsonObject) -> bytes:
    event = encode_checked({"content": content, "sender": sender, "type": kind}, strict=False)
    if len(event) > MAX_MESSAGE_BYTES:
        raise too_large(f"A to-device message may be at most {MAX_MESSAGE_BYTES} bytes")
    return event


async def _deliver(front: Front, deliveries: list[Delivery], *, tells_refusal: bool) -> None:
    """With one call to each shard, so that the sender waits for one commit and not many."""
    by_shard: dict[int, list[Delivery]] = defaultdict(list)
    for delivery in deliveries:
        by_shard[front.cluster.shard_of(delivery[0])].append(delivery)
    await asyncio.gather(
        *[front.cluster.call(deliver_each, *each, tells_refusal) for each in by_shard.items()]
    )


def _deliveries(front: Front, name: bytes, events: dict[str, dict[str, bytes]]) -> list[Delivery]:
    return [
        (user_id, _digest(name.hex(), user_id), by_device)
        for user_id, by_device in events.items()
        if front.is_local(user_id)
    ]


def _remote_parts(
    front: Front, messages: Messages, events: dict[str, dict[str, bytes]]
) -> list[tuple[str, Messages]]:
    """Each other server's messages, split into parts that fit an EDU."""
    parts: list[tuple[str, Messages]] = []
    filling: dict[str, Messages] = {}
    sizes: dict[str, int] = defaultdict(int)
    for user_id in sorted(user_id for user_id in events if not front.is_local(user_id)):
        server = server_of(user_id)
        for device_id, event in sorted(events[user_id].items()):
            size = len(user_id) + len(device_id) + len(event)
            if server not in filling or sizes[server] + size > EDU_TARGET_BYTES:
                filling[server], sizes[server] = {}, 0
                parts.append((server, filling[server]))
            filling[server].setdefault(user_id, {})[device_id] = messages[user_id][device_id]
            sizes[server] += size
    return parts


def _digest(*parts: str) -> bytes:
    return blake2b(msgspec.msgpack.encode(parts), digest_size=16).digest()
