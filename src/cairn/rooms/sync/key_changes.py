"""A shard's part of `/keys/changes`, which spends next to nothing on a room without news."""

import msgspec
from msgspec.structs import replace

from cairn.accounts.memberships import Membership
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.ephemeral.companions import device_changes, everyone_tracked, stirred_since
from cairn.rooms.registry import open_room
from cairn.rooms.views.news import News
from cairn.rooms.views.standing import standing_of


class Rooms(msgspec.Struct, array_like=True):
    """A user's rooms in one shard, by what the user has done there since a token."""

    stayed: list[str] = []
    joined: list[str] = []
    left: list[str] = []


def rooms_since(memberships: dict[str, Membership], known: int) -> Rooms:
    rooms = Rooms()
    for room_id, held in memberships.items():
        if held.membership == "join":
            (rooms.joined if held.position > known else rooms.stayed).append(room_id)
        elif held.position > known:
            rooms.left.append(room_id)
    return rooms


@operation("rooms.tracked_changes")
def tracked_changes(
    shard: Shard, index: int, user_id: str, rooms: Rooms, since: int, until: int
) -> list[News]:
    """Only the device changes that a sync would give.

    A user's latest replaces any before it. So one from after `until` counts as a change of keys.
    """
    found = [
        News(room.room_id, devices=device_changes(room, since, shard.position))
        for room in stirred_since(shard, rooms.stayed, since)
    ]
    for news in found:
        news.devices = [
            replace(c, has_left=False) if c.position > until else c for c in news.devices
        ]
    for room_ids, has_left in ((rooms.joined, False), (rooms.left, True)):
        for room_id in room_ids:
            room = open_room(shard, room_id)
            left_at = standing_of(room, user_id).left_position if room else 0
            if room and (not has_left or left_at > since):
                devices = everyone_tracked(room, has_left=has_left and left_at <= until)
                found.append(News(room_id, devices=devices))
            shard.pause()
    return found
