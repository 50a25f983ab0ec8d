"""Storing Synapse's bridges, and what it had yet to send them."""

from cairn.accounts.bridges import PUPPETS, Registration
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.model import Found
from cairn.rooms.registry import open_room
from cairn.services.bridges.shard import queue
from cairn.services.bridges.shard.directory import LISTED
from cairn.services.bridges.shard.queue import HEADS, Head, Item
from cairn.services.bridges.shard.registering import store_registrations
from cairn.services.bridges.shard.telling import item_of


@operation("importing.copy_bridges")
def copy_bridges(
    shard: Shard, index: int, wanted: list[Registration], listed: list[tuple[str, str, str]]
) -> None:
    """It replaces what an earlier pass stored, and empties the queues."""
    store_registrations(shard, wanted)
    for bridge_id in queue.queued_here(shard):
        queue.discard(shard, bridge_id)
    for key, _ in LISTED.table.under(shard):
        LISTED.table.delete(shard, key)
        shard.pause()
    for entry in listed:
        LISTED.put(shard, *entry, value=True)
        shard.pause()


@operation("importing.copy_puppets")
def copy_puppets(shard: Shard, index: int, puppets: list[tuple[str, str]]) -> None:
    for user_id, bridge_id in puppets:
        PUPPETS.put(shard, user_id, value=bridge_id)


@operation("importing.render_unsent")
def render_unsent(shard: Shard, room_id: str, event_ids: list[str]) -> list[Item]:
    """Those that the copy holds, as it would have queued them."""
    items = []
    if room := open_room(shard, room_id):
        for event_id in event_ids:
            if isinstance(found := room.lookup(event_id), Found):
                items.append(item_of(room, found.entry))
            shard.pause()
    return items


@operation("importing.queue_unsent")
def queue_unsent(
    shard: Shard, bridge_id: str, count_before: int, items: list[Item], transaction_id: int
) -> None:
    """With a `transaction_id`, they are one that the bridge may have had, and will recognise."""
    head = HEADS.get(shard, bridge_id) or Head()
    if head.count != count_before:
        return
    head.first_number = head.first_number if head.count else head.next_number
    for item in items:
        queue.append(shard, bridge_id, head, item)
    if transaction_id:
        head.transaction_id, head.sent_count = transaction_id, len(items)
        head.kept_from = head.next_number
    HEADS.put(shard, bridge_id, value=head)
