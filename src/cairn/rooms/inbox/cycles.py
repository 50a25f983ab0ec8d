"""Finding the waiting events that are their own ancestors, in rooms where senders choose IDs."""

from cairn.protocol.events import Event
from cairn.protocol.versions import EventIds
from cairn.rooms.gaps.misplaced import ancestors_after
from cairn.rooms.inbox.backlog import Backlog
from cairn.rooms.inbox.built_on import copy_of
from cairn.rooms.model import END, START, Cursor
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES


class Cycles:
    """Lasts for one call of `ordering.follow_links`, whose links share one walk."""

    def __init__(self, room: Room, backlog: Backlog) -> None:
        self._room = room
        self._backlog = backlog
        self._moves = room.head.moves
        self._floor = END
        """The earliest slot into which events are pulled. Nothing before it moves."""
        self._parents: dict[str, set[str]] = {}
        self._is_on_cycle: dict[str, bool] = {}

    def stops_at(self, link: Event, place: Cursor) -> bool:
        """Whether a link must not order its parents by a descendant at `place`. Pauses.

        Only moves can keep ordering going round a cycle, so nothing is walked until one is due.
        """
        room, event_id = self._room, link.event_id
        if room.version.event_ids is not EventIds.CHOSEN:
            return False
        pulls = not room.order.is_behind_cut(place)
        if room.head.moves == self._moves and not (pulls and ancestors_after(room, link, place)):
            return False
        floor = min(self._floor, place[:NUMBER_BYTES]) if pulls else self._floor
        walked = self._parents.get(event_id)
        came_in_a_pause = walked is not None and not walked.issuperset(link.prev_events)
        if floor < self._floor or came_in_a_pause:
            self._floor, self._parents, self._is_on_cycle = floor, {}, {}
        if event_id not in self._is_on_cycle:
            self._parents[event_id] = set(link.prev_events)
            self._walk(event_id)
        return self._is_on_cycle[event_id]

    def _walk(self, start: str) -> None:
        """Gabow's path-based search for strongly connected components."""
        unassigned, roots, pending = dict[str, int](), list[int](), [(start, False)]
        while pending:
            event_id, is_finished = pending.pop()
            if is_finished:
                if roots[-1] == unassigned[event_id]:
                    size = len(unassigned) - roots.pop()
                    is_cycle = size > 1 or event_id in self._parents[event_id]
                    for _ in range(size):
                        self._is_on_cycle[unassigned.popitem()[0]] = is_cycle
            elif event_id in unassigned:
                while roots[-1] > unassigned[event_id]:
                    roots.pop()
            elif event_id not in self._is_on_cycle:
                roots.append(len(unassigned))
                unassigned[event_id] = roots[-1]
                pending.append((event_id, True))
                pending += ((parent, False) for parent in self._read_parents(event_id))
            self._room.shard.pause()

    def _read_parents(self, event_id: str) -> list[str]:
        """A waiting event and a placed one may share an ID, and the parents of both count."""
        room, parents = self._room, self._parents.setdefault(event_id, set())
        parents.update(self._backlog.distant_ancestors.get(event_id, ()))
        waiter = self._backlog.waiters.get(event_id)
        if waiter and (copy := copy_of(room, waiter, heeds_acl=False)):
            parents.update(copy[1].prev_events)
        record = room.events.find(event_id)
        if record and (room.events.cursor(record) or START) >= max(self._floor, room.cut):
            parents.update(room.event(record.number).prev_events)
        return sorted(parents)
