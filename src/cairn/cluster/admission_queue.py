"""Where new work waits, still encoded, while a shard worker has more than it can do.

A shard serves its queue in order. If every caller were let in, each step of work that is already
under way, such as fetching a parent or reading the outbound log, would wait behind all of them,
and long reads would share the processor until none ended. So only a few calls of each `Kind` are
inside at once. A call is inside until it has run, not until its commit, so a slow log narrows
nothing.

Each operation has a *line* for each shard. A free place goes to the line that holds the least, and
within a line *parties* take turns: members for reads, and rooms for new events. A blocked call
lends its place out, up to a ceiling, and a line with no call inside is exempt from the ceiling. So
a call never waits for a place that is held by calls which wait for it.

Besides the operations in `HELD`, every step of a member's write waits here until one has written.
The later steps do not, so a request that has begun is finished before more begin.
"""

import asyncio
import enum
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from operator import attrgetter

from msgspec import Raw, Struct

from cairn.cluster.shard.shard import Call, Shard
from cairn.net.rpc.connection import Connection
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime.clock import monotonic_s
from cairn.runtime.places import CLIENT_PATIENCE_S

LEAST_WEIGHT = 1024
"""A call weighs its size in bytes, which follows the number of its events, and at least this."""
MAX_WAITING_WEIGHT = 32 << 20
REVIEW_INTERVAL_S = 0.02
"""How often the blocked calls are counted, while others wait."""
SWEEP_INTERVAL_S = 1.0
OVERLOADED_AFTER_S = 10.0
HURRIED_PATIENCE_S = 2.0
RETRY_AFTER_MS = 2000

Start = Callable[[Connection, int, Raw, Callable[[], None]], tuple[Shard, Call] | None]
"""Starts a call, and calls its last argument when the call has run. None if it was put off."""


@dataclass(frozen=True, slots=True)
class Kind:
    window: int
    """The weight of the calls inside that may want the processor."""
    ceiling: int
    """The weight of all calls inside, blocked or not."""
    party_share: int
    """The weight that one party may have inside from one line.
    At most the window, and half the ceiling."""
    has_large_replies: bool = False
    """Its calls wait while their caller has not taken the replies of earlier ones."""


INGEST = Kind(128 << 10, 4 << 20, 128 << 10)
READS = Kind(32 << 10, 128 << 10, 4 << 10, has_large_replies=True)
FIRST_WRITES = Kind(64 << 10, 256 << 10, 16 << 10)


class Stage(enum.IntEnum):
    """Each has a line of its own, so that quick calls pass long ones."""

    WHOLE = 0
    OPENING = 1
    """Of a long read, or a write of several steps. It waits for the later steps of others, or a
    crowd would all begin and none finish."""
    FOLLOW_UP = 2


class Ticket(Struct, array_like=True, frozen=True, gc=False):
    """The caller works it out, so that the worker need not decode a call that has to wait."""

    party: str = ""
    stage: Stage = Stage.WHOLE
    waited_s: int = 0
    """Since its request arrived. A client's patience is for all of the steps together."""


@dataclass(frozen=True, slots=True)
class Policy:
    kind: Kind
    patience_s: float
    """The wait past which new callers are refused."""
    ticket_of: Callable[..., Ticket]
    """Takes the call's arguments."""
    goes_on_from: str = ""
    """The operation whose lines it shares, if its calls only ever follow that one's."""
    longest_wait_s: float = inf
    """A call that still waits so long after its request came is refused. Its client would leave."""


HELD: dict[str, Policy] = {}
"""By the name of an operation."""
FIRST_WRITE = Policy(FIRST_WRITES, OVERLOADED_AFTER_S, Ticket, longest_wait_s=CLIENT_PATIENCE_S)
"""For a call of any other operation, if it has a ticket. Its party is its room or user."""


@dataclass(slots=True, eq=False)
class _Party:
    name: str
    calls: "deque[_Visitor]" = field(default_factory=deque)
    inside_weight: int = 0
    waiting_weight: int = 0
    waits_since: float = 0.0
    """For its next turn."""


@dataclass(slots=True, eq=False)
class _Line:
    key: tuple[int, str, Stage]
    """A shard, an operation and a stage."""
    parties: dict[str, _Party] = field(default_factory=dict)
    turns: dict[_Party, None] = field(default_factory=dict)
    """The parties that have a call waiting, in the order of their turns."""
    inside_weight: int = 0


@dataclass(slots=True, eq=False)
class _Visitor:
    start: Start
    caller: Connection
    number: int
    body: Raw
    weight: int
    since: float
    expires: float
    line: _Line
    party: _Party


