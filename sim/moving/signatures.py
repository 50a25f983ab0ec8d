"""Looks for conflicts among the events that one server has signed."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from sim.matrix.events import Event, server_of
from sim.remote.room import Room


def conflicts(room: Room, server_name: str) -> Iterator[str]:
    """Each message's body must be the ID of its client transaction."""
    own = [e for e in room.events.values() if server_of(e.pdu["sender"]) == server_name]
    messages = sorted(
        (event for event in own if event.pdu["type"] == "m.room.message"), key=lambda e: e.depth
    )
    by_transaction = defaultdict(list)
    for event in messages:
        by_transaction[event.pdu["content"].get("body")].append(event.id)
    for transaction, event_ids in by_transaction.items():
        if transaction is not None and len(event_ids) > 1:
            yield f"transaction {transaction} was signed as {event_ids}"
    for earlier, later in pairwise(messages):
        if not _descends(room, later, earlier):
            yield f"neither of {earlier.id} and {later.id} descends from the other"


def _descends(room: Room, later: Event, earlier: Event) -> bool:
    seen, untried = set(), [later]
    while untried:
        for parent_id in untried.pop().parents:
            if parent_id == earlier.id:
                return True
            parent = room.events.get(parent_id)
            if parent is not None and parent.depth > earlier.depth and parent_id not in seen:
                seen.add(parent_id)
                untried.append(parent)
    return False
