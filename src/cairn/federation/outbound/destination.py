"""Sending to one remote server: one transaction at a time, in order."""

import asyncio
import logging
import math
import random
import time
from collections import deque
from collections.abc import Coroutine
from dataclasses import dataclass
from itertools import islice
from typing import Any

from cairn.cluster.front import Front
from cairn.cluster.shard.shard import now_ms
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.outbound.absences import Owed, caught_up, owed_to, postpone, write_off
from cairn.federation.outbound.catch_up import tips_for
from cairn.federation.outbound.sightings import Sightings
from cairn.federation.outside import remote
from cairn.federation.settings import FederationSettings
from cairn.federation.signer import Signer
from cairn.federation.transactions import (
    MAX_EDUS,
    MAX_PDUS,
    Transaction,
    TransactionMaker,
    how_many_fit,
    merge_edus,
)
from cairn.protocol.errors import MatrixError
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.remote.outbound_log import DurableEdu, Pdu
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.runtime.token_bucket import Credit

logger = logging.getLogger(__name__)

SEND_TIMEOUT_S = 65.0
FIRST_RETRY_S, LAST_RETRY_S = 0.25, 5.0
MAX_QUEUED = 10_000
MAX_MENTIONS = 500
MERGE_ABOVE = 20
TRANSACTIONS_PER_S, BURST = 20, 100
"""Past this rate a front lingers, so that each transaction carries more."""
LONGEST_LINGER_S = 1.9
WRITE_OFF_INTERVAL_S = 1.0


@dataclass(slots=True)
class Parcel:
    """A row of a shard's outbound log, signed once for all the servers that are to get it."""

    shard: int
    number: int
    arrival: int
    """Its place among all that this front has read."""
    row: Pdu | DurableEdu
    json: bytes
    read_at: float


class Dispatch:
    """What the destinations of a front share."""

    def __init__(self, front: Front) -> None:
        self.front = front
        self.client = remote(front)
        self.signer = front.service(Signer)
        self.sightings = front.service(Sightings)
        self.transactions = TransactionMaker(front.server_name)
        self.patience_s = front.settings.of(FederationSettings).patience
        self.tasks = Tasks()
        self.lingering = 0
        self._credit = Credit(TRANSACTIONS_PER_S, BURST)

    def linger_s(self) -> float:
        if self._credit.spend() and not self.lingering:
            return 0.0
        # The spread keeps an event in a large room from starting all its requests at one instant.
        usual_s = min((self.lingering + 1) / TRANSACTIONS_PER_S / 0.875, LONGEST_LINGER_S)
        return usual_s * random.uniform(0.75, 1.0)

    def sign(self, pdu: Pdu) -> bytes:
        return self.signer.pdu(pdu.event, ROOM_VERSIONS[pdu.version])


