"""A worker's connections to ledgers: choosing them, and waiting for enough of their answers."""

import asyncio
from collections import deque
from collections.abc import Callable, Container, Mapping
from contextlib import suppress
from dataclasses import dataclass
from statistics import fmean, median

from msgspec import Raw, Struct

from cairn.cluster.commit.ledger_service import append, boot_of, held_through
from cairn.net.rpc.connection import Connection, pack
from cairn.net.rpc.peers import Dialer
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.ledger import Entry

REVIEW_INTERVAL_S = 0.25
LATE_REVIEWS = 3
"""A ledger that leaves a call open through more is replaced. Counted, so our stall blames none."""
PATIENCE_S = LATE_REVIEWS * REVIEW_INTERVAL_S
AVOID_S = 10.0
CROWDED_REVIEWS = 20
"""A ledger that stays crowded this long while most are not is replaced."""
ANSWERS_REMEMBERED = 50
SLOWER_FACTOR, SLOWER_S, AVOID_SLOW_S = 1.5, 0.005, 120.0
"""One that is slower than most by both gives way to another node. Two would hold up every round."""
QUIET_S = 2.0
"""After this a ledger is called anyway. One that has restarted unnoticed would be of no use."""

Written = Callable[[set[int] | None], None]
"""Takes the shards that any ledger has fenced, or None if too few ledgers have synced."""


class Link:
    """Ends at its first failure, as nobody then knows what the ledger has."""

    def __init__(self, node: str, boot: str, connection: Connection) -> None:
        self.node = node
        self.boot = boot
        self.is_crowded = False
        self.may_have_gaps = False
        """Rounds have gone through the exchange, which may lose them for a minority unnoticed."""
        self.used_at = monotonic_s()
        self._connection = connection
        self._has_failed = False
        self._reviews = self._crowded_reviews = 0
        self._asked_at: deque[int] = deque()
        self._answers_s: deque[float] = deque(maxlen=ANSWERS_REMEMBERED)

    @property
    def is_sound(self) -> bool:
        return not self._has_failed and self._connection.is_open

    @property
    def far_node(self) -> int:
        """As the exchange knows it."""
        return self._connection.far_node

    @property
    def usual_s(self) -> float:
        """Its time to answer. Zero until that is known."""
        return fmean(self._answers_s) if len(self._answers_s) == ANSWERS_REMEMBERED else 0.0

    def passes_review(self, are_most_crowded: bool) -> bool:
        self._reviews += 1
        is_alone = self.is_crowded and not are_most_crowded
        self._crowded_reviews = self._crowded_reviews + 1 if is_alone else 0
        self._has_failed |= self._crowded_reviews > CROWDED_REVIEWS
        is_late = bool(self._asked_at) and self._reviews > self._asked_at[0] + LATE_REVIEWS
        self._has_failed |= is_late or not self._connection.is_open
        return not self._has_failed

    def send(self, entries: Raw, hold_s: float = 0.0, quorum: "_Quorum | None" = None) -> None:
        if not self._has_failed:
            self.used_at = monotonic_s()
            self._asked_at.append(self._reviews)
            body = pack((self.boot, entries, hold_s))
            self._connection.call_at_once(append.name, body, _Append(self, quorum, self.used_at))
        elif quorum:
            quorum.note_failure()

    def fill_gaps(self, entries: list[Entry], quorum: "_Quorum") -> None:
        """For a run of one shard's entries that it was sent before: show that the ledger has them.

        If it has never failed and has had only calls, an empty one is enough.
        """
        if self._has_failed or not (entries and self.may_have_gaps):
            self.send(pack([]), 0.0, quorum)
            return
        body = pack((entries[0].shard, entries[0].epoch, entries[0].sequence - 1))
        self._connection.call_at_once(held_through.name, body, _Holdings(self, entries, quorum))


class _Holdings(Struct):
    """A question of how far a ledger has come. The append that follows checks its boot."""

    link: Link
    entries: list[Entry]
    quorum: "_Quorum"

    def done(self) -> bool:
        return False

    def set_result(self, reply: Raw) -> None:
        last = held_through.decode_result(reply)
        self.link.send(pack([e for e in self.entries if e.sequence > last]), 0.0, self.quorum)

    def set_exception(self, error: BaseException) -> None:
        self.link._has_failed = True
        self.quorum.note_failure()


class _Append(Struct):
    """A call that a ledger has yet to answer."""

    link: Link
    quorum: "_Quorum | None"
    sent_at: float

    def done(self) -> bool:
        return False

    def set_result(self, reply: Raw) -> None:
        link, receipt = self.link, append.decode_result(reply)
        link._asked_at.popleft()
        link._answers_s.append(monotonic_s() - self.sent_at)
        link.is_crowded = receipt.is_crowded
        if self.quorum and link._has_failed:
            self.quorum.note_failure()
        elif self.quorum:
            self.quorum.note_sync(receipt.fenced)

    def set_exception(self, error: BaseException) -> None:
        self.link._asked_at.popleft()
        self.link._has_failed = True
        if self.quorum:
            self.quorum.note_failure()


