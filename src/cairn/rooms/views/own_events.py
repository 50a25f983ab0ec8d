"""Which device sent an event, so that it can match the event with its local echo."""

from operator import itemgetter

from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import Entry
from cairn.rooms.room import Room

LIFETIME_MS = 600_000
MAX_TRANSACTION_ID_BYTES = 512
"""Each is stored for ten minutes, and no allowance counts it."""
MAX_DEVICES = 10

Transaction = tuple[str, str]
"""A device ID and its transaction ID."""

SENT = Records(
    72,
    "local echoes",
    tuple[int, int, Transaction],
    Retention(
        Keep.EXPIRES,
        "Ten minutes.",
        (WORKING,),
        Lifetime(LIFETIME_MS, itemgetter(0), is_oldest_first=True),
    ),
)
"""By shard position, which is the order of expiry: the time, the event's number, and who."""

LAST_SENT = Records(
    610,
    "where devices last spoke",
    dict[str, int],
    Retention(Keep.FLOOR, f"One row a local user and room, for their last {MAX_DEVICES} devices."),
)
"""By room and user: a shard position for each device, the oldest first."""


class _Sending:
    def __init__(self, shard: Shard) -> None:
        self.by_room: dict[str, Transaction] = {}


def send_from(
    room: Room, transaction: Transaction, sender: str, type: str, content: JsonObject
) -> Entry:
    """Like `room.send`, for a device that will look for its local echo."""
    if len(transaction[1].encode()) > MAX_TRANSACTION_ID_BYTES:
        raise invalid_param(f"A transaction ID may have at most {MAX_TRANSACTION_ID_BYTES} bytes")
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
        note_transaction(room, entry, transaction)
    return transaction


def note_transaction(room: Room, entry: Entry, transaction: Transaction) -> None:
    SENT.put(room.shard, entry.position, value=(stamp_ms(room.shard), entry.number, transaction))
    key = room.room_id, entry.event.sender
    known = LAST_SENT.get(room.shard, *key) or {}
    known[transaction[0]] = max(entry.position, known.get(transaction[0], 0))
    newest = sorted(known.items(), key=itemgetter(1))[-MAX_DEVICES:]
    LAST_SENT.put(room.shard, *key, value=dict(newest))


def last_sent(room: Room, user_id: str, device_id: str) -> int:
    """A position after which the device has sent nothing in this room."""
    known = LAST_SENT.get(room.shard, room.room_id, user_id) or {}
    return known.get(device_id) or (min(known.values()) if len(known) == MAX_DEVICES else 0)


def transaction_of(room: Room, entry: Entry) -> Transaction | None:
    row = SENT.get(room.shard, entry.position)
    return row[2] if row and row[1] == entry.number else None


def sent_from(room: Room, entry: Entry) -> Transaction | None:
    """Like `transaction_of`, but a device's last event keeps its device, with an empty ID."""
    found, sender = transaction_of(room, entry), entry.event.sender
    if found or server_of(sender) != room.shard.server_name:
        return found
    known = LAST_SENT.get(room.shard, room.room_id, sender) or {}
    return next(((device, "") for device, at in known.items() if at == entry.position), None)


def transaction_id_of(room: Room, entry: Entry, device_id: str) -> str | None:
    found = transaction_of(room, entry)
    return found[1] if found and found[0] == device_id else None


def is_device_forgotten(room: Room, entry: Entry) -> bool:
    """For an event of a local member's."""
    return entry.event.origin_server_ts <= aged_ms(room.shard) - LIFETIME_MS