class Destination:
    """A parcel stays queued until the server has it or its shard holds a note of the debt."""

    def __init__(self, dispatch: Dispatch, server: str) -> None:
        self.server = server
        self.pdus: deque[Parcel] = deque()
        self.edus: deque[Parcel] = deque()
        self.is_running = False
        self._dispatch = dispatch
        self._cluster = dispatch.front.cluster
        self._mentions: deque[bytes] = deque(maxlen=MAX_MENTIONS)
        self._retry_at_ms: int | None = None
        """Set while the server is absent."""
        self._marked_rooms: set[str] = set()
        self._is_holding_back = False
        self._is_checked = False
        self._alarm: asyncio.Future[None] | None = None

    def add(self, parcel: Parcel) -> None:
        row = parcel.row
        if not isinstance(row, Pdu):
            self.edus.append(parcel)
        elif row.event.room_id in self._marked_rooms and row.also != self.server:
            return
        else:
            self.pdus.append(parcel)
        if not self.is_running or self._retry_at_ms or len(self.pdus) == MAX_PDUS:
            self._rouse()

    def mention(self, edu: bytes) -> None:
        if not self._retry_at_ms:
            self._mentions.append(edu)
            if not self.is_running:
                self._rouse()

    def note_absence(self, retry_at_ms: int) -> None:
        self._retry_at_ms = retry_at_ms
        self._rouse()

    def stop_holding_back(self) -> None:
        """Write the queue off, because it keeps a shard from trimming its log."""
        self._is_holding_back = True

    def _rouse(self) -> None:
        if not self.is_running:
            self.is_running = True
            self._dispatch.tasks.spawn(self._run())
        elif self._alarm and not self._alarm.done():
            self._alarm.set_result(None)

    async def _rest(self, seconds: float) -> None:
        loop = asyncio.get_running_loop()
        self._alarm = loop.create_future()
        timer = loop.call_later(seconds, self._rouse)
        try:
            await self._alarm
        finally:
            timer.cancel()
            self._alarm = None

    async def _run(self) -> None:
        rest_s = FIRST_RETRY_S
        try:
            while self._has_work():
                try:
                    await self._next_step()
                except (Unavailable, MatrixError) as error:
                    logger.warning("Sending to %s is delayed: %s", self.server, error)
                    await asyncio.sleep(rest_s)
                    rest_s = min(rest_s * 2, LAST_RETRY_S)
        finally:
            self.is_running = self._is_holding_back = False

    def _has_work(self) -> bool:
        is_present = self._is_checked and self._retry_at_ms is None
        return bool(self.pdus or self.edus or self._mentions) or not is_present

    def _next_step(self) -> Coroutine[Any, Any, None]:
        if not self._is_checked:
            return self._check_absence()
        if self._is_holding_back or len(self.pdus) + len(self.edus) > MAX_QUEUED:
            return self._write_off()
        if self._retry_at_ms is None:
            return self._send_queued()
        if self._retry_at_ms <= now_ms():
            return self._catch_up()
        return self._wait_out_absence(self._retry_at_ms)

    async def _check_absence(self) -> None:
        # A shard's push arrives before its reply, so this shows what was just written.
        await self._dispatch.sightings.follow(self.server)
        self._retry_at_ms = self._dispatch.sightings.retry_at_ms.get(self.server)
        if self._retry_at_ms is None:
            self._marked_rooms.clear()  # Another front has caught the server up.
        self._is_checked = True

    async def _send_queued(self) -> None:
        if len(self.pdus) < MAX_PDUS and len(self.edus) < MAX_EDUS:
            await self._linger()
        edus = [parcel.json for parcel in islice(self.edus, MAX_EDUS)]
        del edus[how_many_fit(edus, MAX_EDUS) :]
        durable_count = len(edus)
        # A room key must not be overtaken by the message that it decrypts.
        barrier = self.edus[durable_count].arrival if durable_count < len(self.edus) else math.inf
        pdus = [parcel.json for parcel in islice(self.pdus, MAX_PDUS) if parcel.arrival < barrier]
        del pdus[how_many_fit(pdus, MAX_PDUS) :]
        edus += self._take_mentions(MAX_EDUS - durable_count)
        transaction = self._dispatch.transactions.make(pdus, edus)
        if await self._insist(transaction):
            _drop(self.pdus, len(pdus))
            _drop(self.edus, durable_count)
        else:
            await self._write_off()
            await self._postpone()

    async def _linger(self) -> None:
        if not (seconds := self._dispatch.linger_s()):
            return await asyncio.sleep(0)
        self._dispatch.lingering += 1
        try:
            await self._rest(seconds)
        finally:
            self._dispatch.lingering -= 1

    def _take_mentions(self, most: int) -> list[bytes]:
        mentions = list(self._mentions)
        if len(mentions) > MERGE_ABOVE:
            mentions = merge_edus(mentions)
        self._mentions.clear()
        self._mentions.extend(mentions[most:])
        return mentions[:most]

    async def _insist(self, transaction: Transaction) -> bool:
        deadline, rest_s = time.monotonic() + self._dispatch.patience_s, FIRST_RETRY_S
        while not await self._attempt(transaction):
            is_crowded = self._is_holding_back or len(self.pdus) + len(self.edus) > MAX_QUEUED
            if is_crowded or time.monotonic() > deadline:
                return False
            await asyncio.sleep(rest_s * random.uniform(0.8, 1.2))
            rest_s = min(rest_s * 2, LAST_RETRY_S)
        return True

    async def _attempt(self, transaction: Transaction, *, is_last_chance: bool = False) -> bool:
        try:
            await self._dispatch.client.call_raw(
                self.server, "PUT", transaction.uri, transaction.body, timeout_s=SEND_TIMEOUT_S
            )
        except RemoteError as error:
            logger.debug("A transaction failed: %s", error.message)
            # What the server finds malformed must not stand in front of the rest for ever.
            is_hopeless = isinstance(error, Refused) and error.remote_status in (400, 413)
            return is_last_chance and is_hopeless
        return True

    async def _write_off(self) -> None:
        self._mentions.clear()
        while self.pdus or self.edus:
            pdus = [p.row for p in islice(self.pdus, MAX_QUEUED) if isinstance(p.row, Pdu)]
            edu_count = how_many_fit((parcel.json for parcel in self.edus), MAX_QUEUED)
            edus = [p.row for p in islice(self.edus, edu_count) if isinstance(p.row, DurableEdu)]
            rooms: dict[str, Pdu | None] = dict.fromkeys(pdu.event.room_id for pdu in pdus)
            rooms |= {pdu.event.room_id: pdu for pdu in pdus if pdu.also == self.server}
            await self._cluster.call(write_off, self.server, rooms, edus)
            self._is_checked = False
            self._marked_rooms.update(rooms)
            _drop(self.pdus, len(pdus))
            _drop(self.edus, len(edus))
        self._is_holding_back = False

    async def _postpone(self) -> None:
        await self._cluster.call(postpone, self.server)
        self._is_checked = False

    async def _wait_out_absence(self, retry_at_ms: int) -> None:
        self._mentions.clear()
        if self.pdus or self.edus:
            await self._write_off()
            await asyncio.sleep(WRITE_OFF_INTERVAL_S)
        else:
            await self._rest((retry_at_ms - now_ms()) / 1000)

    async def _catch_up(self) -> None:
        # From here on a new event is queued, since the tips that are about to be read may lack it.
        self._marked_rooms.clear()
        owed = await self._cluster.call(owed_to, self.server)
        if not (owed.rooms or owed.edus):
            self._retry_at_ms = None
        elif await self._deliver(owed):
            numbers = [number for number, _ in owed.edus]
            await self._cluster.call(caught_up, self.server, list(owed.rooms), numbers)
        else:
            await self._postpone()

    async def _deliver(self, owed: Owed) -> bool:
        edus = [edu.json for _, edu in owed.edus]
        owed_pdus = [farewell for farewell in owed.rooms.values() if farewell]
        for tips in await asyncio.gather(
            *[self._cluster.call(tips_for, room_id, self.server) for room_id in owed.rooms]
        ):
            owed_pdus += tips
        pdus = [self._dispatch.sign(pdu) for pdu in owed_pdus]
        while pdus or edus:
            edu_count = how_many_fit(edus, MAX_EDUS)
            pdu_count = how_many_fit(pdus, MAX_PDUS) if edu_count == len(edus) else 0
            transaction = self._dispatch.transactions.make(pdus[:pdu_count], edus[:edu_count])
            if not await self._attempt(transaction, is_last_chance=True):
                return False
            del pdus[:pdu_count], edus[:edu_count]
        return True


def _drop(queue: deque[Parcel], count: int) -> None:
    for _ in range(count):
        queue.popleft()
