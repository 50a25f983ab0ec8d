"""Which device sent an event, so that it can match the event with its local echo."""

from bisect import bisect_left
from operator import itemgetter

from msgspec import msgpack

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.ages import aged_ms, ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import FLOOR, WORKING
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import job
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
FROM_LEVEL, LASTING_ID_BYTES = 8, 128
"""From that level, an ID of up to this length lasts as long as a repeated send is recognised."""
HOUR_MS, LASTING_HOURS = 3_600_000, 24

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

LASTING = SealedTable(
    2181,
    "local echoes of the last day",
    Retention(Keep.EXPIRES, "At least a day, and at most two hours more.", (FLOOR,)),
    is_expiring=True,
)
"""Like `SENT`, with the time in hours."""
_decode_lasting = msgpack.Decoder(tuple[int, int, Transaction]).decode

LAST_SENT = Records(
    610,
    "where devices last spoke",
    dict[str, int],
    Retention(Keep.FLOOR, f"One row a local user and room, for their last {MAX_DEVICES} devices."),
)
"""By room and user: a shard position for each device, the oldest first."""
ANY_DEVICE = ""
"""Stands there for all that the user sent before devices were recorded."""


class _Sending:
    def __init__(self, shard: Shard) -> None:
        self.by_room: dict[str, Transaction] = {}


def send_from(
    room: Room,
    transaction: Transaction,
    sender: str,
    type: str,
    content: JsonObject,
    ts: int | None = None,
) -> Entry:
    """Like `room.send`, for a device that will look for its local echo."""
    if len(transaction[1].encode()) > MAX_TRANSACTION_ID_BYTES:
        raise invalid_param(f"A transaction ID may have at most {MAX_TRANSACTION_ID_BYTES} bytes")
    sending = room.shard.local(_Sending).by_room
    sending[room.room_id] = transaction
    try:
        return room.send(sender, type, content, None, ts)
    finally:
        sending.pop(room.room_id, None)


def claim_transaction(room: Room, entry: Entry) -> Transaction | None:
    """Store the transaction, if any, behind the event that is being added."""
    transaction = room.shard.local(_Sending).by_room.get(room.room_id)
    if transaction is not None:
        note_transaction(room, entry, transaction)
    return transaction


def note_transaction(room: Room, entry: Entry, transaction: Transaction) -> None:
    shard, now_ms = room.shard, stamp_ms(room.shard)
    if len(transaction[1].encode()) <= LASTING_ID_BYTES and level_of(shard) >= FROM_LEVEL:
        row = msgpack.encode((now_ms // HOUR_MS, entry.number, transaction))
        LASTING.put(shard, entry.position.to_bytes(8), row)
    else:
        SENT.put(shard, entry.position, value=(now_ms, entry.number, transaction))
    key = room.room_id, entry.event.sender
    known = LAST_SENT.get(room.shard, *key) or {}
    known[transaction[0]] = max(entry.position, known.get(transaction[0], 0))
    newest = sorted(known.items(), key=itemgetter(1))[-MAX_DEVICES:]
    LAST_SENT.put(room.shard, *key, value=dict(newest))


def last_sent(room: Room, user_id: str, device_id: str) -> int:
    """A position after which the device has sent nothing in this room."""
    known = LAST_SENT.get(room.shard, room.room_id, user_id) or {}
    forgotten = min(known.values()) if len(known) == MAX_DEVICES else known.get(ANY_DEVICE, 0)
    return known.get(device_id) or forgotten


def transaction_of(room: Room, entry: Entry) -> Transaction | None:
    if server_of(entry.event.sender) != room.shard.server_name:
        return None
    lasting = LASTING.get(room.shard, entry.position.to_bytes(8))
    row = _decode_lasting(lasting) if lasting else SENT.get(room.shard, entry.position)
    return row[2] if row and row[1] == entry.number else None


def sent_from(room: Room, entry: Entry) -> Transaction | None:
    """Like `transaction_of`, but a device's last event keeps its device, with an empty ID."""
    found, sender = transaction_of(room, entry), entry.event.sender
    if found or server_of(sender) != room.shard.server_name:
        return found
    known = LAST_SENT.get(room.shard, room.room_id, sender) or {}
    known.pop(ANY_DEVICE, None)
    return next(((device, "") for device, at in known.items() if at == entry.position), None)


def transaction_id_of(room: Room, entry: Entry, device_id: str) -> str | None:
    found = transaction_of(room, entry)
    return found[1] if found and found[0] == device_id else None


def is_device_forgotten(room: Room, entry: Entry) -> bool:
    """Whether that may be so, for an event of a local member's."""
    is_old = entry.event.origin_server_ts <= aged_ms(room.shard) - LIFETIME_MS
    return is_old and transaction_of(room, entry) is None


@job(HOUR_MS / 1000)
def forget_echoes(shard: Shard) -> None:
    def is_young(position: int) -> bool:
        rows = LASTING.scan(shard, position.to_bytes(8), None, 1)
        return not rows or _decode_lasting(rows[0][1])[0] >= oldest_hour

    oldest_hour = ago_ms(shard, LASTING_HOURS * HOUR_MS) // HOUR_MS
    if not is_young(0):
        end = bisect_left(range(shard.position + 1), True, key=is_young)
        LASTING.drop(shard, bytes(8), end.to_bytes(8))
