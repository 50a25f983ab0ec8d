"""Each device's inbox of to-device messages, kept until a sync shows that they arrived.

Every message is paid for by its sender: a local user, or another server. When the budget's share
runs short, heavy senders are refused first. A member's message is never dropped to make room.
A server can be refused only with all that it sends, so as a last resort the heaviest servers lose
their own messages: those that have waited a day, or are for a device that hoards too much.
"""

from collections import Counter
from functools import partial
from heapq import nlargest

import msgspec

from cairn.accounts.sessions import DEVICES, list_devices
from cairn.accounts.stream import announce
from cairn.cluster.budget import reservations
from cairn.cluster.budget.classes import DAY_MS, STRANGERS, TO_DEVICE, BudgetClass
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, Table, parts_of
from cairn.protocol.errors import too_large
from cairn.protocol.identifiers import is_user_id

ALL_DEVICES = "*"
MAX_STEP_BYTES = 2 << 20
MAX_PAGE_BYTES = 1 << 20
MAX_DRAINED_BYTES = 8 << 20
ORDINARY_BYTES = 8 << 10
"""Room keys are well within it. A share that is too small for them is a mistake to be waited out,
whereas waiting for a larger message would let one sender stop their whole server."""
MESSAGE_LIFETIME_MS = 90 * DAY_MS
TRANSACTION_LIFETIME_MS = DAY_MS
PROTECTED_MS = DAY_MS
"""A server is refused, rather than have its own or another's messages dropped before this age."""
LEAST_HOARD_SHARE = 1 / 8
"""Of one owner's share. A smaller inbox is never thinned to make room."""
MOST_LOSERS = 16
"""The servers among whose messages old ones are looked for."""
ROW_BYTES = 48
"""About what a row takes besides its names and its event."""


class Message(msgspec.Struct, array_like=True, gc=False):
    sent_ms: int
    event: bytes
    """As clients get it."""
    payer: Payer | None = None
    """None if it was stored before format 4."""


_CLASSES = (TO_DEVICE, STRANGERS)
_UNTIL_DELIVERED = Retention(Keep.QUEUE, "Until delivered, or 90 days if space is short.", _CLASSES)
MESSAGES = Records(95, "to-device messages", Message, _UNTIL_DELIVERED)
"""By user, device and position."""
BY_PAYER = Records(135, "to-device messages by sender", tuple[str, str], _UNTIL_DELIVERED)
"""By class, owner and position: the user and the device."""
INBOX_SIZES = Records(96, "to-device inbox sizes", int, _UNTIL_DELIVERED)
DELIVERED = Table(97, "to-device transactions", Retention(Keep.EXPIRES, "One day.", _CLASSES))
"""Kept beside the recipient, so that a repeat is harmless wherever the first attempt stopped.

A row has the time in 8 bytes, and from format 4 on its `Payer`."""

_decode_payer = msgspec.msgpack.Decoder(Payer).decode


@operation("accounts.deliver_messages")
def deliver_messages(
    shard: Shard, user_id: str, transaction: bytes, messages: dict[str, bytes], payer: Payer
) -> None:
    """Put events in the inboxes of a user's devices, once for each `transaction` digest."""
    if is_repeat(shard, transaction):
        shard.await_effects()
        return
    if ALL_DEVICES in messages:
        messages = dict.fromkeys(list_devices(shard, user_id), messages[ALL_DEVICES]) | messages
    known = {name: event for name, event in messages.items() if DEVICES.get(shard, user_id, name)}
    most = min(MAX_STEP_BYTES, reservations.most_for_one(shard, payer.budget_class))
    if _cost_of_all(user_id, known, payer) > most:
        for name, event in known.items():
            _deliver(shard, user_id, transaction + name.encode(), {name: event}, payer)
            shard.pause()
    elif known:
        _deliver(shard, user_id, transaction, known, payer)


def is_repeat(shard: Shard, transaction: bytes) -> bool:
    return DELIVERED.get(shard, transaction) is not None


def remember(shard: Shard, transaction: bytes, payer: Payer) -> None:
    row = stamp_ms(shard).to_bytes(8) + msgspec.msgpack.encode(payer)
    DELIVERED.put(shard, transaction, row)
    payer.charge(shard, len(transaction) + len(row))


