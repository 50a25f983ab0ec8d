"""The tables of rooms.

Keys start with the room's four-byte prefix. Most go on with a five-byte event number, so rows
that were written together stay together, and a cut is a range of keys.
"""

from cairn.cluster.tables import Keep, Retention, Table

PREFIX_BYTES = 4
NUMBER_BYTES = 5

_ROOM = Retention(Keep.FLOOR, "A row for each room.")
_MEMBER = Retention(Keep.FLOOR, "At most a row for each entry of a room's current state.")
_STATE = Retention(Keep.FLOOR, "A row for each state event or change of state.")
_CUT = Retention(Keep.COMPACTED, "Until the cut passes the event.")
_HORIZON = Retention(Keep.COMPACTED, "Until the anchor horizon passes the event.")

ROOM_PREFIXES = Table(20, "room prefixes", _ROOM)
HEADS = Table(21, "room heads", _ROOM)
SHARD_FACTS = Table(22, "anchor key", Retention(Keep.FLOOR, "Two rows a shard."))

ANCHORS = Table(23, "anchors", _HORIZON)
"""A fingerprint of an event ID, to a room prefix and an event number."""
RECORDS = Table(24, "event records", _HORIZON)
MESSAGES = Table(25, "messages", _CUT)
AUTH_EVENTS = Table(26, "auth events", _STATE)
OTHER_STATE = Table(
    27, "other state events", Retention(Keep.COMPACTED, "While in a state inside the horizon.")
)
PINNED = Table(28, "pinned messages", Retention(Keep.COMPACTED, "Until a cut finds no need."))

TIMELINE = Table(29, "timeline", _CUT)
PLACES = Table(30, "places in gaps", _HORIZON)
"""The cursor of each event that is not at the place its own number gives."""
GAPS = Table(31, "gaps", _CUT)
WANTED = Table(32, "missing parents", Retention(Keep.FLOOR, "Until the parent arrives."))
COVERED = Table(33, "extremities behind refused events", _HORIZON)
PAST_TIPS = Table(34, "past extremities", _CUT)
FAR_CHILDREN = Table(35, "children far from their parents", _CUT)

NODES = Table(36, "auth graph", _STATE)
CITATIONS = Table(37, "auth chain counts", _STATE)
CITED_ACROSS = Table(38, "events cited under other keys", _STATE)
CURRENT = Table(39, "current state", _MEMBER)
SUPERSEDED = Table(40, "superseded state", _STATE)
CHANGES = Table(41, "state changes", _STATE)
LINES = Table(42, "state branches", Retention(Keep.FLOOR, "A row for each fork of state."))
STAGED = Table(43, "state being imported", Retention(Keep.QUEUE, "Until the join ends."))

MEMBERS = Table(44, "members", _MEMBER)
SERVERS = Table(45, "joined servers", _MEMBER)
REDACTED_BY = Table(46, "redactions", _HORIZON)
WAITING_REDACTIONS = Table(47, "redactions of unseen events", _HORIZON)
CHECKPOINTS = Table(48, "checkpoints", Retention(Keep.FLOOR, "A row for each cut."))
PINS = Table(49, "pins", Retention(Keep.EXPIRES, "Until the first cut after its time is up."))


def pack_numbers(numbers: list[int]) -> bytes:
    return b"".join([number.to_bytes(NUMBER_BYTES) for number in numbers])


def unpack_numbers(data: bytes | None) -> list[int]:
    data = data or b""
    return [int.from_bytes(data[i : i + NUMBER_BYTES]) for i in range(0, len(data), NUMBER_BYTES)]
