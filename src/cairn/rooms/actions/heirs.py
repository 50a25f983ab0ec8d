"""Moving our aliases and listing to the replacement of a room that another server upgrades.

They move once the two rooms name each other and we are in the new one, whichever comes last.
"""

from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.actions.aliases import ALIASES, Alias, aliases_of, swap_alias
from cairn.rooms.actions.listings import PUBLISHED, set_published
from cairn.rooms.model import StateChange
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.views.successors import TOMBSTONE_KEY, predecessor, successor, vouch_for_successor


def follow_upgrade(room: Room, changes: list[StateChange]) -> None:
    if is_importing(shard := room.shard):
        return
    for change in changes:
        if change.key == TOMBSTONE_KEY:
            vouch_for_successor(room)
            if new := _replacement(room):
                post(shard, claim, new, room.room_id)
        elif _is_our_first_join(room, change) and (old := predecessor(room)):
            post(shard, bequeath, old, room.room_id)


def _is_our_first_join(room: Room, change: StateChange) -> bool:
    (kind, user_id), name = change.key, room.shard.server_name
    is_join = kind == MEMBER and change.new_membership == "join" != change.old_membership
    return is_join and server_of(user_id) == name and room.joined_servers.get(name) == 1


def _replacement(room: Room) -> str | None:
    """Our own upgrades move everything before they are answered."""
    tombstone = room.state_event(TOMBSTONE_KEY)
    if tombstone is None or server_of(tombstone.sender) == room.shard.server_name:
        return None
    return successor(room)


@operation("rooms.actions.heirs.claim", is_postable=True)
def claim(shard: Shard, new: str, old: str) -> None:
    if (room := open_room(shard, new)) and room.is_joined and predecessor(room) == old:
        post(shard, bequeath, old, new)


@operation("rooms.actions.heirs.bequeath", is_postable=True)
def bequeath(shard: Shard, old: str, new: str) -> None:
    if (room := open_room(shard, old)) is None or _replacement(room) != new:
        return
    if PUBLISHED.get(shard, old):
        set_published(shard, old, False)
        post(shard, publish_heir, new)
    for alias in aliases_of(shard, old, None):
        post(shard, move_alias, alias, old, new)
        shard.pause()


@operation("rooms.actions.heirs.publish_heir", is_postable=True)
def publish_heir(shard: Shard, room_id: str) -> None:
    set_published(shard, room_id, True)


@operation("rooms.actions.heirs.move_alias", is_postable=True)
def move_alias(shard: Shard, alias: str, old: str, new: str) -> None:
    if (found := ALIASES.get(shard, alias)) and found.room_id == old:
        swap_alias(shard, alias, old, Alias(new, found.creator))