def read_messages(
    shard: Shard, user_id: str, device_id: str, since: int, limit: int | None
) -> tuple[list[bytes], int | None]:
    """Forget messages up to `since` and return the next, with a position if more follow it.

    With no limit, as many as one call can carry.
    """
    if INBOX_SIZES.get(shard, user_id, device_id) is None:
        return [], None
    _drop_oldest(shard, user_id, device_id, through=since)
    rows = MESSAGES.under(shard, user_id, device_id, start=(since + 1,))
    most_bytes = MAX_PAGE_BYTES if limit else MAX_DRAINED_BYTES
    events: list[bytes] = []
    size = position = 0
    for key, message in rows:
        if len(events) == limit or size > most_bytes:
            return events, position
        events.append(message.event)
        size, position = size + len(message.event), int.from_bytes(key)
    return events, None


def empty_inbox(shard: Shard, user_id: str, device_id: str) -> None:
    _drop_oldest(shard, user_id, device_id, through=shard.position)


def _deliver(
    shard: Shard, user_id: str, transaction: bytes, messages: dict[str, bytes], payer: Payer
) -> None:
    if not is_repeat(shard, transaction):
        _find_room(shard, user_id, messages, payer)
    # Finding room may have let other operations run.
    if is_repeat(shard, transaction):
        shard.await_effects()
        return
    for device_id, event in messages.items():
        if DEVICES.get(shard, user_id, device_id):
            position = announce(shard, user_id, device_id)
            MESSAGES.put(
                shard, user_id, device_id, position, value=Message(stamp_ms(shard), event, payer)
            )
            BY_PAYER.put(shard, payer.class_name, payer.owner, position, value=(user_id, device_id))
            payer.charge(shard, _cost(user_id, device_id, event, payer))
            _resize(shard, user_id, device_id, len(event))
    remember(shard, transaction, payer)


