"""What a sender queues for servers, and what its queues share."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from itertools import count

from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.front import Front
from cairn.federation.send.front.pacing import Pacer
from cairn.federation.send.front.sightings import Sightings
from cairn.federation.settings import FederationSettings
from cairn.federation.signer import Signer
from cairn.federation.transactions import Signal
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.outbox.outbound_rows import Pdu, RoomEdu, SentRow
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks


class Parcel(Struct, gc=False):
    """A row of a shard's outbound log, signed once for all the servers that are to get it."""

    shard: int
    number: int
    """0 if the log does not hold it: typing, presence, or part of a debt."""
    arrival: int
    """Its place among all that this sender has handed out."""
    arrived_at: float
    row: SentRow
    json: bytes
    signal: Signal | None = None
    delivered: asyncio.Event | None = None

    @property
    def room_id(self) -> str:
        return self.row.event.room_id if isinstance(self.row, Pdu) else ""


def tracked(parcels: list[Parcel]) -> tuple[list[Parcel], asyncio.Event]:
    """Copies for one server, and an event that is set when the last is delivered."""
    copies = [replace(parcel, delivered=None) for parcel in parcels]
    delivered = copies[-1].delivered = asyncio.Event()
    return copies, delivered


def mark_delivered(parcels: list[Parcel]) -> None:
    for parcel in parcels:
        if parcel.delivered:
            parcel.delivered.set()


def in_order(parcels: Iterable[Parcel]) -> list[Parcel]:
    """Of one room. Where an event comes twice, its last parcel stays."""
    once = {(p.row.number, p.row.event.event_id): p for p in parcels if isinstance(p.row, Pdu)}
    return [once[key] for key in sorted(once, key=lambda key: key[0])]


class Context:
    def __init__(self, front: Front, wait_for_keys: Callable[[], Awaitable[None]]) -> None:
        settings = front.settings.of(FederationSettings)
        self.front, self.call = front, front.cluster.call
        self.wait_for_keys = wait_for_keys
        """Until every EDU that is committed by now has been queued."""
        self.sightings = front.service(Sightings)
        self.patience_s = settings.patience
        self.pacer = Pacer(settings.longest_hold)
        self.tasks = Tasks()
        self.arrivals = count()
        self.has_news = asyncio.Event()
        """The shards may have something to be told."""
        self._signer = front.service(Signer)

    def parcel(self, shard: int, number: int, now: float, row: SentRow) -> Parcel:
        if isinstance(row, Pdu):
            json = self._signer.pdu(row.event, ROOM_VERSIONS[row.version])
        else:
            json = row.json
        signal = Signal.of(json) if isinstance(row, RoomEdu) else None
        return Parcel(shard, number, next(self.arrivals), now, row, json, signal)

    def parcels(self, rows: Sequence[SentRow]) -> list[Parcel]:
        """Of rows that a shard keeps for one server."""
        return [self.parcel(0, 0, monotonic_s(), row) for row in rows]
