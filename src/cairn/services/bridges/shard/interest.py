"""Which bridges hear of a room: those with a user in it, or with its ID or one of its aliases."""

from collections.abc import Iterator
from itertools import chain

from cairn.accounts.bridges import Bridge, Registry, registry_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.rooms.actions.aliases import ALIASES_BY_ROOM, on_alias_change
from cairn.rooms.model import StateChange
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

INTEREST = MemoryClass("bridges' rooms", 16 * MIB)
BY_NAME = ""
"""In place of a member, for a bridge that has the room's ID or alias."""


class _Known:
    def __init__(self, shard: Shard) -> None:
        self.registry: Registry | None = None
        self.rooms: Cache[str, dict[Bridge, str]] = Cache(
            INTEREST, lambda _, found: 400 + 300 * len(found)
        )


def interest_in(room: Room) -> dict[Bridge, str]:
    """Each bridge, with one joined user of its own. It never suspends."""
    known, registry = room.shard.local(_Known), registry_of(room.shard)
    if known.registry is not registry:
        known.registry = registry
        known.rooms.clear()
    if (found := known.rooms.get(room.room_id)) is None:
        found = known.rooms[room.room_id] = _find(room, registry.listeners)
    return found


def _find(room: Room, bridges: list[Bridge]) -> dict[Bridge, str]:
    aliases = [parts_of(key, str)[0] for key, _ in ALIASES_BY_ROOM.under(room.shard, room.room_id)]
    found = {
        bridge: BY_NAME
        for bridge in bridges
        if room.room_id in bridge.rooms or any(alias in bridge.aliases for alias in aliases)
    }
    for user_id, _ in room.members("join", room.shard.server_name):
        if len(found) == len(bridges):
            break
        found |= {each: user_id for each in bridges if each not in found and each.has_user(user_id)}
    return found


def follow_members(room: Room, changes: list[StateChange]) -> None:
    if not (bridges := registry_of(room.shard).listeners):
        return
    rooms = room.shard.local(_Known).rooms
    if (found := rooms.get(room.room_id)) is None:
        return
    for change in changes:
        user_id = change.key[1]
        if change.new_membership == "join":
            found |= {b: user_id for b in bridges if b not in found and b.has_user(user_id)}
        elif change.old_membership == "join" and user_id in found.values():
            for bridge in [each for each, member in found.items() if member == user_id]:
                del found[bridge]
                if member := next(filter(bridge.has_user, members_from(room, user_id)), None):
                    found[bridge] = member


def members_from(room: Room, known: str) -> Iterator[str]:
    """Our joined members, some twice. Puppets' names sort together, so it begins at a known one."""
    server = room.shard.server_name
    later = room.members("join", server, known) if known else iter(())
    return (user_id for user_id, _ in chain(later, room.members("join", server)))


@operation("bridges.member_in")
def member_in(shard: Shard, room_id: str, bridge_id: str, asker: str) -> str:
    """One of the bridge's users who has joined the room: the asker if they have, or none has."""
    room, bridge = open_room(shard, room_id), registry_of(shard).by_id.get(bridge_id)
    if room and bridge and room.membership(asker) != "join":
        for user_id in members_from(room, ""):
            if bridge.has_user(user_id):
                return user_id
            shard.pause()
    return asker


@on_alias_change
def _forget(shard: Shard, room_id: str) -> None:
    shard.local(_Known).rooms.pop(room_id)
