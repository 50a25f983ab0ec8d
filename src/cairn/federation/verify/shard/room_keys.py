"""The shard's side of `witnesses`: whom a room would ask, who objected, and the keys it took."""

import heapq

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.federation.key_store import Keys, merge_keys
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.protocol.power import privileged_creators
from cairn.rooms.inbox.arrivals import arrival_in
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed, shared_room

MAX_WITNESSES = 5

ROOM_KEYS = Records(
    60,
    "keys taken for one room",
    Keys,
    Retention(Keep.FLOOR, "A row for each server whose events a room took on others' word."),
)
OBJECTORS = Records(
    885,
    "objectors to a room's keys",
    list[str],
    Retention(Keep.FLOOR, "A row for each server in whose name a room refused an event."),
)
"""By room and supposed signer. Not by key or event, as a forger can make new ones at will."""


class Standing(msgspec.Struct):
    """Of a room's servers."""

    witnesses: list[str]
    """Moderators' servers first, and then those with the most members."""
    ranks: dict[str, float]
    """Of moderators' servers: the power of each one's highest."""
    create_id: str

    @property
    def leaders(self) -> list[str]:
        """The servers of the highest rank."""
        highest = max(self.ranks.values(), default=0)
        return [server for server, rank in self.ranks.items() if rank == highest]


@operation("federation.room_keys")
def room_keys(shard: Shard, room_id: str, servers: list[str]) -> dict[str, Keys]:
    return {server: keys for server in servers if (keys := ROOM_KEYS.get(shard, room_id, server))}


@operation("federation.room_keys_for")
def room_keys_for(shard: Shard, room_id: str, origin: str, servers: list[str]) -> dict[str, Keys]:
    """For another server of the room."""
    shared_room(shard, room_id, origin)
    return room_keys(shard, room_id, servers)


@operation("federation.take_room_keys")
def take_room_keys(shard: Shard, room_id: str, server: str, keys: Keys) -> None:
    merged = merge_keys(ROOM_KEYS.get(shard, room_id, server) or {}, keys)
    ROOM_KEYS.put(shard, room_id, server, value=merged)


@operation("federation.objectors_to")
def objectors_to(shard: Shard, room_id: str, owner: str) -> list[str]:
    return OBJECTORS.get(shard, room_id, owner) or []


@operation("federation.note_objectors")
def note_objectors(shard: Shard, room_id: str, owner: str, servers: list[str]) -> None:
    """All are kept, as accomplices could otherwise take the honest servers' places."""
    known = objectors_to(shard, room_id, owner)
    if (merged := list(dict.fromkeys([*known, *servers]))) != known:
        OBJECTORS.put(shard, room_id, owner, value=merged)


@operation("federation.standing_in")
def standing_in(shard: Shard, room_id: str) -> Standing:
    room = open_room(shard, room_id)
    if room is None or not room.is_joined:
        return Standing([], {}, "")
    ranks = _moderator_ranks(room)
    return Standing(_best_placed(room, ranks), ranks, room.head.create_id or "")


@operation("federation.possible_holders")
def possible_holders(shard: Shard, room_id: str) -> list[str]:
    """Every server that may be asked whether it holds an event, the largest first."""
    room = open_room(shard, room_id)
    counts = dict(room.joined_servers) if room else {}
    allowed = (server for server in counts if room and is_allowed(room, server))
    return sorted(allowed, key=counts.__getitem__, reverse=True)


@operation("federation.standing_join")
def standing_join(shard: Shard, room_id: str) -> Event | None:
    """The event by which a member of ours is in the room now. The first to come is preferred."""
    room = open_room(shard, room_id)
    if room is None or not room.is_joined:
        return None
    if room.membership(user_id := arrival_in(room).user_id) != "join":
        user_id, _ = next(room.members("join", shard.server_name))
    return room.state_event((MEMBER, user_id))


def _best_placed(room: Room, ranks: dict[str, float]) -> list[str]:
    counts = dict(room.joined_servers)
    counts.pop(room.shard.server_name, None)
    # Moderators' servers may be the dead ones, so they get only some of the places.
    moderating = heapq.nlargest(MAX_WITNESSES - 2, ranks.keys() & counts, key=ranks.__getitem__)
    largest = heapq.nlargest(2 * MAX_WITNESSES, counts, key=counts.__getitem__)
    servers = dict.fromkeys([*sorted(moderating, key=lambda s: (-ranks[s], s)), *largest])
    return [server for server in servers if is_allowed(room, server)][:MAX_WITNESSES]


def _moderator_ranks(room: Room) -> dict[str, float]:
    levels, create = room.power_levels(), room.state_event(("m.room.create", ""))
    users = levels.event.content.get("users") if levels.event else None
    named = [*users] if isinstance(users, dict) else []
    named += [create.sender, *privileged_creators(create, room.version)] if create else []
    ranks: dict[str, float] = {}
    for user_id in named:
        room.shard.pause()
        try:
            level = levels.user(user_id)
            is_moderator = level >= max(levels.needed("ban"), levels.needed("users_default") + 1)
        except MatrixError:
            continue
        if is_moderator and room.membership(user_id) == "join":
            ranks[server_of(user_id)] = float(max(ranks.get(server_of(user_id), 1), level))
    return ranks
