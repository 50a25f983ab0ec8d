"""What the operator is told about state that cannot be verified, and giving it up."""

import heapq

import msgspec

from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.federation.verify.shard.left_out_store import (
    TALLIES,
    give_up,
    rooms_with_left_out,
)
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.unverified.precautions import subjects_of

MAX_LISTED_ROOMS, MAX_NAMED_SERVERS = 10, 3
MAX_ROOM_IDS = 10_000
NOTARIES = "add a server that has the key to federation.notaries"

REFUSED_JOINS = Records(
    65,
    "joins that lacked keys",
    tuple[int, list[str]],
    Retention(
        Keep.EXPIRES,
        "A row a room, for a day or until a join succeeds.",
        (WORKING,),
        Lifetime(DAY_MS, lambda row: row[0]),
    ),
)


class UnverifiedRoom(msgspec.Struct):
    room_id: str
    events: int
    """In the state that other servers have, and not in ours."""
    servers: list[str]
    """Those whose keys are missing for the most events."""
    restricted: list[str]
    """What the room fails safe about, such as "encryption" or "bans"."""

    def describe(self) -> str:
        effect = f", so it fails safe on {', '.join(self.restricted)}" if self.restricted else ""
        return (
            f"The state of {self.room_id} lacks {self.events} of its events, for want of a signing "
            f"key of {', '.join(self.servers) or 'some server'}{effect}. Cairn keeps asking. To "
            f"help it, {NOTARIES}. To go on without them, run: cairn key give-up '{self.room_id}'"
        )


class Unverified(msgspec.Struct):
    """Of one shard, or of all."""

    room_count: int = 0
    rooms: list[UnverifiedRoom] = []
    """The worst few."""
    refused_joins: list[str] = []
    """Of the last day, in words."""
    room_ids: list[str] = []

    def describe(self) -> list[str]:
        more = self.room_count - len(self.rooms)
        others = [f"Rooms with unverified state that are not listed: {more}."] if more else []
        return [*(room.describe() for room in self.rooms), *others, *self.refused_joins]


@operation("federation.unverified_state")
def unverified_state(shard: Shard, index: int) -> Unverified:
    rooms = []
    for room_id in rooms_with_left_out(shard):
        room, tally = open_room(shard, room_id), TALLIES.get(shard, room_id)
        if room and room.is_joined and tally and (tally.in_state or tally.is_partial):
            servers = heapq.nlargest(MAX_NAMED_SERVERS, tally.servers, tally.servers.__getitem__)
            rooms.append(UnverifiedRoom(room_id, tally.in_state, servers, subjects_of(room)))
        shard.pause()
    refused = [_refusal(parts_of(key, str)[0], row[1]) for key, row in REFUSED_JOINS.under(shard)]
    return merge_unverified(
        [Unverified(len(rooms), rooms, refused, [room.room_id for room in rooms])]
    )


def merge_unverified(parts: list[Unverified]) -> Unverified:
    rooms = [room for part in parts for room in part.rooms]
    return Unverified(
        sum(part.room_count for part in parts),
        heapq.nlargest(MAX_LISTED_ROOMS, rooms, lambda room: (bool(room.restricted), room.events)),
        [text for part in parts for text in part.refused_joins][:MAX_LISTED_ROOMS],
        [room_id for part in parts for room_id in part.room_ids][:MAX_ROOM_IDS],
    )


@operation("federation.give_up_unverified")
def give_up_unverified(shard: Shard, room_id: str) -> int:
    """Forget a room's unverified events, and the precautions with them. Gives their number."""
    room = require_room(shard, room_id)
    with room.writing():
        tally = TALLIES.get(shard, room_id)
        give_up(room)
    return tally.in_state if tally else 0


@operation("federation.note_refused_join")
def note_refused_join(shard: Shard, room_id: str, servers: list[str]) -> str:
    """Gives the error for the member."""
    REFUSED_JOINS.put(shard, room_id, value=(stamp_ms(shard), servers[:MAX_NAMED_SERVERS]))
    return _refusal(room_id, servers[:MAX_NAMED_SERVERS])


def _refusal(room_id: str, servers: list[str]) -> str:
    return (
        f"{room_id} cannot be joined: it rests on events from {', '.join(servers)}, and no "
        f"server that Cairn trusts supplies the signing key. The operator can {NOTARIES}."
    )
