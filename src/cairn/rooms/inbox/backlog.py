"""Which of a room's waiting events lacks what. It is held in memory, and does no I/O.

Each link is made once and undone once, so the work follows what arrives and what is released,
never how much is waiting. All of it is a hint: only judging an event says what it really lacks.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from math import inf

from cairn.rooms.inbox.hold import Hold
from cairn.runtime import clock

FIRST_STRIDE = 20
CHECK_WALK_EVERY_S = 600.0


@dataclass(slots=True, eq=False)
class Walk:
    """The way back through a gap. It passes from a hole to its event, and on to that one's holes.

    Messages wait for as long as it advances, since only its end shows what goes ahead of them.
    But it may have no end, so a server's messages wait only if that server has the events too.
    """

    checked_at: float = field(default_factory=clock.monotonic_s)
    last_given: str = ""
    holds_up_others: bool = False
    """A server whose events wait behind it has not given what the walk had reached."""
    pages: int = 0
    """Those that it has passed since then, without storing them."""


@dataclass(slots=True, eq=False)
class Waiter:
    """An event in the inbox. It is ready to be judged when it lacks nothing."""

    event_id: str
    copies: list[tuple[str, int]]
    """The origin and depth under which each copy is stored."""
    lacks: list[str]
    was_tried: bool = False
    """As a way past a dead end."""
    was_offered: bool = False
    """To be shown without a verdict."""
    is_inert: bool = False
    """It has been read, and with what it lacks now it keeps no message from being shown."""
    ordered_by: bytes = b""
    """The place that its earliest descendant had when its parents were last told."""
    leads_to: tuple[str, ...] = ()
    """Missing events that descend from it, by links that a walk has passed and not stored."""
    walk: Walk | None = None
    """The one that brought it."""


@dataclass(slots=True, eq=False)
class Hole:
    """An event that some waiter needs, and that is neither in the room nor in the inbox."""

    room_id: str
    event_id: str
    origin: str
    """The server that sent the first event to need it."""
    stride: int = FIRST_STRIDE
    """How many events to ask for. It grows along a walk."""
    is_stock: bool = False
    """The origin gives more events for `/backfill` than for `/get_missing_events`."""
    since: float = field(default_factory=clock.monotonic_s)
    is_pursued: bool = False
    due_at: float | None = None
    """When the origin is asked next. None while it is being asked, or is about to be."""
    failures: int = 0
    """Of the origin, in a row."""
    refused_by: tuple[str, ...] = ()
    """Servers that answered, and were no help."""
    denied_by: tuple[str, ...] = ()
    """Those of them whose last answer was a no, with no passing fault in the way."""
    others_asked: tuple[str, ...] = ()
    is_behind: bool = False
    """At the last try its children had other parents waiting, so none could be taken across."""
    first_heard_at: float | None = None
    """When the first request about it was made that any server answered."""
    overdue_at: float = inf
    """When the messages behind it are shown without it."""
    is_vouched: bool | None = None
    """Whether moderators' servers have said that it hides no removal. None until they are asked."""
    jammed_since: float | None = None
    """Since when not even the oldest of its missing ancestors has found space."""
    walk: Walk = field(default_factory=Walk)
    _heard_s: float = 0.0
    _heard_since: float | None = None

    @property
    def heard_s(self) -> float:
        """Its age, without the time in which this server could not ask or could hear nobody."""
        since = self._heard_since
        return self._heard_s + (0.0 if since is None else clock.monotonic_s() - since)

    def is_denied_by(self, server: str) -> bool:
        """Only the origin is asked for a state, so its no counts for others that were no help."""
        return server in self.denied_by or (
            server in self.refused_by and self.origin in self.denied_by
        )

    def note_heard(self, asked_at: float) -> None:
        if self.first_heard_at is None:
            self.first_heard_at, self.failures = asked_at, 0
        if self._heard_since is None:
            self._heard_since = asked_at

    def start_afresh(self) -> None:
        self.since, self.overdue_at, self.first_heard_at = clock.monotonic_s(), inf, None
        self._heard_s, self._heard_since, self.denied_by = 0.0, None, ()

    def note_unheard(self, asked_at: float) -> None:
        if self._heard_since is not None:
            self._heard_s += max(0.0, asked_at - self._heard_since)
            self._heard_since = None


