"""What the cluster keeps in the log, under which keys, and how to change it for certain."""

import enum
from collections.abc import Iterable

import msgspec

from cairn.cluster import front_roles
from cairn.cluster.levels import FIRST_FORMAT_WITH_LEVELS, FIRST_LEVEL, parse_level
from cairn.runtime.retrying import persist
from cairn.storage.engine import Row, prefix_end
from cairn.storage.log import Change, Log, Span, read_key

MAX_SHARDS = 250
RETRY_S = 0.05
CROWDING_FROM_LEVEL = 8
"""All fronts must agree on who sends, and earlier releases know of no crowded node."""

LEVEL_KEY = b"c/format"
"""Workers reach the log directly, so only this stops one that is too old from taking shards."""
JOINED_KEY = b"n/joined"
"""Changes whenever a worker joins, so that the level cannot rise just after an old one has."""
PLAN_KEY = b"c/plan"
BUDGET_KEY = b"c/budget"
BUDGET_ORDER_KEY = b"n/budget-order"
"""Changes whenever the budget is set, even to the same size, so that no late request undoes it."""
DIVIDED_KEY = b"c/divided"
"""Exists once shares of the budget are set aside. That waits if it would cut history."""
SHARES_KEY = b"c/shares"
"""The shares in force. The governor raises one when that cuts no history."""
ROOM_KEY = b"c/room"
"""The room that history is entitled to. See `cluster.budget.terms`."""
DECLARATION_PREFIX = b"c/k/"
"""Each node's settings for what is deleted. See `cluster.budget.agreed`."""
PROXIES_KEY = b"c/proxies"
"""The same, for the nodes that have no row of their own."""
PACE_KEY = b"c/pace"
ROTATIONS_KEY = b"c/rotations"
"""What makes each signing key after the first."""
SEAL_KEY = b"c/seal"
"""While this key exists, no shard can commit or gain an owner, and owners let go of theirs."""
DEPARTURE_KEY, ARRIVAL_KEY = b"c/departure", b"c/arrival"
"""The state of a move out of this cluster, and of the one into it."""
COPYING_KEY = b"c/copying"
"""Changes often while a move or a backup needs every record to go through the log."""
BACKUP_KEY = b"c/backup"
"""The last report of a continuous backup."""
DRAINED_KEY = b"c/drained"
"""The nodes that are to hand their work to others. See `node.drain.marks`."""
HEAD_SPAN = Span(b"h/", prefix_end(b"h/"))
ENSEMBLE_SPAN = Span(b"l/", prefix_end(b"l/"))
RECORD_SPAN = Span(b"r/", prefix_end(b"r/"))
WORKER_PREFIX = b"c/w/"
EXPELLED_SPAN = Span(b"c/x/", prefix_end(b"c/x/"))
"""The last heartbeats of workers that were removed while their leases may have been running."""
INCARNATION_SPAN = Span(b"i/", prefix_end(b"i/"))
VIEW_SPAN = Span(b"c/", prefix_end(b"c/"))

encode = msgspec.msgpack.encode
decode = msgspec.msgpack.decode


class Pressure(enum.IntEnum):
    """What the budget governor has the fronts turn away."""

    NONE = 0
    NO_UPLOADS = 1
    NO_WRITES = 2


class LoadReport(msgspec.Struct, array_like=True, frozen=True):
    pace_s: float = 0.0
    """The time that a fixed sum takes on the worker's machine. Zero until it is known."""
    work: dict[int, float] = {}
    """By shard. Multiplied by a machine's pace, it is the share of a core needed there."""
    slowness: float = 1.0
    """The seconds that it has lately taken to get a second of processor time."""
    cores: int = 0
    """Equal for workers that run on the same cores."""
    is_starved: bool = False
    idle_cores: float = 0.0
    """Of its machine, lately. Time that a virtual machine's host takes is not idle."""
    core_count: int = 0
    """Zero if its idle time is not known."""
    room_cores: float = 0.0
    """What its machine's other work leaves: idle time and its own, less its waits for a core."""
    is_crowded: bool = False
    """See `cluster.ownership.machines`."""


class WorkerInfo(msgspec.Struct, frozen=True):
    """A shard worker's heartbeat."""

    name: str
    node: str
    address: str
    local_address: str
    """A cheaper address, for processes on the same node."""
    incarnation: str
    beat: int
    """Counted from the start of this incarnation."""
    timeout_s: float
    """How long this value must be seen unchanged before anyone may declare the worker dead."""
    is_draining: bool
    warm: list[int]
    """Shards of which it has a copy that is nearly up to date."""
    serving: dict[int, int]
    """The shards that it owns, and the last record of each."""
    fronts: list[str]
    """Front workers that have been in touch with it lately."""
    is_beside_leader: bool = False
    """The log's leader is on its node."""
    load: LoadReport = msgspec.field(default_factory=LoadReport)
    is_settling: bool = False
    """It has just opened a shard, and may still have that shard's backlog."""
    demands: dict[str, list[int]] = {}
    """Those fronts' recent requests, by `Lane`. One with none is left out."""
    wall_ms: int = 0
    """By its machine's clock."""
    shut_in: list[str] = []
    """Those of its fronts that reach no other server."""
    reaches_majority: bool = False
    """Its supervisor can call enough storage nodes to make one."""
    is_link_slow: bool = False
    """It is then draining too, unless no worker with a sound link is staying."""
    is_unplanned: bool = False
    """It has joined, and the plan may have yet to give it its share."""
    overloaded: list[int] = []
    """Its shards for which calls have waited long in the admission queue."""
    is_supervisor_silent: bool = False
    """Its node's ledger then answers nobody."""
    zone: str = ""
    newest_level: int = FIRST_FORMAT_WITH_LEVELS
    steady_clock: tuple[int, int] | None = None
    """See `cluster.steady_clocks`."""


