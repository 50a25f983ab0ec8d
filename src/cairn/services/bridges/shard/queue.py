"""What a bridge has yet to take, in order, on the shard that its ID picks.

The queue holds whole events, so no cut can take one. A transaction is the first so many rows, and
is committed with its ID before a front gets it. So every repeat has the same ID and events.
"""

import enum
import logging
from itertools import islice

from msgspec import Struct

from cairn.accounts.bridges import Bridge, registry_of
from cairn.cluster.budget.agreed import cluster_of
from cairn.cluster.budget.lending import UNLIMITED
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import BRIDGES, DAY_MS, ROW_COST
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.cluster.subscriptions.hints import Hint
from cairn.cluster.subscriptions.topics import Topic
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

SHARE = 0.02
"""Of the budget, for all queues. Each bridge may hold an equal part."""
MAX_ITEMS, MAX_TRANSACTION_BYTES = 100, 512 << 10
"""The first is Synapse's. Bridges that are written with aiohttp take no more than 1 MB."""
MAX_PASSING = 1000
ROW_BYTES = 64
"""About what a row takes besides its names and its JSON."""
TIMEOUT_S = 60.0
"""For a bridge's answer. No other front is given a transaction that may still be under way."""


class Kind(enum.IntEnum):
    EVENT = 0
    TO_DEVICE = 1
    DEVICE_CHANGE = 2
    KEY_COUNTS = 3


class Item(Struct, array_like=True, gc=False):
    kind: Kind
    json: bytes
    event_id: str = ""


class Head(Struct, array_like=True):
    next_number: int = 0
    count: int = 0
    size: int = 0
    transaction_id: int = 0
    """The last that was given out."""
    sent_count: int | None = None
    """How many rows that transaction has. None once the bridge has taken it."""
    sender: str = ""
    """The front that was last given it."""
    dropped: int = 0
    dropped_ms: int = 0
    kept_from: int = 0
    """Rows before this number are gone, or in the transaction."""
    first_number: int = 0
    """No row has a lower one. Reading starts there, past the engine's marks of deleted rows."""


class Transaction(Struct):
    id: int
    items: list[Item]
    passing: list[bytes]
    """Typing, receipts and presence. A new owner of the shard repeats it without them."""


class Backlog(Struct):
    waiting: int
    waiting_bytes: int
    limit_bytes: int
    dropped: int
    dropped_ms: int
    failure: str
    """Why the last attempt failed, if it did."""


_UNTIL_TAKEN = Retention(Keep.QUEUE, "Until the bridge takes it, or its part is full.", (BRIDGES,))
HEADS = Records(2772, "bridges' queues", Head, Retention(Keep.FLOOR, "A row a bridge."))
ITEMS = Records(2773, "queued for bridges", Item, _UNTIL_TAKEN)
NUMBERS = Records(2774, "queued for bridges, by event", int, _UNTIL_TAKEN)
INVITES = Records(
    2775, "invites told to bridges", str, Retention(Keep.FLOOR, "Until the invite or knock ends.")
)
"""By bridge, room and user: the event's ID."""

STIRRED = Topic("bridge has news", bool, lambda shard, bridge_id: True)


class _Memory:
    """Of one bridge."""

    def __init__(self) -> None:
        self.passing: dict[str, bytes] = {}
        """The newest on each subject, oldest first."""
        self.sent_passing: list[bytes] = []
        self.is_idle = True
        """Its sender may be waiting to be told of news."""
        self.given_at = monotonic_s()
        self.failure = ""


