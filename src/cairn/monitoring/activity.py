"""Counting what a worker does, and adding it up on its node.

A worker only increments its own `COUNTS`, and hands them to its supervisor once a second. So a
request pays for no lock or label, and the figures are there when the log or the shards are not.
"""

from bisect import bisect_left
from collections import defaultdict
from operator import add

from msgspec import Struct, field

from cairn.cluster.deployment.access import Access
from cairn.federation.send.front.backlogs import Backlog
from cairn.move.waits import MEMORY_S, NO_WAIT, Wait
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import monotonic_s, wall_s

POST_INTERVAL_S = 1.0
BACKLOG_LIFE_S = 5.0
SLOT_S, KEPT_SLOTS = 5, 360
BOUNDS_S = (0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0)
SEND, TRANSACTION = "send", "transaction"

_KINDS = (
    ("/_matrix/client/v3/rooms/{room_id}/send/", SEND),
    ("/_matrix/federation/v1/send/", TRANSACTION),
    ("/_matrix/client/v1/media/", "media"),
    ("/_matrix/media/", "media"),
    ("/_matrix/client/", "client"),
    ("/_matrix/", "federation"),
)


class Timing(Struct, array_like=True, gc=False):
    """Requests of one kind."""

    buckets: list[int] = field(default_factory=lambda: [0] * (len(BOUNDS_S) + 1))
    """How many took up to each bound, and longer than the one before."""
    seconds: float = 0.0
    deferred: int = 0
    failed: int = 0

    def note(self, seconds: float, status: int) -> None:
        self.buckets[bisect_left(BOUNDS_S, seconds)] += 1
        self.seconds += seconds
        if status >= 429:
            self.deferred += status == 429
            self.failed += status >= 500

    def add(self, other: "Timing") -> None:
        self.buckets = list(map(add, self.buckets, other.buckets))
        self.seconds += other.seconds
        self.deferred += other.deferred
        self.failed += other.failed


class Counts(Struct, array_like=True):
    events: int = 0
    checkpoints: int = 0
    requests: dict[str, Timing] = field(default_factory=lambda: defaultdict(Timing))

    def add(self, other: "Counts") -> None:
        self.events += other.events
        self.checkpoints += other.checkpoints
        for kind, timing in other.requests.items():
            self.requests[kind].add(timing)

    def take(self) -> "Counts":
        taken = Counts(self.events, self.checkpoints, self.requests)
        self.events, self.checkpoints, self.requests = 0, 0, defaultdict(Timing)
        return taken

    def row(self) -> list[int]:
        """What the plots need: events, requests, and the buckets of sends and of transactions."""
        requests = sum(sum(timing.buckets) for timing in self.requests.values())
        sends, transactions = (self.requests.get(k) or Timing() for k in (SEND, TRANSACTION))
        return [self.events, requests, *sends.buckets, *transactions.buckets]


class NodeActivity(Struct):
    totals: Counts
    """Since the node started."""
    backlogs: list[Backlog]
    rows: dict[int, list[int]]
    """By the number of the slot, which is Unix time over `SLOT_S`."""
    longest_wait: Wait = NO_WAIT


COUNTS = Counts()


def kind_of(template: str) -> str:
    """Kinds are few and fixed, so that no request can add a series."""
    if template.endswith("/sync"):
        return "sync"
    return next((kind for prefix, kind in _KINDS if template.startswith(prefix)), "other")


class Board:
    """The supervisor's side."""

    def __init__(self) -> None:
        self._totals = Counts()
        self._rows: dict[int, list[int]] = {}
        self._backlogs: dict[str, tuple[float, list[Backlog]]] = {}
        self._waits: dict[str, tuple[float, Wait]] = {}

    def add(self, worker: str, counts: Counts, backlogs: list[Backlog], wait: Wait) -> None:
        self._waits[worker] = (monotonic_s(), wait)
        self._totals.add(counts)
        self._backlogs[worker] = (monotonic_s(), backlogs)
        slot, row = int(wall_s()) // SLOT_S, counts.row()
        self._rows[slot] = list(map(add, self._rows[slot], row)) if slot in self._rows else row
        if len(self._rows) > KEPT_SLOTS:
            del self._rows[next(iter(self._rows))]

    def read(self, with_rows: bool) -> NodeActivity:
        cutoff = monotonic_s() - BACKLOG_LIFE_S
        backlogs = [each for at, some in self._backlogs.values() if at > cutoff for each in some]
        waits = [wait for at, wait in self._waits.values() if at > monotonic_s() - MEMORY_S]
        rows = self._rows if with_rows else {}
        return NodeActivity(self._totals, backlogs, rows, max(waits, default=NO_WAIT))


@remote("monitoring.add_activity")
async def add_activity(
    board: Board, worker: str, counts: Counts, backlogs: list[Backlog], wait: Wait
) -> None:
    board.add(worker, counts, backlogs, wait)


@remote("monitoring.read_activity")
async def read_activity(board: Board, with_rows: bool) -> NodeActivity:
    return board.read(with_rows)


async def post_activity(
    access: Access, worker: str, backlogs: list[Backlog], wait: Wait = NO_WAIT
) -> None:
    address = access.supervisor_of(access.node)
    await access.dialer.call(address, add_activity, worker, COUNTS.take(), backlogs, wait)
