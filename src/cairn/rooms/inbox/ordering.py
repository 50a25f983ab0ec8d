"""Keeping the timeline causal across the events that wait in the inbox.

An event that is shown behind a gap may have a waiting parent, which leads on to older ancestors.
Each event that a waiter lacks is told its earliest such descendant, and is placed ahead of that
when it is judged. Ancestors that have a place already are pulled ahead.

Where senders choose IDs, links may form a cycle, which has no causal order. Those move nothing.
"""

from heapq import heappop, heappush

from cairn.protocol.events import Event
from cairn.rooms.inbox.backlog import Backlog
from cairn.rooms.inbox.built_on import copy_of
from cairn.rooms.inbox.cycles import Cycles
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.intake.places import pull_ancestors
from cairn.rooms.intake.settling import settle
from cairn.rooms.model import Cursor, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.timeline import GapFiller, uncut
from cairn.rooms.write import failures
from cairn.rooms.write.revising import limit_next_sync


def note_placed(room: Room, event: Event) -> None:
    """The event has got a place, or an earlier one, and its parents may be waiting."""
    if backlog := room.shard.local(Inbox).backlogs.get(room.room_id):
        related = event.event_id, *event.prev_events
        backlog.unordered.update(filter(backlog.waiters.__contains__, related))


def follow_move(room: Room, entry: Entry) -> None:
    note_placed(room, entry.event)


def follow_links(room: Room) -> None:
    """The work follows what has changed since the last call. Needs `writing()`, and pauses."""
    if (backlog := room.shard.local(Inbox).backlogs.get(room.room_id)) is None:
        return
    if backlog.descendants and backlog.ordered_at_cut != room.head.cut:
        backlog.unordered.update(backlog.waiters)
    backlog.ordered_at_cut, moves = room.head.cut, room.head.moves
    if not room.head.gaps:
        backlog.unordered.clear()
    cycles = Cycles(room, backlog)
    while backlog.unordered and room.is_joined:
        _pass_on(room, backlog, cycles)
    if room.head.moves != moves:
        room.shard.atomically(limit_next_sync, room)
        room.shard.pause()


def earliest_shown_after(room: Room, backlog: Backlog, event_id: str, heir_id: str) -> int:
    """The earliest descendant in the timeline of an event, or of a missing heir of it, or 0."""
    numbers = distant_descendants(room, backlog, event_id)
    numbers += filter(None, map(backlog.descendants.get, (event_id, heir_id)))
    return min(numbers, key=lambda number: _rank(room, number), default=0)


def distant_descendants(room: Room, backlog: Backlog, event_id: str) -> list[int]:
    """The events in the timeline that follow a waiter by way of `Waiter.leads_to`."""
    waiter, numbers = backlog.waiters.get(event_id), list[int]()
    for heir_id in waiter.leads_to if waiter else ():
        numbers += room.order.waiting_children(room.events.fingerprint(heir_id))
        if known := backlog.descendants.get(heir_id):
            numbers.append(known)
        if (record := room.events.find(heir_id)) and room.events.cursor(record):
            numbers.append(record.number)
    return numbers


def _pass_on(room: Room, backlog: Backlog, cycles: Cycles) -> None:
    """The earliest descendants go first, so that no chain is walked twice."""
    queue: list[tuple[Cursor, str]] = []

    def offer(event_id: str) -> None:
        if descendant := _earliest_descendant(room, backlog, event_id):
            backlog.unordered.add(event_id)
            heappush(queue, (_rank(room, descendant), event_id))
        else:
            backlog.unordered.discard(event_id)

    for event_id in list(backlog.unordered):
        offer(event_id)
        room.shard.pause()
    while queue:
        if (event_id := heappop(queue)[1]) in backlog.unordered:
            told = _order_parents(room, backlog, cycles, event_id)
            backlog.unordered.discard(event_id)
            for parent in told:
                offer(parent)
        room.shard.pause()


def _order_parents(room: Room, backlog: Backlog, cycles: Cycles, event_id: str) -> list[str]:
    """Gives the waiting parents that now have an earlier descendant."""
    waiter = backlog.waiters.get(event_id)
    if waiter is None or (copy := copy_of(room, waiter, heeds_acl=False)) is None:
        return []
    settle(room)
    if not (descendant := _earliest_descendant(room, backlog, event_id)):
        return []
    rank, place = _rank(room, descendant), room.order.earned_place(descendant)
    ceiling = room.order.stand_in(place) if room.order.is_behind_cut(place) else place
    if cycles.stops_at(copy[1], ceiling or place):
        return []
    if ceiling and not failures.is_hopeless(failures.write_of(copy[1])):
        pull_ancestors(room, copy[1], GapFiller(room.order, room.events), ceiling)
    told, has_moved, waiter.ordered_by = [], waiter.ordered_by != rank, rank
    for parent in filter(backlog.children.__contains__, copy[1].prev_events):
        known = backlog.descendants.get(parent)
        if known is None or rank < _rank(room, known) or (known == descendant and has_moved):
            backlog.descendants[parent] = descendant
            if parent in backlog.waiters:
                backlog.unordered.add(parent)
                told.append(parent)
            backlog.unordered.update(distant := backlog.distant_ancestors.get(parent, ()))
            told += distant
    return told


def _earliest_descendant(room: Room, backlog: Backlog, event_id: str) -> int:
    """Of a waiter's parents, so a stranded message counts itself."""
    numbers = distant_descendants(room, backlog, event_id)
    numbers += room.order.waiting_children(room.events.fingerprint(event_id))
    if known := backlog.descendants.get(event_id):
        numbers = [*numbers, known]
    if (record := room.events.find(event_id)) and record.is_stranded:
        numbers = [*numbers, record.number]
    return min(numbers, key=lambda number: _rank(room, number), default=0)


def _rank(room: Room, number: int) -> Cursor:
    return uncut(room.order.earned_place(number))