def _busy() -> MatrixError:
    return retry_later("The server is busy", RETRY_AFTER_MS)


class CallQueue:
    def __init__(self, kind: Kind) -> None:
        self.is_hurried = False
        """No machine has time to work off a backlog, so members are soon told to come back later.
        Servers are not, as they would stay away for minutes."""
        self._kind = kind
        self._inside: dict[_Visitor, tuple[Shard, Call] | None] = {}
        self._blocked: set[_Visitor] = set()
        self._lines: dict[tuple[int, str, Stage], _Line] = {}
        self._turns: dict[_Line, None] = {}
        """The lines that have a call waiting, the least recently served first."""
        self._inside_weight = self._blocked_weight = self._waiting_weight = 0
        self._is_admitting = self._is_watching = False
        self._swept_at = -inf

    def enter(
        self,
        name: str,
        shard: int,
        ticket: Ticket,
        start: Start,
        caller: Connection,
        number: int,
        body: Raw,
    ) -> None:
        is_first = not self._turns and self._can_answer(caller)
        if is_first and self._inside_weight < self._kind.party_share:
            self._start_unopposed(name, shard, ticket, start, caller, number, body)
            return
        visitor = self._visitor(name, shard, ticket, start, caller, number, body)
        line, party, weight, now = visitor.line, visitor.party, visitor.weight, visitor.since
        if is_first and self._has_room() and self._is_open(line) and self._has_share(party):
            self._admit(visitor)
            return
        # A copy, as the body would keep alive the whole frame that it came in.
        visitor.body = body.copy()
        if not party.calls:
            party.waits_since = now
        party.calls.append(visitor)
        line.turns[party] = self._turns[line] = None
        party.waiting_weight += weight
        self._waiting_weight += weight
        self._admit_soon()
        self._watch()

    def overloaded_shards(self) -> set[int]:
        """Those on which some party has had no turn for long."""
        long_ago = monotonic_s() - OVERLOADED_AFTER_S
        late = (line for line in self._turns if next(iter(line.turns)).waits_since < long_ago)
        return {line.key[0] for line in late}

    def _start_unopposed(
        self,
        name: str,
        shard: int,
        ticket: Ticket,
        start: Start,
        caller: Connection,
        number: int,
        body: Raw,
    ) -> None:
        """No limit is near. Most calls then run at once, and only the others are counted."""
        visitor, is_running = None, True

        def has_run() -> None:
            nonlocal is_running
            is_running = False
            if visitor is not None:
                self._end(visitor)

        if (running := start(caller, number, body, has_run)) and is_running:
            visitor = self._visitor(name, shard, ticket, start, caller, number, body)
            self._inside[visitor] = running
            self._charge(visitor, visitor.weight)

    def _visitor(
        self,
        name: str,
        shard: int,
        ticket: Ticket,
        start: Start,
        caller: Connection,
        number: int,
        body: Raw,
    ) -> _Visitor:
        """Find the call's line and party, or refuse it if their wait is too long."""
        now, policy = monotonic_s(), HELD.get(name, FIRST_WRITE)
        key = shard, policy.goes_on_from or name, ticket.stage
        # A refusal of a follow-up would waste the work so far, or cut a streamed reply short.
        is_begun = ticket.stage is Stage.FOLLOW_UP
        patience_s = inf if is_begun else policy.patience_s
        if self.is_hurried and patience_s <= OVERLOADED_AFTER_S:
            patience_s = min(patience_s, HURRIED_PATIENCE_S)
        line = self._lines.get(key) or _Line(key)
        party = line.parties.get(ticket.party) or _Party(ticket.party)
        if line.turns and self._is_too_long(line, party, now - patience_s):
            raise _busy()
        self._lines[key], line.parties[party.name] = line, party
        weight = max(len(body), LEAST_WEIGHT)
        left_s = max(policy.longest_wait_s - ticket.waited_s, SWEEP_INTERVAL_S)
        expires = inf if is_begun else now + left_s
        return _Visitor(start, caller, number, body, weight, now, expires, line, party)

    def _is_too_long(self, line: _Line, party: _Party, long_ago: float) -> bool:
        """A party's own backlog turns away only that party."""
        if party.waiting_weight >= MAX_WAITING_WEIGHT - self._waiting_weight:
            return True
        if party.calls and party.calls[0].since < long_ago:
            return True
        first = self._next_party(line)
        return first is not None and first.waits_since < long_ago

    def _has_room(self) -> bool:
        return self._inside_weight - self._blocked_weight < self._kind.window

    def _is_open(self, line: _Line) -> bool:
        """A line holds no more than it leaves free, so a stalled line cannot take everything."""
        return line.inside_weight < max(1, self._kind.ceiling - self._inside_weight)

    def _gives_way(self, line: _Line) -> bool:
        shard, name, stage = line.key
        if stage is not Stage.OPENING:
            return False
        if self._kind is FIRST_WRITES:
            # Later steps are other operations, and may come from other workers' members for ever.
            if not line.inside_weight:
                return False
            later = (each for each in self._turns if each.key[0] == shard and each.key[2] != stage)
            return any(self._is_open(each) and self._next_party(each) for each in later)
        ahead = self._lines.get((shard, name, Stage.FOLLOW_UP))
        return ahead is not None and self._next_party(ahead) is not None

    def _has_share(self, party: _Party) -> bool:
        return party.inside_weight < self._kind.party_share

    def _next_party(self, line: _Line) -> _Party | None:
        ready = filter(self._has_share, line.turns)
        return next((each for each in ready if self._can_answer(each.calls[0].caller)), None)

    def _can_answer(self, caller: Connection) -> bool:
        return not (self._kind.has_large_replies and caller.is_congested())

    def _admit(self, visitor: _Visitor) -> None:
        self._inside[visitor] = None
        self._charge(visitor, visitor.weight)
        running = None
        try:
            running = visitor.start(
                visitor.caller, visitor.number, visitor.body, lambda: self._end(visitor)
            )
        except Exception as error:
            visitor.caller.refuse(visitor.number, error)
        if running is None:
            self._end(visitor)
        elif visitor in self._inside:
            self._inside[visitor] = running

    def _charge(self, visitor: _Visitor, weight: int) -> None:
        self._inside_weight += weight
        visitor.line.inside_weight += weight
        visitor.party.inside_weight += weight

    def _end(self, visitor: _Visitor) -> None:
        if visitor not in self._inside:
            return
        del self._inside[visitor]
        self._charge(visitor, -visitor.weight)
        if visitor in self._blocked:
            self._blocked.remove(visitor)
            self._blocked_weight -= visitor.weight
        self._forget_if_idle(visitor.line, visitor.party)
        self._admit_soon()

    def _forget_if_idle(self, line: _Line, party: _Party) -> None:
        if not (party.inside_weight or party.calls):
            del line.parties[party.name]
            if not line.parties:
                del self._lines[line.key]

    def _admit_soon(self) -> None:
        """Not at once, as this may run inside an operation, which must not start another."""
        if self._turns and not self._is_admitting and self._has_room():
            self._is_admitting = True
            asyncio.get_running_loop().call_soon(self._admit_waiting)

    def _admit_waiting(self) -> None:
        while self._has_room() and (visitor := self._take_next()):
            if visitor.caller.is_open:
                self._admit(visitor)
            else:
                self._forget_if_idle(visitor.line, visitor.party)
        self._is_admitting = False

    def _take_next(self) -> _Visitor | None:
        for line in sorted(self._turns, key=attrgetter("inside_weight")):
            if self._gives_way(line):
                continue
            if self._is_open(line) and (party := self._next_party(line)):
                visitor = self._pop(party)
                del line.turns[party], self._turns[line]
                if party.calls:
                    line.turns[party], party.waits_since = None, monotonic_s()
                if line.turns:
                    self._turns[line] = None
                return visitor
        return None

    def _pop(self, party: _Party) -> _Visitor:
        visitor = party.calls.popleft()
        party.waiting_weight -= visitor.weight
        self._waiting_weight -= visitor.weight
        return visitor

    def _refuse_the_late(self) -> None:
        if (now := monotonic_s()) < self._swept_at + SWEEP_INTERVAL_S:
            return
        self._swept_at = now
        for line in list(self._turns):
            for party in [each for each in line.turns if each.calls[0].expires < now]:
                while party.calls and party.calls[0].expires < now:
                    visitor = self._pop(party)
                    visitor.caller.refuse(visitor.number, _busy())
                if not party.calls:
                    del line.turns[party]
                    self._forget_if_idle(line, party)
            if not line.turns:
                del self._turns[line]

    def _watch(self) -> None:
        if (self._turns or self._blocked) and not self._is_watching:
            self._is_watching = True
            asyncio.get_running_loop().call_later(REVIEW_INTERVAL_S, self._count_the_blocked)

    def _count_the_blocked(self) -> None:
        self._is_watching, self._blocked, self._blocked_weight = False, set(), 0
        for visitor, running in list(self._inside.items()):
            if running is None or not running[0].is_open:
                self._end(visitor)
            elif running[0].is_blocking(running[1]):
                self._blocked.add(visitor)
                self._blocked_weight += visitor.weight
        self._refuse_the_late()
        self._admit_soon()
        self._watch()
