"""The tables of rooms.

Keys start with the room's four-byte prefix. Most go on with an eight-byte event number, so rows
that were written together stay together, and a cut is a range of keys. What grows with history is
sealed into the vault. What follows the current state stays in the engine.
"""

from collections.abc import Iterable
from itertools import repeat

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.budget_classes import FLOOR, WORKING
from cairn.cluster.shard.tables import Age, Keep, Lifetime, Retention, Table
from cairn.rooms.packs import EVENTS
from cairn.rooms.store.horizon import dead_anchors, dead_records

PREFIX_BYTES = 4
NUMBER_BYTES = 5
"""In values and cursors."""
ORIGINALS_KEPT_MS = 5 * 86_400_000
"""It leaves two of the seven days for the bytes to go from disk."""
_WIDTHS = repeat(NUMBER_BYTES)

_ROOM = Retention(Keep.FLOOR, "A row for each room.")
_MEMBER = Retention(Keep.FLOOR, "At most a row for each entry of a room's current state.")
_STATE = Retention(Keep.FLOOR, "At most a row for each state event or change of state.")
_CUT = Retention(Keep.COMPACTED, "Until the cut passes the event.")
_HORIZON = Retention(Keep.COMPACTED, "Until the anchor horizon passes the event.")

ROOM_PREFIXES = Table(20, "room prefixes", _ROOM)
HEADS = Table(21, "room heads", _ROOM)
ANCHOR_KEY = Table(22, "anchor key", Retention(Keep.FLOOR, "One row a shard."))

ANCHORS = SealedTable(23, "anchors", _HORIZON, is_filtered=True, dead_rows=dead_anchors)
"""A fingerprint of an event ID, to a room prefix, an event number and whether it may expire."""
RECORDS = SealedTable(
    24, "event records", _HORIZON, dead_rows=dead_records, group_bytes=PREFIX_BYTES
)
MESSAGES = SealedTable(25, "messages", _CUT, EVENTS, is_expiring=True, group_bytes=PREFIX_BYTES)
AUTH_EVENTS = SealedTable(26, "auth events", _STATE, EVENTS, group_bytes=PREFIX_BYTES)
OTHER_STATE = SealedTable(27, "other state events", _STATE, EVENTS, group_bytes=PREFIX_BYTES)
LAPSED = SealedTable(54, "lapsed state events", _STATE, EVENTS, group_bytes=PREFIX_BYTES)
"""The redacted form of each that format 4 took out of `OTHER_STATE`."""
PINNED = Table(28, "pinned messages", Retention(Keep.COMPACTED, "Until a cut finds no need."))
PACKED_PINS = SealedTable(
    1520, "packed pinned messages", PINNED.retention, EVENTS, group_bytes=PREFIX_BYTES
)
"""`pinned_bodies` reads and writes both."""
STAMPED_AHEAD = Table(
    1522, "rooms stamped ahead", Retention(Keep.QUEUE, "Until stamped again.", (WORKING,))
)

TIMELINE = SealedTable(29, "timeline", _CUT, group_bytes=PREFIX_BYTES, is_expiring=True)
"""By cursor. The value is the event's number, or empty if the cursor starts with that.

From format 4 it has only the entries that `SLOTS` cannot hold, and the places that were vacated.
"""
SLOTS = SealedTable(59, "timeline blocks", _CUT, group_bytes=PREFIX_BYTES, is_expiring=True)
PLACES = SealedTable(30, "places in gaps", _STATE, group_bytes=PREFIX_BYTES)
"""The cursor of each event that is not at the place its own number gives."""
GAPS = Table(31, "gaps", _CUT)
WANTED = Table(32, "missing parents", Retention(Keep.FLOOR, "Until the parent arrives."))
COVERED = Table(33, "extremities behind refused events", _HORIZON)
PAST_TIPS = SealedTable(34, "past extremities", _CUT, is_expiring=True, group_bytes=PREFIX_BYTES)
LINKS = SealedTable(
    510, "parents of events at gaps", _HORIZON, is_expiring=True, group_bytes=PREFIX_BYTES
)
"""By event number: how far back each parent is, or else their fingerprints. See `write.links`."""
HASHES = SealedTable(
    516, "hashes of events at gaps", _HORIZON, is_expiring=True, group_bytes=PREFIX_BYTES
)
"""By event number, in room versions 1 and 2. See `write.kept_hashes`."""
KNOWN_SINCE = Table(517, "proven ages of late events", _HORIZON)
"""By event number, in room versions 1 and 2: an earlier number. See `gaps.cited_hashes`."""
DISPUTED = Table(515, "events with disputed states", _HORIZON)
"""Their states are a peer's word that their parents contradict, so they stand for no ancestor."""
JUDGED_LATE = Table(2107, "stranded messages judged beside a gap", _HORIZON)
"""By event number, from level 8. See `latecomers.has_only_moved`."""
FAR_CHILDREN = Table(35, "children far from their parents", _CUT)