class _Quorum:
    """Counts the answers to one write, and calls back once."""

    __slots__ = ("_fenced", "_lacking", "_on_end", "_spare", "_timer")

    def __init__(self, needed: int, asked: int, on_end: Written) -> None:
        self._lacking, self._spare = needed, asked - needed
        self._fenced: list[int] = []
        self._on_end: Written | None = on_end
        self._timer = asyncio.get_running_loop().call_later(PATIENCE_S, self._end, None)

    def note_sync(self, fenced: list[int]) -> None:
        self._fenced += fenced
        self._lacking -= 1
        if not self._lacking:
            self._end(set(self._fenced))

    def note_failure(self) -> None:
        self._spare -= 1
        if self._spare < 0:
            self._end(None)

    def _end(self, fenced: set[int] | None) -> None:
        if on_end := self._on_end:
            self._on_end = None
            self._timer.cancel()
            on_end(fenced)


@dataclass(frozen=True, slots=True)
class Crew:
    """The links behind an ensemble."""

    links: tuple[Link, ...]
    needed: int

    def send(self, entries: Raw, hold_s: float, on_end: Written) -> None:
        """Call each link with the entries. Ledgers may wait `hold_s` for other writers' entries."""
        quorum = _Quorum(self.needed, len(self.links), on_end)
        for link in self.links:
            link.send(entries, hold_s, quorum)

    async def take_over(self, entries: list[Entry], old: "Crew") -> set[int]:
        """Return once enough have synced a shard's entries, which the old crew was sent.

        Gives the shards that any has fenced.
        """
        ended: asyncio.Future[set[int] | None] = asyncio.get_running_loop().create_future()
        quorum, tail = _Quorum(self.needed, len(self.links), ended.set_result), pack(entries)
        for link in self.links:
            if link in old.links:
                link.fill_gaps(entries, quorum)
            else:
                link.send(tail, 0.0, quorum)
        if (fenced := await asyncio.shield(ended)) is None:
            raise Unavailable("Too few ledgers answered")
        return fenced


class Recruiter:
    def __init__(self, node: str, dialer: Dialer) -> None:
        self._node = node
        self._dialer = dialer
        self._links: dict[str, Link] = {}
        self._avoid_until: dict[str, float] = {}
        self._slow_until: dict[str, float] = {}

    async def crew(
        self, addresses: Mapping[str, str], alive: set[str], drained: Container[str] = ()
    ) -> Crew | None:
        """One link more than is needed, so that the slowest holds nothing up. None if too few.

        The ledger of a drained node is used only while the others are too few.
        """
        needed, now = len(addresses) // 2 + 1, monotonic_s()
        are_most_crowded = 2 * sum(k.is_crowded for k in self._links.values()) > len(self._links)
        for node, link in list(self._links.items()):
            if node not in addresses or not link.passes_review(are_most_crowded):
                self._avoid_until[node] = now + AVOID_S
                del self._links[node]
            elif link.is_crowded or now > link.used_at + QUIET_S:
                link.send(pack([]))
        # Each worker starts at its own node, so that every ledger has as many writers.
        ring = sorted(alive & addresses.keys(), key=lambda node: (node < self._node, node))
        staying = sum(node not in drained for node in self._links)
        free = [
            node
            for node in ring
            if node not in self._links
            and self._avoid_until.get(node, 0) < now
            and (staying < needed or self._slow_until.get(node, 0) < now)
            and (len(self._links) < needed or node not in drained)
        ]
        slow = self._slowest() if len(self._links) > needed else None
        if free and (slow or staying <= needed):
            found = await asyncio.gather(*(self._call_on(node, addresses[node]) for node in free))
            if slow and any(found):
                self._slow_until[slow.node] = now + AVOID_SLOW_S
                del self._links[slow.node]
            self._links |= {link.node: link for link in found if link}
        links = [link for link in self._links.values() if link.node not in drained]
        links = (links if len(links) >= needed else list(self._links.values()))[: needed + 1]
        self._links = {link.node: link for link in links}
        return Crew(tuple(links), needed) if len(links) >= needed else None

    def _slowest(self) -> Link | None:
        usual_s = {link: link.usual_s for link in self._links.values()}
        slowest, middle_s = max(usual_s, key=usual_s.__getitem__), median(usual_s.values())
        is_slow = usual_s[slowest] > max(SLOWER_FACTOR * middle_s, middle_s + SLOWER_S)
        return slowest if middle_s and is_slow else None

    async def _call_on(self, node: str, address: str) -> Link | None:
        with suppress(Unavailable, MatrixError, TimeoutError):
            async with asyncio.timeout(PATIENCE_S / 2):
                connection = await self._dialer.connect(address)
                reply = await connection.call(boot_of.name, pack(()))
            return Link(node, boot_of.decode_result(reply), connection)
        return None