class Backlog:
    def __init__(
        self, room_id: str, on_due: Callable[[Hole], None], on_stuck: Callable[[], None]
    ) -> None:
        """`on_due` is called for a new hole, and for one that is no longer behind waiters.

        `on_stuck` is called when an event begins to wait while there are dead ends, or overdue
        holes, and when a walk is due for a check.
        """
        self.room_id = room_id
        self.waiters: dict[str, Waiter] = {}
        self.children: dict[str, list[Waiter]] = {}
        self.holes: dict[str, Hole] = {}
        """Oldest first."""
        self.links = 0
        self.dead_ends: set[Hole] = set()
        """Holes that some server has refused to fill. They may have been closed since."""
        self.long_walks: set[Walk] = set()
        """Those that are due for a check."""
        self.shown: dict[Waiter, Hole] = {}
        """The waiters that members can read already, oldest first, and what each is behind."""
        self.offered_at = -inf
        """What waited behind an overdue hole by then has been shown, if it can be."""
        self.hold = Hold()
        self.descendants: dict[str, int] = {}
        """For events that waiters lack: the earliest descendant in the timeline. See `ordering`."""
        self.unordered: set[str] = set()
        """The waiters that may have such a descendant to pass on to their parents."""
        self.distant_ancestors: dict[str, set[str]] = {}
        """For each event in some `Waiter.leads_to`, those waiters."""
        self.ordered_at_cut = 0
        self._overdue: set[Hole] = set()
        self._on_due = on_due
        self._on_stuck = on_stuck

    def add(self, event_id: str, origin: str, depth: int) -> Waiter:
        if (waiter := self.waiters.get(event_id)) is None:
            waiter = self.waiters[event_id] = Waiter(event_id, [], [])
            if hole := self.holes.pop(event_id, None):
                waiter.walk = hole.walk
        if (origin, depth) not in waiter.copies:
            waiter.copies.append((origin, depth))
        return waiter

    def note(self, waiter: Waiter, lacks: Iterable[str], origin: str) -> list[Hole]:
        """Say all that a waiter lacks. Gives the holes that this opens."""
        stale, waiter.lacks = waiter.lacks, list(dict.fromkeys(lacks))
        self.links += len(waiter.lacks) - len(stale)
        waiter.is_inert = False
        self.unordered.add(waiter.event_id)
        if (self.dead_ends or self._overdue) and waiter.lacks:
            self._on_stuck()
        opened = []
        for event_id in waiter.lacks:
            if event_id not in stale:
                self.children.setdefault(event_id, []).append(waiter)
            if event_id not in self.waiters and event_id not in self.holes:
                hole = Hole(self.room_id, event_id, origin, walk=waiter.walk or Walk())
                opened.append(self.holes.setdefault(event_id, hole))
                self._on_due(hole)
                self._note_step(hole, waiter.event_id)
        for event_id in stale:
            if event_id not in waiter.lacks:
                self._unlink(waiter, event_id)
        return opened

    def note_descent(self, waiter: Waiter, heir_id: str) -> None:
        if heir_id not in waiter.leads_to:
            waiter.leads_to += (heir_id,)
            self.links += 1
            self.distant_ancestors.setdefault(heir_id, set()).add(waiter.event_id)
            self.unordered.add(waiter.event_id)

    def remove(self, waiter: Waiter) -> None:
        self.links -= len(waiter.leads_to)
        for heir_id in waiter.leads_to:
            self.distant_ancestors[heir_id].remove(waiter.event_id)
            if not self.distant_ancestors[heir_id]:
                del self.distant_ancestors[heir_id]
                if hole := self.holes.get(heir_id):
                    self._on_due(hole)
        waiter.leads_to = ()
        if waiter.lacks:
            self.note(waiter, (), "")
        waiter.copies = []
        del self.waiters[waiter.event_id]
        self.shown.pop(waiter, None)
        self.unordered.discard(waiter.event_id)

    def drop(self, event_id: str, origin: str, depth: int) -> None:
        """One copy leaves with no verdict. If it was the last, its children have a hole."""
        if (waiter := self.waiters.get(event_id)) is None or (origin, depth) not in waiter.copies:
            return
        waiter.copies.remove((origin, depth))
        if not waiter.copies:
            self.remove(waiter)
            for child in self.children.get(event_id, [])[:1]:
                self.note(child, child.lacks, child.copies[0][0])

    def fill(self, event_id: str) -> list[Waiter]:
        """Nobody need wait for this event any more. Gives those that now lack nothing."""
        self.holes.pop(event_id, None)
        children = self.children.pop(event_id, [])
        self.links -= len(children)
        if self.descendants.pop(event_id, 0):
            self.unordered.update(child.event_id for child in children)
        for child in children:
            child.lacks.remove(event_id)
            for other in child.lacks:
                if (hole := self.holes.get(other)) and hole.is_behind and self.is_first(child):
                    hole.is_behind = False
                    self._on_due(hole)
        return [child for child in children if not child.lacks]

    def note_overdue(self, hole: Hole) -> None:
        if hole not in self._overdue:
            self._overdue.add(hole)
            self.offered_at = -inf
            self._on_stuck()

    def note_supplied(self, hole: Hole) -> None:
        """A server gives the event, and the delay is ours. It counts against nobody."""
        hole.start_afresh()
        self._overdue.discard(hole)

    def note_page(self, hole: Hole, given: str) -> None:
        """A server has given more of the event's ancestors, and the hole stays open."""
        if not hole.walk.holds_up_others:
            self.note_supplied(hole)
        self._note_step(hole, given)

    def holes_of(self, walk: Walk) -> list[Hole]:
        return [hole for hole in self.holes.values() if hole.walk is walk]

    def stop_waiting_for(self, walk: Walk) -> None:
        """It goes on, and what it brings is placed ahead of the messages that are now shown."""
        walk.holds_up_others = True
        for hole in self.holes_of(walk):
            self.note_overdue(hole)

    def overdue(self) -> list[Hole]:
        self._overdue = {hole for hole in self._overdue if self.holes.get(hole.event_id) is hole}
        return list(self._overdue)

    def unvouched(self) -> list[Hole]:
        return [hole for hole in self.holes.values() if not hole.is_vouched]

    def is_dead_end_for(self, origin: str) -> bool:
        """Whether it has itself denied an overdue hole, and has opened none that is not overdue."""
        return any(hole.is_denied_by(origin) for hole in self.overdue()) and all(
            hole in self._overdue for hole in self.holes.values() if hole.origin == origin
        )

    def is_first(self, waiter: Waiter) -> bool:
        """Whether it waits for no other waiter."""
        return self.waiters.keys().isdisjoint(waiter.lacks)

    def heirs(self, event_ids: Iterable[str]) -> Iterator[Waiter]:
        """The waiters that descend from these, nearest first. The caller may pause."""
        pending = deque(event_ids)
        seen = set(pending)
        while pending:
            for child in list(self.children.get(pending.popleft(), ())):
                if child.event_id not in seen:
                    seen.add(child.event_id)
                    pending.append(child.event_id)
                    yield child

    def _note_step(self, hole: Hole, given: str) -> None:
        walk = hole.walk
        walk.last_given = given or walk.last_given
        if walk.holds_up_others:
            self.note_overdue(hole)
        elif walk.last_given and clock.monotonic_s() >= walk.checked_at + CHECK_WALK_EVERY_S:
            walk.checked_at = clock.monotonic_s()
            self.long_walks.add(walk)
            self._on_stuck()

    def _unlink(self, waiter: Waiter, event_id: str) -> None:
        self.children[event_id].remove(waiter)
        if event_id in self.waiters:  # The waiter may have been placed without it.
            self.unordered.add(event_id)
        if not self.children[event_id]:
            del self.children[event_id]
            self.unordered.update(self.distant_ancestors.get(event_id, ()))
            self.descendants.pop(event_id, None)
            self.holes.pop(event_id, None)
