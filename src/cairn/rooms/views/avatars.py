"""Marking the uploads that a room, or a local member in it, shows as an avatar."""

from itertools import chain

from cairn.accounts.media.avatars import SURVEYS, show_avatar
from cairn.cluster.shard.shard import Shard
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.model import StateChange
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room

AVATAR_KEY = ("m.room.avatar", "")


def track_avatars(room: Room, changes: list[StateChange]) -> None:
    for change in changes:
        kind, name = change.key
        is_ours = kind == MEMBER and server_of(name) == room.shard.server_name
        if is_ours or change.key == AVATAR_KEY:
            _mark(room, change.key, change.new)


def _mark(room: Room, key: StateKey, number: int) -> None:
    content = room.event(number).content if number else {}
    if key == AVATAR_KEY:
        url = content.get("url")
    else:
        url = content.get("avatar_url") if content.get("membership") == "join" else None
    show_avatar(room.shard, f"{room.room_id} {key[1]}", url)


def _survey(shard: Shard) -> None:
    for room_id in room_ids(shard):
        if room := open_room(shard, room_id):
            members = ((MEMBER, user) for user, _ in room.members("join", shard.server_name))
            for key in chain([AVATAR_KEY], members):
                with room.writing():
                    _mark(room, key, room.state_number(key))
                shard.pause()


SURVEYS.append(_survey)