def _find_room(shard: Shard, user_id: str, messages: dict[str, bytes], payer: Payer) -> None:
    """Or refuse. Messages for devices that nobody uses any more must not shut a server out."""
    budget_class, owner = payer.budget_class, payer.owner
    size, most = _cost_of_all(user_id, messages, payer), reservations.most_for_one(shard, TO_DEVICE)
    # A stranger is told to retry even then, as it has more space once it shares a room. So is a
    # server whose message is of an ordinary size: it cannot be refused in any other way.
    is_owed_room = not is_user_id(owner) and max(map(len, messages.values())) <= ORDINARY_BYTES
    if budget_class is TO_DEVICE and size > most and is_owed_room:
        raise reservations.no_room(budget_class, owner)
    if budget_class is TO_DEVICE and size > most:
        raise too_large("The message is larger than one sender's share of this server's disk")
    if reservations.make_room(shard, budget_class, owner, size):
        return
    if budget_class is TO_DEVICE and not is_user_id(owner):
        holders = {
            holder: held
            for holder, held in reservations.holders(shard, budget_class).items()
            if not is_user_id(holder)
        }
        is_within_share = holders.get(owner, 0) + size <= most
        heaviest = (
            nlargest(MOST_LOSERS, holders, key=holders.__getitem__) if is_within_share else []
        )
        lacking = size
        for loser in [*heaviest, owner]:
            lacking -= _drop_sent_by(
                budget_class, shard, loser, aged_ms(shard) - PROTECTED_MS, lacking
            )
            if lacking <= 0:
                return
        before = reservations.held(shard, budget_class)
        # Or else one unused device would have the transactions of all who write to it refused.
        for device_id in messages if is_within_share else ():
            if _is_hoard(shard, stored := INBOX_SIZES.get(shard, user_id, device_id) or 0, most):
                _thin_inbox(shard, user_id, device_id, size + stored // 8)
        is_made_up_for = before - reservations.held(shard, budget_class) >= lacking
        if is_made_up_for or reservations.make_room(shard, budget_class, owner, size):
            return
    raise reservations.no_room(budget_class, owner)


def _is_hoard(shard: Shard, stored: int, most: int) -> bool:
    """Whether an inbox has more than one owner's share of the class, or of what waits here.

    The first alone is not enough: the class also pays for indexes and remembered transactions, and
    one shard gets only a part of it, so it can be full while no inbox is that large.
    """
    if stored <= most * LEAST_HOARD_SHARE:
        return False
    waiting = sum(size for _, size in INBOX_SIZES.under(shard))
    return stored > min(most, waiting * TO_DEVICE.owner_share)


def _drop_sent_by(
    budget_class: BudgetClass, shard: Shard, owner: str, before_ms: int, enough: int | None = None
) -> int:
    """The oldest first. Gives the bytes that this released."""
    released = 0
    for key, (user_id, device_id) in BY_PAYER.under(shard, budget_class.name, owner):
        if message := MESSAGES.get(shard, user_id, device_id, position := int.from_bytes(key)):
            if message.sent_ms >= before_ms or (enough is not None and released >= enough):
                break
            released += _delete(shard, user_id, device_id, position, message)
        shard.pause()
    return released


def _free(budget_class: BudgetClass, shard: Shard, owner: str, before_ms: int) -> None:
    _drop_sent_by(budget_class, shard, owner, before_ms)


for _each in _CLASSES:
    reservations.deletes(_each)(partial(_free, _each))


def _thin_inbox(shard: Shard, user_id: str, device_id: str, excess: int) -> None:
    """Drop other servers' messages. Ask for more than is needed, as it reads all of them."""
    sizes: Counter[Payer] = Counter()
    queues: dict[Payer, list[tuple[int, int]]] = {}
    for key, message in MESSAGES.under(shard, user_id, device_id):
        if message.payer and not is_user_id(message.payer.owner):
            sizes[message.payer] += len(message.event)
            queues.setdefault(message.payer, []).append((int.from_bytes(key), len(message.event)))
        shard.pause()
    oldest_first = {payer: iter(queue) for payer, queue in queues.items()}
    excess = min(excess, sizes.total())
    while excess > 0:
        [(heaviest, _)] = sizes.most_common(1)
        position, size = next(oldest_first[heaviest])
        sizes[heaviest] -= size
        excess -= size
        if held := MESSAGES.get(shard, user_id, device_id, position):
            _delete(shard, user_id, device_id, position, held)
        shard.pause()


def _drop_oldest(
    shard: Shard, user_id: str, device_id: str, through: int = 0, sent_before_ms: int = 0
) -> None:
    for key, _ in MESSAGES.under(shard, user_id, device_id):
        # Read again, since another operation may have dropped it during a pause.
        if message := MESSAGES.get(shard, user_id, device_id, position := int.from_bytes(key)):
            if position > through and message.sent_ms >= sent_before_ms:
                return
            _delete(shard, user_id, device_id, position, message)
            shard.pause()


def _delete(shard: Shard, user_id: str, device_id: str, position: int, message: Message) -> int:
    MESSAGES.delete(shard, user_id, device_id, position)
    _resize(shard, user_id, device_id, -len(message.event))
    if (payer := message.payer) is None:
        return 0
    BY_PAYER.delete(shard, payer.class_name, payer.owner, position)
    payer.charge(shard, -(cost := _cost(user_id, device_id, message.event, payer)))
    return cost


def _cost(user_id: str, device_id: str, event: bytes, payer: Payer) -> int:
    """Of its rows in `MESSAGES` and `BY_PAYER`."""
    return len(event) + 2 * (ROW_BYTES + len(user_id) + len(device_id) + len(payer.owner))


def _cost_of_all(user_id: str, messages: dict[str, bytes], payer: Payer) -> int:
    costs = (_cost(user_id, device_id, event, payer) for device_id, event in messages.items())
    return sum(costs) + ROW_BYTES + len(payer.owner)


def _resize(shard: Shard, user_id: str, device_id: str, change: int) -> None:
    size = (INBOX_SIZES.get(shard, user_id, device_id) or 0) + change
    if size > 0:
        INBOX_SIZES.put(shard, user_id, device_id, value=size)
    else:
        INBOX_SIZES.delete(shard, user_id, device_id)


@job(3600.0)
def expire_messages(shard: Shard) -> None:
    now = aged_ms(shard)
    for key, _ in INBOX_SIZES.under(shard):
        user_id, device_id = parts_of(key, str, str)
        if not reservations.is_crowded(shard, TO_DEVICE):
            break
        _drop_oldest(shard, user_id, device_id, sent_before_ms=now - MESSAGE_LIFETIME_MS)
        shard.pause()
    for key, row in DELIVERED.under(shard):
        if int.from_bytes(row[:8]) < now - TRANSACTION_LIFETIME_MS:
            DELIVERED.delete(shard, key)
            if row[8:]:
                _decode_payer(row[8:]).charge(shard, -len(key) - len(row))
        shard.pause()
