"""`/notifications`: the recent events of a user's rooms that their rules notify of."""

import asyncio

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.rooms.notifications.unread import Cutoff, Notification, list_notifications
from cairn.rooms.views.push_rules import HIGHLIGHT, NOTIFY
from cairn.services.history.viewers import viewing_with_rules
from cairn.services.sync.device_lists import memberships_by_shard
from cairn.services.sync_tokens import from_text, to_text

PREFIX = "n1"
MAX_LIMIT = 100

_decoder = msgspec.msgpack.Decoder(Cutoff)


async def notifications(
    front: Front, user_id: str, start: str | None, limit: int, only_highlights: bool
) -> JsonObject:
    before = from_text(start, PREFIX, _decoder) if start else None
    limit, least = max(1, min(limit, MAX_LIMIT)), HIGHLIGHT if only_highlights else NOTIFY
    async with viewing_with_rules(front, user_id) as viewer:
        rooms = {
            shard: [room_id for room_id, each in held.items() if each.membership == "join"]
            for shard, held in (await memberships_by_shard(front, user_id)).items()
        }
        pages = await asyncio.gather(
            *[
                front.cluster.call(
                    list_notifications, shard, viewer, room_ids, before, least, limit + 1
                )
                for shard, room_ids in rooms.items()
                if room_ids
            ]
        )
    found = sorted((n for page in pages for n in page), key=Notification.cutoff, reverse=True)
    reply: JsonObject = {"notifications": [_shown(n) for n in found[:limit]]}
    if len(found) > limit:
        reply["next_token"] = PREFIX + to_text(found[limit - 1].cutoff())
    return reply


def _shown(notification: Notification) -> JsonObject:
    return {
        "actions": notification.actions,
        "event": Raw(notification.event),
        "read": notification.is_read,
        "room_id": notification.room_id,
        "ts": notification.ts,
    }
