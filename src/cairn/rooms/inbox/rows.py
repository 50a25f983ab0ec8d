"""The inbox's tables, and the form of their rows."""

import msgspec

from cairn.cluster.shard.budget_classes import INBOX, STRANGERS, BudgetClass
from cairn.cluster.shard.tables import Keep, Records, Retention, Table, key_of_texts
from cairn.protocol.events import Event
from cairn.rooms.model import StateVersion

_UNTIL_JUDGED = Retention(
    Keep.QUEUE,
    "Until judged, or for 30 days if space is short. An origin waits when it is full.",
    (INBOX, STRANGERS),
)
EVENTS = Table(150, "inbox", _UNTIL_JUDGED)
UNVERIFIED = Table(151, "inbox, awaiting keys", _UNTIL_JUDGED)
TRAY_BYTES = Records(152, "inbox trays", int, _UNTIL_JUDGED)
LEADS_TO = Table(780, "inbox, distant descendants", _UNTIL_JUDGED)
"""`Waiter.leads_to`, under the key of each copy in `EVENTS`, and charged to its origin."""

# A row is a stamp and then MessagePack. The stamp is a byte for its class, the time of storing and,
# if that byte has `_WITH_STATE`, the room's current state at that time. Format 5 set another bit,
# which means nothing now. Rows from format 3 have no stamp, and begin with another byte.
_WITH_STATE = 8
_CLASSES = {
    n | bit: each for n, each in ((1, INBOX), (2, STRANGERS)) for bit in (0, 4, _WITH_STATE)
}
_STAMP_BYTES = 7
_STATE_BYTES = 8
_decode_event = msgspec.msgpack.Decoder(Event).decode
_decode_json = msgspec.msgpack.Decoder(bytes).decode
_decode_ids = msgspec.msgpack.Decoder(list[str]).decode


def event_key(room_id: str, origin: str, depth: int, event_id: str) -> bytes:
    return key_of_texts(room_id, origin) + depth.to_bytes(8) + key_of_texts(event_id)


def stamped(budget_class: BudgetClass, at_ms: int, current: StateVersion, contents: bytes) -> bytes:
    mark = 1 if budget_class is INBOX else 2
    if current:
        mark, contents = mark | _WITH_STATE, current.to_bytes(_STATE_BYTES) + contents
    return bytes([mark]) + at_ms.to_bytes(_STAMP_BYTES - 1) + contents


def class_of(row: bytes) -> BudgetClass | None:
    """None if it has no stamp."""
    return _CLASSES.get(row[0])


def stored_ms(row: bytes) -> int:
    return int.from_bytes(row[1:_STAMP_BYTES])


def state_in(row: bytes) -> StateVersion:
    has_state = row[0] in _CLASSES and row[0] & _WITH_STATE
    return int.from_bytes(row[_STAMP_BYTES : _STAMP_BYTES + _STATE_BYTES]) if has_state else 0


def event_in(row: bytes) -> Event:
    return _decode_event(_contents(row))


def json_in(row: bytes) -> bytes:
    return _decode_json(_contents(row))


def ids_in(row: bytes) -> list[str]:
    return _decode_ids(_contents(row))


def _contents(row: bytes) -> bytes:
    if row[0] not in _CLASSES:
        return row
    return row[_STAMP_BYTES + (_STATE_BYTES if row[0] & _WITH_STATE else 0) :]
