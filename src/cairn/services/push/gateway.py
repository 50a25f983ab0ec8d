"""Talking to push gateways: https://spec.matrix.org/latest/push-gateway-api/"""

import logging
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import ClassVar

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.settings import Section
from cairn.federation.outside import web_within
from cairn.federation.web import WebClient
from cairn.net.networks import parse_networks
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError
from cairn.rooms.client.push_rules import Actions, tweaks_of
from cairn.rooms.client.unread import Notification
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from cairn.services.push.pushers import Pusher, remove_pusher

logger = logging.getLogger(__name__)

NOTIFY_PATH = "/_matrix/push/v1/notify"
RETRIES, RETRY = 4, Backoff(1.0, 60.0, factor=4.0)
MAX_REPLY_BYTES = 64 << 10
_IDS = ("event_id", "room_id")
_DETAILS = ("type", "sender", "content", "user_is_target", "sender_display_name", "room_name")


class PushSettings(Section, frozen=True):
    table: ClassVar[str] = "push"

    allow_networks: list[str] | str = ""
    """Private networks in which push gateways may be. Any member can have them sent a request."""

    def __post_init__(self) -> None:
        parse_networks(self.allow_networks)


def web(front: Front) -> WebClient:
    return front.service(_make_web)


def _make_web(front: Front) -> WebClient:
    return web_within(front, front.settings.of(PushSettings).allow_networks, "push.allow_networks")


@dataclass(frozen=True, slots=True)
class Message:
    fields: JsonObject
    """None at all for a message that only corrects the unread count."""
    actions: Actions


class _Verdict(msgspec.Struct):
    rejected: list[str] = []


def message_for(notification: Notification) -> Message:
    names = {"sender_display_name": notification.sender_name, "room_name": notification.room_name}
    fields = decode_object(notification.event) | {k: v for k, v in names.items() if v}
    return Message(fields, notification.actions)


class _Rejected(Exception):
    """The gateway wants no more for this push key."""


async def deliver(
    front: Front, user_id: str, pusher: Pusher, messages: list[Message], unread: int
) -> None:
    """Raises `Unavailable` while the gateway is down, so that what is owed stays owed."""

    async def send(message: Message) -> bool:
        rejected = await _post(front, pusher.url, _body(pusher, message, unread))
        if rejected and pusher.pushkey in rejected:
            raise _Rejected
        return rejected is not None

    try:
        await send_all(messages, send)
    except _Rejected:
        await front.cluster.call(remove_pusher, user_id, pusher.app_id, pusher.pushkey)


async def send_all(messages: list[Message], send: Callable[[Message], Awaitable[bool]]) -> None:
    """One is given up only if it is refused between two mere counts that are taken."""

    async def require_gateway() -> None:
        if not await send(Message({}, [])):
            raise Unavailable("The push gateway takes nothing")

    waiting, failures = deque(messages), 0
    while waiting and failures <= RETRIES:
        if failures:
            await RETRY.wait(failures)
        if await send(message := waiting.popleft()):
            failures = 0
        else:
            waiting.append(message)
            failures += 1
    if waiting:
        await require_gateway()
    for message in waiting:
        if not await send(message):
            await require_gateway()
            logger.warning("A push gateway always refuses %s", message.fields.get("event_id"))


async def _post(front: Front, url: str, body: bytes) -> list[str] | None:
    """The push keys that the gateway rejects, or None if it did not take the request."""
    headers = {"Content-Type": "application/json"}
    try:
        answer = await web(front).fetch("POST", url, body, headers=headers, limit=MAX_REPLY_BYTES)
    except MatrixError as error:
        logger.info("A push gateway failed: %s", error)
        return None
    return _rejected_in(answer.body) if 200 <= answer.status < 300 else None


def _rejected_in(body: bytes) -> list[str]:
    """The status says that the notification was taken, so an odd body is no reason to repeat it."""
    try:
        return msgspec.json.decode(body, type=_Verdict).rejected
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return []


def _body(pusher: Pusher, message: Message, unread: int) -> bytes:
    data = decode_object(pusher.shown)["data"]
    del data["url"]
    names = _IDS if data.get("format") == "event_id_only" else _IDS + _DETAILS
    tweaks = tweaks_of(message.actions)
    is_pressing = tweaks.get("sound") or tweaks.get("highlight")
    is_opaque = message.fields.get("type") == "m.room.encrypted"
    device = {
        "app_id": pusher.app_id,
        "pushkey": pusher.pushkey,
        "pushkey_ts": pusher.created_s,
        "data": data,
        "tweaks": tweaks,
    }
    notification = {name: message.fields[name] for name in names if name in message.fields} | {
        "prio": "high" if is_pressing or is_opaque else "low",
        "counts": {"unread": unread},
        "devices": [device],
    }
    return msgspec.json.encode({"notification": notification})
