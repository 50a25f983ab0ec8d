"""Each device's inbox of to-device messages, kept until a sync shows that they arrived."""

from itertools import islice

from cairn.accounts.sessions import DEVICES, list_devices
from cairn.accounts.stream import announce
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention, Table, key_of, parts_of
from cairn.protocol.errors import too_large

ALL_DEVICES = "*"
MAX_MESSAGE_BYTES = 64 << 10
MAX_DELIVERY_BYTES = 2 << 20
MAX_INBOX_BYTES = 32 << 20
MAX_PAGE_BYTES = 1 << 20
MESSAGE_LIFETIME_MS = 90 * 86_400_000
TRANSACTION_LIFETIME_MS = 86_400_000

MESSAGES = Records(
    95,
    "to-device messages",
    tuple[int, bytes],
    Retention(Keep.QUEUE, "Until the device has them, for up to 90 days and 32 MiB a device."),
)
"""By user, device and position: when it was sent, and the event as clients get it."""
INBOX_SIZES = Records(96, "to-device inbox sizes", int, Retention(Keep.QUEUE, "While not empty."))
DELIVERED = Table(97, "to-device transactions", Retention(Keep.EXPIRES, "One day."))
"""Kept beside the recipient, so that a repeat is harmless wherever the first attempt stopped."""


@operation
def deliver_messages(
    shard: Shard, user_id: str, transaction: bytes, messages: dict[str, bytes]
) -> None:
    """Put events in the inboxes of a user's devices, once for each `transaction` digest."""
    if is_repeat(shard, transaction):
        shard.await_effects()
        return
    if ALL_DEVICES in messages:
        messages = dict.fromkeys(list_devices(shard, user_id), messages[ALL_DEVICES]) | messages
    known = [device_id for device_id in messages if DEVICES.get(shard, user_id, device_id)]
    if sum(len(messages[device_id]) for device_id in known) > MAX_DELIVERY_BYTES:
        raise too_large("The message is too large to copy to all of that user's devices")
    for device_id in known:
        _append(shard, user_id, device_id, messages[device_id])
    if known:
        remember(shard, transaction)


def is_repeat(shard: Shard, transaction: bytes) -> bool:
    return DELIVERED.get(shard, transaction) is not None


def remember(shard: Shard, transaction: bytes) -> None:
    DELIVERED.put(shard, transaction, now_ms().to_bytes(8))


def read_messages(
    shard: Shard, user_id: str, device_id: str, since: int, limit: int
) -> tuple[list[bytes], int | None]:
    """Forget messages up to `since` and return the next, with a position if more follow it."""
    if INBOX_SIZES.get(shard, user_id, device_id) is None:
        return [], None
    _drop_oldest(shard, user_id, device_id, through=since)
    rows = islice(MESSAGES.under(shard, user_id, device_id, start=(since + 1,)), limit + 1)
    events: list[bytes] = []
    size = position = 0
    for key, (_, event) in rows:
        if len(events) == limit or size > MAX_PAGE_BYTES:
            return events, position
        events.append(event)
        size, position = size + len(event), int.from_bytes(key)
    return events, None


def empty_inbox(shard: Shard, user_id: str, device_id: str) -> None:
    _drop_oldest(shard, user_id, device_id, through=shard.position)


def _append(shard: Shard, user_id: str, device_id: str, event: bytes) -> None:
    position = announce(shard, user_id, device_id)
    MESSAGES.put(shard, user_id, device_id, position, value=(now_ms(), event))
    size = _resize(shard, user_id, device_id, len(event))
    while size > MAX_INBOX_BYTES:
        key, (_, oldest) = next(MESSAGES.under(shard, user_id, device_id))
        MESSAGES.delete(shard, user_id, device_id, int.from_bytes(key))
        size = _resize(shard, user_id, device_id, -len(oldest))


def _drop_oldest(
    shard: Shard, user_id: str, device_id: str, through: int = 0, sent_before_ms: int = 0
) -> None:
    stem = key_of(user_id, device_id)
    for key, _ in MESSAGES.table.under(shard, stem):
        # Read again, since another operation may have dropped it during a pause.
        if (row := MESSAGES.table.get(shard, key)) is None:
            continue
        sent_ms, event = MESSAGES.decode(row)
        if int.from_bytes(key[len(stem) :]) > through and sent_ms >= sent_before_ms:
            return
        MESSAGES.table.delete(shard, key)
        _resize(shard, user_id, device_id, -len(event))
        shard.pause()


def _resize(shard: Shard, user_id: str, device_id: str, change: int) -> int:
    size = (INBOX_SIZES.get(shard, user_id, device_id) or 0) + change
    if size > 0:
        INBOX_SIZES.put(shard, user_id, device_id, value=size)
    else:
        INBOX_SIZES.delete(shard, user_id, device_id)
    return size


@job(3600.0)
def expire_messages(shard: Shard) -> None:
    now = now_ms()
    for key, _ in INBOX_SIZES.under(shard):
        user_id, device_id = parts_of(key, str, str)
        _drop_oldest(shard, user_id, device_id, sent_before_ms=now - MESSAGE_LIFETIME_MS)
        shard.pause()
    for key, sent_ms in DELIVERED.under(shard):
        if int.from_bytes(sent_ms) < now - TRANSACTION_LIFETIME_MS:
            DELIVERED.delete(shard, key)
        shard.pause()
