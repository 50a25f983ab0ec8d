"""The room directories that bridges keep for their networks."""

from cairn.accounts.bridges import registry_of
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.rooms.actions.listings import PUBLISHED, Rank, Search, listing_of, matching
from cairn.rooms.actions.summaries import Summary, summarise
from cairn.rooms.registry import open_room, require_room

LISTED = Records(
    2776, "rooms listed by bridges", bool, Retention(Keep.FLOOR, "Until it is withdrawn.")
)
"""By bridge, network and room."""


@command("bridges.set_listed", subject=Subject("listing", ("bridge_id", "network")))
def set_listed(shard: Shard, room_id: str, bridge_id: str, network: str, is_listed: bool) -> None:
    if is_listed:
        require_room(shard, room_id)
        LISTED.put(shard, bridge_id, network, room_id, value=True)
    else:
        LISTED.delete(shard, bridge_id, network, room_id)


def unlist_all(shard: Shard, bridge_id: str) -> None:
    for key, _ in LISTED.table.under(shard, key_of(bridge_id)):
        LISTED.table.delete(shard, key)
        shard.pause()


@operation("bridges.rank_listed")
def rank_listed(
    shard: Shard, index: int, search: Search, limit: int, network: tuple[str, str] | None
) -> tuple[int, list[Rank]]:
    """Like `rank_published`. With no bridge and network, all that the main directory lacks."""
    listings = {}
    for key, _ in LISTED.table.under(shard, key_of(*(network or ()))):
        bridge_id, _, room_id = parts_of(key, str, str, str)
        is_wanted = network or not PUBLISHED.get(shard, room_id)
        is_current = bridge_id in registry_of(shard).by_id
        room = open_room(shard, room_id) if is_wanted and is_current else None
        if room is not None and room.is_joined:
            listings[room_id] = listing_of(room)
        shard.pause()
    ranks = sorted(each.rank for each in matching(list(listings.values()), search))
    return len(ranks), ranks[:limit]


@operation("bridges.summarise_listed")
def summarise_listed(shard: Shard, index: int, room_ids: list[str]) -> list[Summary]:
    summaries = []
    for room_id in room_ids:
        if room := open_room(shard, room_id):
            summaries.append(summarise(room))
        shard.pause()
    return summaries
