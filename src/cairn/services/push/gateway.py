"""Talking to push gateways: https://spec.matrix.org/latest/push-gateway-api/"""

import logging
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from cairn.cluster.front import Front
from cairn.federation.outside import web_within
from cairn.federation.web import WebClient
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.names import MEMBER
from cairn.rooms.notifications.unread import Notification
from cairn.rooms.views.push_rules import Actions, tweaks_of
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.services.push.pushers import Pusher, remove_pusher
from cairn.services.push.settings import PushSettings

logger = logging.getLogger(__name__)

NOTIFY_PATH = "/_matrix/push/v1/notify"
REFUSALS, MOST_REFUSALS = (400, 413), 3
LONGEST_RETRY_S = 86_400.0
"""Sygnal answers 502 both for an outage and for a notification that is refused for good."""
MOST_FAILURES_IN_A_TRY = 3
MAX_REPLY_BYTES = 64 << 10
_IDS = ("event_id", "room_id")
_DETAILS = ("type", "sender", "content", "sender_display_name", "room_name")
_OF_MEMBERSHIP = ("membership", "user_is_target")
"""Only the second is in the specification, but Sygnal shows no invite on iOS without the first."""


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


@dataclass(slots=True)
class Round:
    """What outlasts a pusher's fresh starts, until everything that it owed has been settled."""

    settled: set[object] = field(default_factory=set)
    """By event ID."""
    tries: Counter[object] = field(default_factory=Counter)
    refusals: Counter[object] = field(default_factory=Counter)
    first_tried_at: dict[object, float] = field(default_factory=dict)
    taken: int = 0


async def deliver(
    front: Front,
    user_id: str,
    pusher: Pusher,
    messages: list[Message],
    unread: int | None,
    past: Round,
) -> None:
    """Try each once, and raise `Unavailable` if any is still owed.

    The caller then reads them again, since they may be redacted or read by the next try.
    """
    owed = {each.fields.get("event_id"): each for each in messages}
    failures = 0
    for name in sorted(
        (name for name in owed if name not in past.settled), key=past.tries.__getitem__
    ):
        body = _body(user_id, pusher, owed[name], unread)
        status, rejected = await _post(front, pusher.url, body)
        if pusher.pushkey in rejected:
            await front.cluster.call(remove_pusher, user_id, pusher.app_id, pusher.pushkey)
            return
        past.tries[name] += 1
        failing_s = monotonic_s() - past.first_tried_at.setdefault(name, monotonic_s())
        # Only a gateway that has taken another is believed to mean its refusal.
        past.refusals[name] += status in REFUSALS and bool(past.settled)
        if status // 100 == 2:
            past.settled.add(name)
            past.taken += 1
        elif past.refusals[name] == MOST_REFUSALS or failing_s > LONGEST_RETRY_S:
            logger.warning("A push gateway always answers %d to %s", status, name)
            past.settled.add(name)
        elif (failures := failures + 1) == MOST_FAILURES_IN_A_TRY:
            break
    if failures:
        raise Unavailable("The push gateway has not taken everything")


async def _post(front: Front, url: str, body: bytes) -> tuple[int, list[str]]:
    """The status, or 0 for no answer, and the push keys that the gateway rejects."""
    headers = {"Content-Type": "application/json"}
    try:
        answer = await web(front).fetch("POST", url, body, headers=headers, limit=MAX_REPLY_BYTES)
    except MatrixError as error:
        logger.info("A push gateway failed: %s", error)
        return 0, []
    return answer.status, _rejected_in(answer.body) if answer.status // 100 == 2 else []


def _rejected_in(body: bytes) -> list[str]:
    """The status says that the notification was taken, so an odd body is no reason to repeat it."""
    try:
        return msgspec.json.decode(body, type=_Verdict).rejected
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return []


def _body(user_id: str, pusher: Pusher, message: Message, unread: int | None) -> bytes:
    data = decode_object(pusher.shown)["data"]
    del data["url"]
    names = _IDS if data.get("format") == "event_id_only" else _IDS + _DETAILS + _OF_MEMBERSHIP
    fields = message.fields
    if fields.get("type") == MEMBER:
        membership = fields["content"].get("membership")
        is_target = fields.get("state_key") == user_id
        fields = fields | {"membership": membership, "user_is_target": is_target}
    tweaks = tweaks_of(message.actions)
    is_pressing = tweaks.get("sound") or tweaks.get("highlight")
    is_opaque = fields.get("type") == "m.room.encrypted"
    device = {
        "app_id": pusher.app_id,
        "pushkey": pusher.pushkey,
        "pushkey_ts": pusher.created_s,
        "data": data,
        "tweaks": tweaks,
    }
    notification = {name: fields[name] for name in names if name in fields} | {
        "prio": "high" if is_pressing or is_opaque else "low",
        "counts": {} if unread is None else {"unread": unread},
        "devices": [device],
    }
    return msgspec.json.encode({"notification": notification})