class Seat(msgspec.Struct, array_like=True, frozen=True):
    """The workers that should hold a shard."""

    owner: str = ""
    standby: str = ""
    is_moving: bool = False
    """The standby is to take over once it is warm."""


class Tenure(msgspec.Struct, array_like=True, frozen=True):
    """The worker that does hold a shard. Every commit for the shard is guarded by this value."""

    epoch: int = 0
    incarnation: str = ""


class Head(msgspec.Struct, array_like=True, frozen=True):
    """A shard's last record. The epoch lets a writer tell its own record from a successor's."""

    epoch: int = 0
    sequence: int = 0
    digest: int = 0
    """The running digest of every record so far."""


class Segment(msgspec.Struct, array_like=True, frozen=True):
    blob: str
    first: int
    last: int
    size: int


class Manifest(msgspec.Struct, frozen=True):
    """The part of a shard's history that has left the log for the vault."""

    snapshot: list[str] = []
    snapshot_sequence: int = 0
    """The snapshot is exact once every later record has been applied to it."""
    snapshot_bytes: int = 0
    snapshot_ms: int = 0
    segments: list[Segment] = []
    trimmed: int = 0
    """The last record that is no longer in the log."""
    snapshot_digest: int = 0

    def segment_bytes(self) -> int:
        return sum(segment.size for segment in self.segments)

    def blobs(self) -> set[str]:
        return {*self.snapshot, *(segment.blob for segment in self.segments)}


