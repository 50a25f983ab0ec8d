"""Keeping our events in order at a Synapse whose full queue has dropped some.

Synapse takes an event with a missing parent only after a pull from its sender. The usual answer
has the nearest ancestors, which would overtake older events of ours. So those are given first.
`journal/owed-until-shown.md` has the cases, under "After a long stall".
"""

import heapq
from collections.abc import Iterable, Iterator
from itertools import chain, count, islice, takewhile

from cairn.cluster.outbox import post
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.send.shard import bridges
from cairn.federation.send.shard.catch_up import MAX_SCANNED, PULLED_EVENTS
from cairn.federation.send.shard.refusals import try_now
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import Compacted, Entry, Found
from cairn.rooms.outbox import debts, undelivered
from cairn.rooms.outbox.debts import DEBTS, OFFERS, Offer
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import FROM_LEVEL
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import readable_up_to
from cairn.rooms.serving.reading import Reading, read_missing
from cairn.rooms.serving.viewer import Viewer
from cairn.rooms.upkeep import follow_up

MAX_OFFERS = 3
"""Of the same events. An answer can be lost, but what is never taken must not block the room."""


@operation("federation.order_pulls")
def order_pulls(shard: Shard, room_id: str, server: str, first_unshown: int) -> None:
    """From now until the debt is settled."""
    debts.owe(shard, shard.index, server, {room_id: first_unshown}, was_sent=True)
    if OFFERS.get(shard, room_id, server) is None:
        OFFERS.put(shard, room_id, server, value=Offer())


@operation("federation.answer_pull")
def answer_pull(
    shard: Shard,
    room_id: str,
    server: str,
    earliest: list[str],
    latest: list[str],
    limit: int,
    min_depth: int,
) -> Reading:
    """If our older events crowd out a parent, Synapse drops its child, which is still owed."""
    reading = read_missing(shard, room_id, server, earliest, latest, limit, min_depth)
    room = require_room(shard, room_id)
    if spans := bridges.spans_for(room, server, earliest, latest, reading.events, limit)[:limit]:
        reading.events = spans + reading.events[::-1][: limit - len(spans)][::-1]
        reading.strands_own_tip = False
        return reading
    # What Synapse drops as a push it takes as a parent, for which the state there is enough.
    if reading.strands_own_tip and follow_up(room, latest):
        reading.strands_own_tip = False
    elif reading.strands_own_tip:  # It also takes an event that is listed as its own ancestor.
        found = (room.lookup(tip) for tip in latest if tip in room.extremities)
        tips = [Viewer(room, server).show(each.entry) for each in found if isinstance(each, Found)]
        reading.events = (reading.events + tips)[-limit:]
        return reading
    if len(reading.events) != limit:
        return reading
    offer = OFFERS.get(shard, room_id, server) or _unconfirmed(room, server, earliest, limit)
    if offer is None:
        return reading
    line = _OwnEvents(room, server)
    with shard.in_background():
        after = max(offer.after, (DEBTS.get(shard, room_id, server) or 0) - 1)
        after, parents = line.newest_under(earliest, after), line.parents_of(latest)
        last, cut = line.newest_under(parents, after), -1
        while cut != room.head.cut:  # What a cut takes in a pause is then among the copies.
            cut, lacking = room.head.cut, line.between(after, last, earliest)
            oldest = list(islice((e for e in lacking if e.event.depth >= min_depth), limit))
        given = {entry.event.event_id: line.viewer.show(entry) for entry in oldest}
    for event in sorted(reading.events, key=lambda e: (e.event_id not in parents, -e.depth)):
        if len(given) < limit:
            given[event.event_id] = event
    reading.events = sorted(given.values(), key=lambda event: event.depth)
    if oldest and OFFERS.get(shard, room_id, server) == offer:
        OFFERS.put(shard, room_id, server, value=_counted(offer, after, oldest[-1].number))
        if level_of(shard) >= FROM_LEVEL:
            post(shard, try_now, server, room_id)  # Its stall has ended.
    return reading


def _unconfirmed(room: Room, server: str, earliest: list[str], limit: int) -> Offer | None:
    """Our events that are on their way. They are not counted, as they step aside if never taken.

    A server that asks for more than Synapse does walks the gap itself. An extremity that we lack
    may follow all of them, and they would then crowd out the parent for nothing.
    """
    shard, room_id = room.shard, room.room_id
    if limit > PULLED_EVENTS or not all(map(room.events.find, earliest)):
        return None
    in_log = shard.local(OutboundLog).first_unconfirmed(room_id, server)
    first = debts.replay_start(shard, room_id, server) or in_log
    return Offer(first - 1) if first else None


def _counted(earlier: Offer, after: int, through: int) -> Offer:
    if not earlier.times or after != earlier.after:
        return Offer(after, through, 1)
    through, times = min(through, earlier.through), earlier.times + 1
    return Offer(after, through, times) if times < MAX_OFFERS else Offer(through)


class _OwnEvents:
    """They form one line of descent, so a number says which of them an event descends from."""

    def __init__(self, room: Room, server: str) -> None:
        self._room, self._server, self.viewer = room, server, Viewer(room, server)

    def parents_of(self, event_ids: list[str]) -> set[str]:
        held = [each for each in map(self._find, event_ids) if isinstance(each, Entry)]
        return {parent for entry in held for parent in entry.event.prev_events}

    def newest_under(self, event_ids: Iterable[str], least: int) -> int:
        """The number of the newest among these events and their ancestors, or `least`."""
        room, visited, steps = self._room, set[str](), count()
        newest_first: list[tuple[int, str, Iterable[str]]] = []
        while True:
            for event_id in set(event_ids) - visited:
                visited.add(event_id)
                if (found := self._find(event_id)) and found.number > least:
                    parents = found.event.prev_events if isinstance(found, Entry) else ()
                    heapq.heappush(newest_first, (-found.number, event_id, parents))
            if not newest_first:
                return least
            negated, event_id, event_ids = heapq.heappop(newest_first)
            sender = room.sender_of(event_id)
            is_own = sender and server_of(sender) == room.shard.server_name
            if is_own or next(steps) == MAX_SCANNED:
                return -negated

    def between(self, after: int, last: int, known: list[str]) -> Iterator[Entry]:
        """Oldest first, without those that the server cannot take for want of a parent."""
        room, cut = self._room, self._room.head.cut
        last = int(min(last, readable_up_to(room, self._server)))
        copies = undelivered.owed_to(room.shard, room.room_id, self._server, after)
        for entry in chain(
            takewhile(lambda copy: copy.number <= min(cut, last), copies),
            undelivered.uncut(room, max(after, cut) + 1, last),
        ):
            parents = (self._find(each) for each in entry.event.prev_events if each not in known)
            if not any(isinstance(parent, Compacted) for parent in parents):
                yield entry

    def _find(self, event_id: str) -> Entry | Compacted | None:
        self._room.shard.pause()
        found = self.viewer.or_copy(event_id, self._room.lookup(event_id))
        if isinstance(found, Found):
            return found.entry
        return found if isinstance(found, Compacted) else None
