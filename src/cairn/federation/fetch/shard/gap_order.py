"""Which gap fetched history belongs in.

An event goes before the earliest child that the room knows. A page for a late gap may run on into
history that an earlier gap also leads to, so that one must be filled first. Depth, which senders
choose, only says what to fetch first. It never gives an event its place.
"""

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.inbox.arrivals import arrival_in, own_join
from cairn.rooms.model import START
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room


class Link(Struct, array_like=True):
    depth: int
    parents: tuple[str, ...]


class Overlap(Struct, array_like=True):
    event_ids: list[str] = []
    """Those of a page that are older than our join, and that no earlier gap leads to yet."""
    missing: list[str] = []
    """What the gap to fill first lacks."""
    is_compacted: bool = False
    """A cut has passed that gap, so it is never filled."""


@operation("federation.find_overlap")
def find_overlap(shard: Shard, room_id: str, starts: list[str], page: dict[str, Link]) -> Overlap:
    """`page` has been fetched for the gap that lacks `starts`."""
    room = require_room(shard, room_id)
    order, fingerprint = room.order, room.events.fingerprint
    children = [child for each in starts for child in order.waiting_children(fingerprint(each))]
    earlier = order.gaps(
        order.cut, max(order.cut, min(map(order.cursor_of, children), default=START))
    )
    page = {each: link for each, link in page.items() if not _has_place(room, each)}
    pending = [event_id for gap in earlier for event_id in gap.missing]
    while pending:
        if link := page.pop(pending.pop(), None):
            pending += link.parents

    def beyond_parents(depth: int) -> list[str]:
        """Those that may precede the parents of an event of that depth."""
        return [event_id for event_id, link in page.items() if link.depth < depth - 1]

    before_join = beyond_parents(arrival_in(room).depth)
    for gap in earlier if page else ():
        for _, number in order.rows(gap.cursor, gap.cursor + b"\0", 1, backwards=False):
            child = room.entry(number) if number and gap.missing else None
            if child and beyond_parents(child.event.depth):
                return Overlap(before_join, gap.missing)
        shard.pause()
    join = own_join(room) if before_join and room.head.cut else None
    parents = join.event.prev_events if join and order.is_behind_cut(join.cursor or START) else ()
    missing = [each for each in parents if order.waiting_children(fingerprint(each))]
    return Overlap(before_join, missing, is_compacted=True) if missing else Overlap()


def _has_place(room: Room, event_id: str) -> bool:
    return (record := room.events.find(event_id)) is not None and record.has_place