class View(msgspec.Struct, frozen=True):
    """The cluster at one instant."""

    workers: dict[str, WorkerInfo] = {}
    plan: list[Seat] = []
    budget_bytes: int = 0
    is_divided: bool = False
    seal: bytes | None = None
    departure: bytes | None = None
    arrival: bytes | None = None
    pace: tuple[int, ...] | None = None
    """The bytes a second that the budget has room for, by `Lane`. None until it is measured."""
    rotations: bytes | None = None
    copying: bytes | None = None
    granted_shares: dict[str, float] = {}
    declarations: dict[str, bytes] = {}
    backup: bytes | None = None
    drained: dict[str, str] = {}
    """By node, a mark that is new for each drain."""
    level: int = FIRST_LEVEL
    entitlement: bytes | None = None
    proxies: bytes | None = None

    @property
    def pressure(self) -> Pressure:
        return Pressure(self.pace[: Pressure.NO_WRITES].count(0) if self.pace else 0)

    def fronts(self) -> list[str]:
        return sorted({front for worker in self.workers.values() for front in worker.fronts})

    def known_nodes(self) -> list[str]:
        """Those that have ever served and have not been removed, whether or not they are up."""
        return sorted(self.declarations)

    def answering_nodes(self) -> set[str]:
        """Those with heartbeats, unless they know that their link is bad or their ledger hangs."""
        workers = self.workers.values()
        return {w.node for w in workers if not (w.is_link_slow or w.is_supervisor_silent)}

    def is_drained(self, node: str) -> bool:
        """A node that is marked goes back to work for as long as no other is left to do it."""
        return node in self.drained and any(
            not (worker.node in self.drained or worker.is_draining or worker.is_link_slow)
            for worker in self.workers.values()
        )

    def most_starved(self) -> int:
        """How many nodes' work the rest can be given, beyond that of those that are down."""
        working = self.answering_nodes() - self.drained.keys()
        with_fronts = {front.partition("/")[0] for front in self.fronts()}
        front_nodes = with_fronts - {worker.node for worker in self.workers.values()}
        down = len(self.declarations.keys() - self.drained.keys() - working - front_nodes)
        return max(0, max(1, (len(working) + down) // 4) - down) if len(working) > 2 else 0

    def starved_nodes(self) -> list[str]:
        """Those that hold no shards and do no sending, for want of processor time."""
        nodes = {worker.node for worker in self.workers.values() if worker.load.is_starved}
        return sorted(nodes)[: self.most_starved()] if nodes else []

    def crowded_nodes(self) -> set[str]:
        """Those that do no sending and take no clients from others, as their machines are full."""
        workers = self.workers.values() if self.level >= CROWDING_FROM_LEVEL else ()
        return {worker.node for worker in workers if worker.load.is_crowded}

    def outward_fronts(self) -> list[str]:
        """Those that may reach other servers and whose nodes are not spared, if there are any."""
        shut_in = {front for worker in self.workers.values() for front in worker.shut_in}
        able = [front for front in self.fronts() if front not in shut_in] or self.fronts()
        spared = {*self.drained, *self.starved_nodes(), *self.crowded_nodes()}
        return [front for front in able if front.partition("/")[0] not in spared] or able

    def fronts_for(self, role: front_roles.Role) -> list[str]:
        """The outward fronts that share that work."""
        fronts, has_roles = self.outward_fronts(), self.level >= front_roles.FROM_LEVEL
        return front_roles.fronts_with(role, fronts) if has_roles else fronts

    def is_settled(self) -> bool:
        """Whether every shard is being served by the worker that is going to keep it."""
        return self.is_served() and not any(seat.is_moving for seat in self.plan)

    def is_served(self) -> bool:
        return bool(self.plan) and not self._closed()

    def is_changing_hands(self) -> bool:
        """Whether some shards are closed, and each has an owner that need only open its copy."""
        closed = self._closed().items()
        return bool(closed) and all(owner and index in owner.warm for index, owner in closed)

    def _closed(self) -> dict[int, WorkerInfo | None]:
        """The shards that nobody serves, with their planned owners."""
        owners = enumerate(self.workers.get(seat.owner) for seat in self.plan)
        return {
            index: owner
            for index, owner in owners
            if owner is None or (index not in owner.serving and self.seal is None)
        }


def parse_view(rows: list[Row]) -> View:
    values = dict(rows)
    level = parse_level(values.get(LEVEL_KEY))
    workers = [decode(v, type=WorkerInfo) for k, v in rows if k.startswith(WORKER_PREFIX)]
    return View(
        level=level,
        workers={worker.name: worker for worker in workers},
        plan=decode(values[PLAN_KEY], type=list[Seat]) if PLAN_KEY in values else [],
        budget_bytes=int(values.get(BUDGET_KEY, 0)),
        is_divided=DIVIDED_KEY in values,
        seal=values.get(SEAL_KEY),
        departure=values.get(DEPARTURE_KEY),
        arrival=values.get(ARRIVAL_KEY),
        pace=decode(values[PACE_KEY], type=tuple[int, ...]) if PACE_KEY in values else None,
        rotations=values.get(ROTATIONS_KEY),
        copying=values.get(COPYING_KEY),
        backup=values.get(BACKUP_KEY),
        entitlement=values.get(ROOM_KEY),
        proxies=values.get(PROXIES_KEY),
        drained=parse_drained(values.get(DRAINED_KEY)),
        granted_shares=decode(values.get(SHARES_KEY) or encode({}), type=dict[str, float]),
        declarations={
            key.removeprefix(DECLARATION_PREFIX).decode(): value
            for key, value in rows
            if key.startswith(DECLARATION_PREFIX)
        },
    )


def parse_drained(stored: bytes | None) -> dict[str, str]:
    return decode(stored, type=dict[str, str]) if stored else {}


def expelled_in(rows: Iterable[Row]) -> list[WorkerInfo]:
    return [decode(v, type=WorkerInfo) for k, v in rows if k.startswith(EXPELLED_SPAN.start)]


def parse_manifest(rows: list[Row]) -> Manifest:
    return decode(rows[0][1], type=Manifest) if rows else Manifest()


def worker_key(name: str) -> bytes:
    return WORKER_PREFIX + name.encode()


def declaration_key(node: str) -> bytes:
    return DECLARATION_PREFIX + node.encode()


def expelled_key(incarnation: str) -> bytes:
    return EXPELLED_SPAN.start + incarnation.encode()


def incarnation_key(name: str) -> bytes:
    return b"i/" + name.encode()


def tenure_key(shard: int) -> bytes:
    return b"o/%03d" % shard


def head_key(shard: int) -> bytes:
    return b"h/%03d" % shard


def ensemble_key(shard: int) -> bytes:
    return b"l/%03d" % shard


def shard_in(key: bytes) -> int:
    return int(key[2:5])


def manifest_key(shard: int) -> bytes:
    return b"m/%03d" % shard


def pin_key(shard: int) -> bytes:
    """Holds the time until which another cluster is copying the shard's snapshot."""
    return b"p/%03d" % shard


def record_key(shard: int, sequence: int) -> bytes:
    return b"r/%03d/%016d" % (shard, sequence)


def sequence_of(key: bytes) -> int:
    return int(key[-16:])


def records_after(shard: int, sequence: int, limit: int) -> Span:
    return Span(record_key(shard, sequence + 1), prefix_end(b"r/%03d/" % shard), limit)


async def commit_for_certain(log: Log, change: Change) -> bool:
    """Retry until the outcome is known, so that no attempt can still apply afterwards.

    The change's first put must write a value of its own to a key that it guards.
    """
    key, value = change.put[0]

    async def attempt() -> bool:
        return (await log.commit([change]))[0] or await read_key(log, key) == value

    return await persist(attempt, RETRY_S)
