"""Where each local member was mentioned: the last few in full, and the rest as bits."""

import msgspec

from cairn.cluster.shard.budget_classes import FLOOR
from cairn.cluster.shard.tables import Keep, Records, Retention, Table
from cairn.rooms.notifications.verdicts import BLOCK_EVENTS
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.push_rules import HIGHLIGHT
from cairn.rooms.views.updates import Alert

MAX_MENTIONS_KEPT = 20
EVERYONE = ""
"""Stands for all members among mentions."""

MENTIONS = Records(
    79,
    "mentions",
    list[Alert],
    Retention(Keep.EXPIRES, f"A local member's last {MAX_MENTIONS_KEPT} in each room.", (FLOOR,)),
)
EARLIER = Table(361, "earlier mentions", Retention(Keep.COMPACTED, "Until a cut passes the block."))
"""By room, block of event numbers and member: a bit for each mention that has left `MENTIONS`."""


def remember_mentions(room: Room, alert: Alert) -> None:
    """For an alert that `may_highlight`."""
    shard = room.shard
    for user_id in mentioned_by(alert):
        if user_id == EVERYONE or room.membership(user_id) == "join":
            kept = MENTIONS.get(shard, room.room_id, user_id) or []
            kept.append(msgspec.structs.replace(alert, mentions=(user_id,)))
            if len(kept) > MAX_MENTIONS_KEPT and (number := kept.pop(0).number) > room.head.cut:
                note_earlier(room, user_id, number)
            MENTIONS.put(shard, room.room_id, user_id, value=kept)


def mentioned_by(alert: Alert) -> set[str]:
    return {*alert.mentions, *([EVERYONE] if alert.level == HIGHLIGHT else [])}


def note_earlier(room: Room, user_id: str, number: int) -> None:
    block, offset = divmod(number, BLOCK_EVENTS)
    bits = _bits(room, block, user_id) | 1 << offset
    EARLIER.put(room.shard, _key(room, block, user_id), bits.to_bytes(BLOCK_EVENTS // 8))


def last_mentions(room: Room, user_id: str) -> list[Alert]:
    """Of the member and of everyone, oldest first."""
    rows = [MENTIONS.get(room.shard, room.room_id, each) or [] for each in (EVERYONE, user_id)]
    # A cut keeps a few bodies for other servers, so having one does not show that it counts.
    kept = {alert.number: alert for row in rows for alert in row if alert.number > room.head.cut}
    return sorted(kept.values(), key=lambda alert: alert.position)


def earlier_mentions(room: Room, block: int, user_id: str) -> int:
    return _bits(room, block, EVERYONE) | _bits(room, block, user_id)


def drop_blocks(room: Room) -> None:
    end = _key(room, room.head.cut // BLOCK_EVENTS, EVERYONE)
    for key, _ in EARLIER.with_pauses(room.shard, room.prefix, end):
        EARLIER.delete(room.shard, key)


def _bits(room: Room, block: int, user_id: str) -> int:
    return int.from_bytes(EARLIER.get(room.shard, _key(room, block, user_id)) or b"")


def _key(room: Room, block: int, user_id: str) -> bytes:
    return room.prefix + block.to_bytes(NUMBER_BYTES) + user_id.encode()
