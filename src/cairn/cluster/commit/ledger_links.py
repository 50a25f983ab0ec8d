"""A worker's connections to ledgers: choosing them, and waiting for enough of their answers."""

import asyncio
from collections import deque
from collections.abc import Callable, Container, Mapping
from contextlib import suppress
from dataclasses import dataclass
from statistics import fmean, median

from msgspec import Raw

from cairn.cluster.commit.ledger_service import append, boot_of
from cairn.net.rpc.connection import Connection, pack
from cairn.net.rpc.peers import Dialer
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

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


class Link:
    """Ends at its first failure, as nobody then knows what the ledger has."""

    def __init__(self, node: str, boot: str, connection: Connection) -> None:
        self.node = node
        self.boot = boot
        self.is_crowded = False
        self.used_at = monotonic_s()
        self._connection = connection
        self._has_failed = False
        self._reviews = self._crowded_reviews = 0
        self._asked_at: deque[int] = deque()
        self._answers_s: deque[float] = deque(maxlen=ANSWERS_REMEMBERED)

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

    def send(self, entries: Raw, heard: Callable[[list[int] | None], None]) -> None:
        """`heard` gets the shards that were refused as fenced, or None for no answer."""

        def note(reply: asyncio.Future[Raw]) -> None:
            self._asked_at.popleft()
            if reply.exception() is not None:
                self._has_failed = True
                heard(None)
                return
            receipt = append.decode_result(reply.result())
            self._answers_s.append(monotonic_s() - sent_at)
            self.is_crowded = receipt.is_crowded
            heard(None if self._has_failed else receipt.fenced)

        if self._has_failed:
            heard(None)
            return
        sent_at = self.used_at = monotonic_s()
        self._asked_at.append(self._reviews)
        self._connection.call(append.name, pack((self.boot, entries, 0.0))).add_done_callback(note)


@dataclass(frozen=True, slots=True)
class Crew:
    """The links behind an ensemble."""

    links: tuple[Link, ...]
    needed: int

    async def write(self, entries: Callable[[Link], Raw]) -> set[int]:
        """Return once enough have synced their entries. Gives the shards that any has fenced."""
        done: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        fenced: set[int] = set()
        answers = [0, 0]

        def heard(refused: list[int] | None) -> None:
            answers[refused is None] += 1
            fenced.update(refused or ())
            is_enough = answers[0] >= self.needed
            if is_enough or len(self.links) - answers[1] < self.needed:
                end(is_enough)

        def end(is_enough: bool) -> None:
            if not done.done():
                done.set_result(is_enough)

        for link in self.links:
            link.send(entries(link), heard)
        timer = asyncio.get_running_loop().call_later(PATIENCE_S, end, False)
        try:
            if not await done:
                raise Unavailable("Too few ledgers answered")
        finally:
            timer.cancel()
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
                link.send(pack([]), lambda _: None)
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
