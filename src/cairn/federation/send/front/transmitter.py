"""Getting transactions accepted by one server."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import count

from cairn.federation.client import endpoint
from cairn.federation.discovery import Discovery, Route
from cairn.federation.errors import Unreachable
from cairn.federation.request_signing import authorisation
from cairn.federation.send.front.blame import Conduct, OwnFaults
from cairn.federation.send.front.connection import ClosedUnanswered, Connection
from cairn.federation.transactions import Transaction, TransactionMaker
from cairn.federation.web import WebClient
from cairn.protocol.errors import MatrixError
from cairn.protocol.signing import SigningKey
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

RETRY = Backoff(0.25, 5.0, jitter=0.3)
PASSING = (0, 408, 429, 502, 503, 504)
"""No answer, and those that say that the server is busy or away, whatever it was sent."""
MALFORMED = (400, 413)
"""Any other status may be a passing fault, so it is blamed on the content only in a catch-up,
when the server has had all of our patience."""
REFUSALS_TO_BLAME = 2
PROBE_BYTES = 4096
"""A server that refuses a transaction of this size takes no ordinary event, so it is at fault."""
VERSION_PATIENCE_S = 2.0
"""The server's next transaction waits meanwhile."""


async def rest_after(error: Exception, what: str, failures: int) -> None:
    """Log a failure of sending, which is never given up, and wait for the next try."""
    if isinstance(error, Unavailable | MatrixError):
        logger.warning("%s is delayed: %s", what, error)
    else:
        logger.error("%s failed, and will be tried again", what, exc_info=error)
    await RETRY.wait(failures)


@dataclass(frozen=True, slots=True)
class Equipment:
    """What the transmitters of a front share."""

    key: Callable[[], SigningKey]
    transactions: TransactionMaker
    web: WebClient
    discovery: Discovery
    faults: OwnFaults
    is_in_touch: Callable[[], bool] = lambda: True
    """If not, another front may have taken over, and sent newer things already."""


class Transmitter:
    def __init__(self, server: str, equipment: Equipment) -> None:
        self.server = server
        self.conduct = Conduct(server, equipment.faults)
        self.refused: set[bytes] = set()
        """The parts of the last delivery that the server will not take. The caller keeps them."""
        self.is_catching_up = False
        self.names_events = False
        """The server's answers list the events that it was sent, as Synapse's do."""
        self._equipment = equipment
        self._make = equipment.transactions.make
        self._connection: Connection | None = None
        self._is_abandoned = False
        self._sealed_ms = 0

    @property
    def is_connected(self) -> bool:
        return self._connection is not None and self._connection.is_open

    @property
    def may_send(self) -> bool:
        return self._equipment.is_in_touch()

    async def deliver(
        self, edus: Sequence[bytes], pdus: Sequence[bytes], patience_s: float, sealed_ms: int = 0
    ) -> bool:
        """Send what fits in one transaction. False if the server fails for longer than that."""
        self._is_abandoned, self._sealed_ms, self.refused = False, sealed_ms, set()
        self.conduct.begin(is_present=patience_s > 0, is_connected=self.is_connected)
        try:
            return await self._deliver(edus, pdus, patience_s)
        finally:
            self.conduct.end()

    async def ask_version(self) -> bytes:
        """Over the open connection, to save a handshake. Empty unless it answers well and soon."""
        if (connection := self._connection) is None:
            return b""
        try:
            async with asyncio.timeout(VERSION_PATIENCE_S):
                status, body = await connection.get(endpoint("v1/version"))
        except (Unreachable, TimeoutError):
            connection.close()
            return b""
        return body if status == 200 else b""

    def abandon(self) -> None:
        """Make the delivery under way fail soon, and close the connection."""
        self._is_abandoned = True
        if self._connection is not None:
            self._connection.close()

    async def _deliver(
        self, edus: Sequence[bytes], pdus: Sequence[bytes], patience_s: float, refusals: int = 0
    ) -> bool:
        """A refusal may come from a proxy that is having a bad minute. It is blamed on the content
        only while mere padding is accepted, and then the parts at fault are sought."""
        transaction = self._make(pdus, edus, sealed_ms=self._sealed_ms)
        for failures in count(1):
            if status := await self._attempt(transaction):
                self.conduct.note_answer()
            elif not self._is_abandoned:
                self.conduct.note_unreached()
            if status == 200:
                self.names_events |= bool(self._connection and self._connection.names_events)
                return True
            is_suspect = status in MALFORMED or (self.is_catching_up and status not in PASSING)
            if is_suspect and await self._attempt(self._make((), (), PROBE_BYTES)) == 200:
                if (refusals := refusals + 1) >= REFUSALS_TO_BLAME:
                    if len(edus) + len(pdus) > 1:
                        return await self._deliver_halves(edus, pdus, patience_s)
                    kind = "an event" if pdus else "an EDU"
                    logger.warning("%s always answers %d to %s", self.server, status, kind)
                    self.refused.update(edus, pdus)
                    return True
            elif self._is_abandoned or self.conduct.waited_s() >= patience_s:
                break
            await RETRY.wait(failures)
        return False

    async def _deliver_halves(
        self, edus: Sequence[bytes], pdus: Sequence[bytes], patience_s: float
    ) -> bool:
        """EDUs go first, since room keys are among them."""
        half = (len(edus) + len(pdus)) // 2
        pdu_count = max(0, half - len(edus))
        if not await self._deliver(edus[:half], pdus[:pdu_count], patience_s, refusals=1):
            return False
        return await self._deliver(edus[half:], pdus[pdu_count:], patience_s, refusals=1)

    async def _attempt(self, transaction: Transaction) -> int:
        """The answer's status, or 0 for none."""
        if self._is_abandoned or not self._equipment.is_in_touch():
            return 0
        try:
            return await self._equipment.discovery.connect(
                self.server, partial(self._put, transaction)
            )
        except Unreachable as error:
            logger.debug("A transaction failed: %s", error.message)
            return 0

    async def _put(self, transaction: Transaction, route: Route) -> int:
        connection = self._connection
        if connection is not None and connection.is_open and connection.route == route:
            with suppress(ClosedUnanswered):
                return await self._write(connection, transaction)
        if connection is not None:
            connection.close()
        connection = self._connection = Connection(route)
        await connection.open(self._equipment.web)
        return await self._write(connection, transaction)

    def _write(self, connection: Connection, transaction: Transaction) -> Awaitable[int]:
        if not self._equipment.is_in_touch():  # It may have been paused while it connected.
            raise Unreachable(self.server, "This front has lost touch with its cluster")
        uri, body = transaction.uri, transaction.body
        header = authorisation(self._equipment.key(), "PUT", uri, self.server, body)
        return connection.put(uri, header, body)
