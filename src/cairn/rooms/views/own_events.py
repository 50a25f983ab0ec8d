"""Which device sent an event, so that it can match the event with its local echo."""

from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import JsonObject
from cairn.rooms.model import Entry
from cairn.rooms.room import Room

LIFETIME_MS = 600_000

Transaction = tuple[str, str]
"""A device ID and its transaction ID."""

SENT = Records(
    72,
    "local echoes",
    tuple[int, int, Transaction],
    Retention(Keep.EXPIRES, "Ten minutes.", (WORKING,)),
)
"""By shard position, which is the order of expiry: the time, the event's number, and who."""


class _Sending:
    def __init__(self, shard: Shard) -> None:
        self.by_room: dict[str, Transaction] = {}


def send_from(
    room: Room, transaction: Transaction, sender: str, type: str, content: JsonObject
) -> Entry:
    """Like `room.send`, for a device that will look for its local echo."""
    sending = room.shard.local(_Sending).by_room
    sending[room.room_id] = transaction
    try:
        return room.send(sender, type, content)
    finally:
        sending.pop(room.room_id, None)


def claim_transaction(room: Room, entry: Entry) -> Transaction | None:
    """Store the transaction, if any, behind the event that is being added."""
    transaction = room.shard.local(_Sending).by_room.get(room.room_id)
    if transaction is not None:
        SENT.put(
            room.shard, entry.position, value=(stamp_ms(room.shard), entry.number, transaction)
        )
    return transaction


def transaction_of(room: Room, entry: Entry) -> Transaction | None:
    row = SENT.get(room.shard, entry.position)
    return row[2] if row and row[1] == entry.number else None


def transaction_id_of(room: Room, entry: Entry, device_id: str) -> str | None:
    found = transaction_of(room, entry)
    return found[1] if found and found[0] == device_id else None


def is_device_forgotten(room: Room, entry: Entry) -> bool:
    """For an event of a local member's."""
    return entry.event.origin_server_ts <= aged_ms(room.shard) - LIFETIME_MS


@job(60.0)
def expire_echoes(shard: Shard) -> None:
    for key, (sent_ms, _, _) in SENT.under(shard):
        if sent_ms > aged_ms(shard) - LIFETIME_MS:
            return
        SENT.table.delete(shard, key)
        shard.pause()
