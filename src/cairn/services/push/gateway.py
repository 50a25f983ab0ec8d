"""Talking to push gateways: https://spec.matrix.org/latest/push-gateway-api/"""

import logging
from dataclasses import dataclass

import msgspec

from cairn.cluster.front import Front
from cairn.federation.outside import web
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError
from cairn.rooms.client.push_rules import Actions, tweaks_of
from cairn.rooms.client.unread import Notification
from cairn.runtime.backoff import Backoff
from cairn.services.push.pushers import Pusher, remove_pusher

logger = logging.getLogger(__name__)

NOTIFY_PATH = "/_matrix/push/v1/notify"
RETRIES, RETRY = 4, Backoff(1.0, 60.0, factor=4.0)
MAX_REPLY_BYTES = 64 << 10
_IDS = ("event_id", "room_id")
_DETAILS = ("type", "sender", "content", "user_is_target", "sender_display_name", "room_name")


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


async def deliver(
    front: Front, user_id: str, pusher: Pusher, messages: list[Message], unread: int
) -> None:
    for message in messages:
        rejected = await _post(front, pusher.url, _body(pusher, message, unread))
        if rejected is None:
            return
        if pusher.pushkey in rejected:
            await front.cluster.call(remove_pusher, user_id, pusher.app_id, pusher.pushkey)
            return


async def _post(front: Front, url: str, body: bytes) -> list[str] | None:
    """The push keys that the gateway rejects, or None if it never answered properly."""
    headers = {"Content-Type": "application/json"}
    for failures in range(RETRIES + 1):
        if failures:
            await RETRY.wait(failures)
        try:
            answer = await web(front).fetch(
                "POST", url, body, headers=headers, limit=MAX_REPLY_BYTES
            )
        except MatrixError as error:
            logger.info("A push gateway failed: %s", error)
            continue
        if 200 <= answer.status < 300:
            return _rejected_in(answer.body)
        if answer.status < 500 and answer.status != 429:
            break
    return None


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