class _Memories(dict[str, _Memory]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()

    def __missing__(self, bridge_id: str) -> _Memory:
        return self.setdefault(bridge_id, _Memory())


def _listener(shard: Shard, bridge_id: str) -> Bridge | None:
    bridge = registry_of(shard).by_id.get(bridge_id)
    return bridge if bridge and bridge.url else None


def _limit(shard: Shard) -> int:
    budget_bytes = shard.host.budget_bytes or UNLIMITED
    return int(SHARE * budget_bytes / ROW_COST / max(1, len(registry_of(shard).listeners)))


def queued_here(shard: Shard) -> list[str]:
    return [parts_of(key, str)[0] for key, _ in HEADS.under(shard)]


def held_bytes(shard: Shard) -> int:
    return sum(head.size for _, head in HEADS.under(shard))


@operation("bridges.enqueue", is_postable=True)
def enqueue(shard: Shard, bridge_id: str, item: Item) -> None:
    """A full queue drops its oldest. One that is over its limit shrinks a little each time."""
    if _listener(shard, bridge_id) is None:
        return
    head = HEADS.get(shard, bridge_id) or Head()
    size = append(shard, bridge_id, head, item)
    if head.size > (limit := _limit(shard)):
        _drop_oldest(shard, bridge_id, head, max(limit, head.size - 2 * size))
    HEADS.put(shard, bridge_id, value=head)
    _stir(shard, bridge_id)


@operation("bridges.enqueue_membership", is_postable=True)
def enqueue_membership(
    shard: Shard, bridge_id: str, room_id: str, user_id: str, is_pending: bool, item: Item
) -> None:
    """An invite from another server comes by its handshake, and perhaps again with the room."""
    if _listener(shard, bridge_id) is None:
        return
    told = INVITES.get(shard, bridge_id, room_id, user_id)
    if is_pending:
        INVITES.put(shard, bridge_id, room_id, user_id, value=item.event_id)
    elif told:
        INVITES.delete(shard, bridge_id, room_id, user_id)
    if told != item.event_id:
        enqueue(shard, bridge_id, item)


@operation("bridges.redact_queued", is_postable=True)
def redact_queued(shard: Shard, bridge_id: str, redacted: Item) -> None:
    number = NUMBERS.get(shard, bridge_id, redacted.event_id)
    if number is not None and (old := ITEMS.get(shard, bridge_id, number)):
        head = HEADS.get(shard, bridge_id) or Head()
        head.size += len(redacted.json) - len(old.json)
        ITEMS.put(shard, bridge_id, number, value=redacted)
        HEADS.put(shard, bridge_id, value=head)


def append(shard: Shard, bridge_id: str, head: Head, item: Item) -> int:
    """Gives its size. The caller stores the head."""
    ITEMS.put(shard, bridge_id, head.next_number, value=item)
    if item.event_id:
        NUMBERS.put(shard, bridge_id, item.event_id, value=head.next_number)
    size = _size(bridge_id, item)
    head.next_number, head.count, head.size = head.next_number + 1, head.count + 1, head.size + size
    return size


def _size(bridge_id: str, item: Item) -> int:
    return len(item.json) + 2 * (len(bridge_id) + len(item.event_id)) + ROW_BYTES


def _rows(shard: Shard, bridge_id: str, start: int, limit: int) -> list[tuple[int, Item]]:
    rows = ITEMS.table.scan(shard, key_of(bridge_id, start), key_of(bridge_id, 2**63), limit)
    return [(int.from_bytes(key[-8:]), ITEMS.decode(value)) for key, value in rows]


def _delete(shard: Shard, bridge_id: str, head: Head, number: int, item: Item) -> None:
    ITEMS.delete(shard, bridge_id, number)
    if item.event_id:
        NUMBERS.delete(shard, bridge_id, item.event_id)
    head.count, head.size = head.count - 1, head.size - _size(bridge_id, item)


def _drop_oldest(shard: Shard, bridge_id: str, head: Head, wanted_size: int) -> None:
    """The transaction stays whole, and so does the newest row."""
    while head.size > wanted_size and head.kept_from < head.next_number - 1:
        if item := ITEMS.get(shard, bridge_id, head.kept_from):
            _delete(shard, bridge_id, head, head.kept_from, item)
            if head.dropped_ms < stamp_ms(shard) - DAY_MS:
                logger.warning("The queue of the bridge %s is full, so its oldest go", bridge_id)
            head.dropped, head.dropped_ms = head.dropped + 1, stamp_ms(shard)
        head.kept_from += 1


def discard(shard: Shard, bridge_id: str) -> None:
    """It pauses. The head stays, so that a bridge which is added again sees no ID twice."""
    while (head := HEADS.get(shard, bridge_id)) and (head.count or head.sent_count is not None):
        for number, item in _rows(shard, bridge_id, head.first_number, MAX_ITEMS):
            _delete(shard, bridge_id, head, number, item)
            head.first_number = number + 1
        head.sent_count, head.kept_from = None, max(head.kept_from, head.first_number)
        head.dropped = head.dropped_ms = 0
        HEADS.put(shard, bridge_id, value=head)
        shard.pause()
    for key, _ in INVITES.table.under(shard, key_of(bridge_id)):
        INVITES.table.delete(shard, key)
        shard.pause()
    shard.local(_Memories).pop(bridge_id, None)


@job(86_400.0, queue=HEADS.table)
def discard_unwanted(shard: Shard) -> None:
    """It is also a job, since a restore can take the list of bridges from a newer backup."""
    for bridge_id in queued_here(shard):
        if _listener(shard, bridge_id) is None:
            discard(shard, bridge_id)


def _stir(shard: Shard, bridge_id: str) -> None:
    memory = shard.local(_Memories)[bridge_id]
    if memory.is_idle:
        memory.is_idle = False
        STIRRED.publish(shard, bridge_id, True)


def _note_passing(shard: Shard, news: list[tuple[str, str, bytes]]) -> None:
    for bridge_id, subject, json in news:
        if _listener(shard, bridge_id):
            passing = shard.local(_Memories)[bridge_id].passing
            passing.pop(subject, None)
            passing[subject] = json
            if len(passing) > MAX_PASSING:
                del passing[next(iter(passing))]
            _stir(shard, bridge_id)


PASSING = Hint("ephemeral events for bridges", tuple[str, str, bytes], _note_passing)
"""A bridge, what the event is about, and the event."""


@operation("bridges.next_transaction")
def next_transaction(
    shard: Shard, bridge_id: str, front: str, taken_id: int, failure: str
) -> Transaction | float | None:
    """Note how the last attempt ended, and give the next: one to make, or seconds to wait.

    None if there is nothing to send. `STIRRED` tells when there is.
    """
    if (bridge := _listener(shard, bridge_id)) is None or is_importing(shard):
        return 1.0
    head = _settle(shard, bridge_id, taken_id)
    memory = shard.local(_Memories)[bridge_id]
    memory.failure = failure or memory.failure
    if head.sent_count is None:
        if not (head.count or memory.passing):
            memory.is_idle = True
            return None
        _begin(shard, bridge, head, memory)
    elif head.sender != front and _may_be_sending(shard, head, memory):
        return 0.25
    head.sender, memory.given_at = front, monotonic_s()
    if head != HEADS.get(shard, bridge_id):
        HEADS.put(shard, bridge_id, value=head)
    rows = _rows(shard, bridge_id, head.first_number, head.sent_count) if head.sent_count else []
    return Transaction(head.transaction_id, [item for _, item in rows], memory.sent_passing)


@operation("bridges.stop_sending")
def stop_sending(shard: Shard, bridge_id: str, front: str, taken_id: int) -> None:
    """The front has nothing under way, so another need not wait."""
    head = _settle(shard, bridge_id, taken_id)
    if head.sender == front:
        head.sender = ""
        HEADS.put(shard, bridge_id, value=head)


def _may_be_sending(shard: Shard, head: Head, memory: _Memory) -> bool:
    is_alive = head.sender in cluster_of(shard).view.fronts()
    return is_alive and monotonic_s() < memory.given_at + TIMEOUT_S


def _settle(shard: Shard, bridge_id: str, taken_id: int) -> Head:
    head = HEADS.get(shard, bridge_id) or Head()
    if head.sent_count is not None and head.transaction_id == taken_id:
        if head.sent_count:
            for number, item in _rows(shard, bridge_id, head.first_number, head.sent_count):
                _delete(shard, bridge_id, head, number, item)
        head.sent_count, head.first_number = None, head.kept_from
        HEADS.put(shard, bridge_id, value=head)
        memory = shard.local(_Memories)[bridge_id]
        memory.sent_passing, memory.failure = [], ""
    return head


def _begin(shard: Shard, bridge: Bridge, head: Head, memory: _Memory) -> None:
    """IDs count microseconds from the last restore, as a bridge ignores one that it has seen."""
    least = 1000 * max(unused_from(shard), bridge.registration.added_ms)
    head.transaction_id, head.first_number = max(head.transaction_id + 1, least), head.kept_from
    head.sent_count = size = 0
    for number, item in _rows(shard, bridge.id, head.first_number, MAX_ITEMS):
        if size and size + len(item.json) > MAX_TRANSACTION_BYTES:
            break
        head.sent_count, head.kept_from = head.sent_count + 1, number + 1
        size += len(item.json)
    memory.sent_passing = []
    # A receipt must not pass the event that it names.
    for subject in list(islice(memory.passing, MAX_ITEMS if head.sent_count == head.count else 0)):
        if (size := size + len(memory.passing[subject])) > MAX_TRANSACTION_BYTES:
            break
        memory.sent_passing.append(memory.passing.pop(subject))


@operation("bridges.backlog")
def backlog_of(shard: Shard, bridge_id: str) -> Backlog:
    head, failure = HEADS.get(shard, bridge_id) or Head(), shard.local(_Memories)[bridge_id].failure
    return Backlog(head.count, head.size, _limit(shard), head.dropped, head.dropped_ms, failure)