NODES = SealedTable(36, "auth graph", _STATE, group_bytes=PREFIX_BYTES)
CITATIONS = Table(37, "auth chain counts", _STATE)
CITED_ACROSS = Table(38, "keys cited under other keys", _MEMBER)
CURRENT = Table(39, "current state", _MEMBER)
SUPERSEDED = SealedTable(40, "superseded state", _STATE)
CHANGES = SealedTable(41, "state changes", _STATE, group_bytes=PREFIX_BYTES)
LINES = SealedTable(42, "state branches", _STATE, group_bytes=PREFIX_BYTES)
STAGED = Table(
    43, "state being imported", Retention(Keep.QUEUE, "Until the join ends.", (WORKING,))
)

MEMBERS = Table(44, "members", _MEMBER)
SERVERS = Table(45, "joined servers", _MEMBER)
KNOWN_SERVERS = Table(235, "known servers", Retention(Keep.FLOOR, "A row a server and shard."))
"""By name alone: those that have had a member in one of the shard's rooms, from format 4 on."""
REDACTED_BY = Table(46, "redactions", _HORIZON)
REDACTION_TARGETS = Table(246, "targets of redactions", _HORIZON)
"""By the redaction's position and number. See `sync.missed_redactions`."""
CUT_REDACTED_BY = SealedTable(
    2641, "redactions behind cuts", _HORIZON, is_expiring=True, group_bytes=PREFIX_BYTES
)
CUT_TARGETS = SealedTable(
    2642, "targets of redactions behind cuts", _HORIZON, is_expiring=True, group_bytes=PREFIX_BYTES
)
"""From level 8 a cut moves the rows of the two tables before into these. See `old_redactions`."""
CUT_REPLIES = SealedTable(
    1561,
    "compacted replies in lasting threads",
    _HORIZON,
    is_expiring=True,
    group_bytes=PREFIX_BYTES,
)
"""By the reply's number: the ID of its root, whose count includes it."""
WAITING_REDACTIONS = Table(47, "redactions of unseen events", _HORIZON)
CHECKPOINTS = Table(48, "checkpoints", Retention(Keep.FLOOR, "A row for each cut."))
PINS = Table(
    49, "pins", Retention(Keep.EXPIRES, "Until the first cut after its time is up.", (FLOOR,))
)
ORIGINALS = Table(
    52,
    "redacted auth events",
    Retention(
        Keep.EXPIRES,
        "For five days.",
        (FLOOR,),
        Lifetime(ORIGINALS_KEPT_MS, lambda row: int.from_bytes(row[:8]), Age.AT_MOST),
    ),
)
"""When each was redacted, and its JSON until then."""
MOVES = Table(53, "moves in the timeline", _HORIZON)
"""By event number: for each move, how many the room had had before it, and the cursor it left."""
EARNED_PLACES = Table(2160, "places that old history has earned", _HORIZON)
"""By event number, if it is shown further back (`gaps.old_history`), or a cut kept it back."""
PARKED = Table(57, "parked extremities", Retention(Keep.FLOOR, "Until an event descends from it."))
"""By event number: the ID of its group in the room's head."""
FETCHED_AGAIN = Table(58, "old messages that were fetched", _HORIZON)
"""By fingerprint: the room's last event number at the time. See `gaps.expired`."""


def pack_numbers(numbers: Iterable[int]) -> bytes:
    return b"".join(map(int.to_bytes, numbers, _WIDTHS))


def unpack_numbers(data: bytes | None) -> list[int]:
    data = data or b""
    return [int.from_bytes(data[i : i + NUMBER_BYTES]) for i in range(0, len(data), NUMBER_BYTES)]
