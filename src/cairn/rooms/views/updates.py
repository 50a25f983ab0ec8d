"""What a room's shard pushes to the fronts whose clients are in the room.

Every update has a position in the shard's stream. All that a room has had since the last push
travels as one *chunk*, which is encoded once for all fronts. A follower starts with nothing but a
position, and asks the shard for whatever came before it.
"""

from collections.abc import Callable

import msgspec

from cairn.cluster.shard.eras import Eras, Lineage
from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.topics import MergedTopic
from cairn.protocol.names import MEMBER
from cairn.rooms.hooks import Hook
from cairn.rooms.registry import peek_head
from cairn.rooms.store.head import Card
from cairn.rooms.views.cards import BUMP_TYPES, ENCRYPTION_KEY, current_card
from cairn.rooms.views.failures import contained

PRIVATE_RECEIPT = "m.read.private"
MAIN_THREAD = "main"
ANYWHERE = 0
"""The position of a `Stale` that may concern any event."""
_CHUNK_BYTES, _LINE_BYTES, _UPDATE_BYTES = 600, 800, 300


class Summary(msgspec.Struct, array_like=True, gc=False):
    joined: int
    invited: int
    heroes: dict[str, dict[str, str]] | None
    """Candidates and their profiles, the reader perhaps among them. None if the room is named."""
    name: str | None
    avatar: str | None


class Alert(msgspec.Struct, array_like=True, gc=False):
    """What push rules need to know of an event, besides the event."""

    position: int
    number: int
    sender: str
    level: int
    """By the predefined rules, for a member whom it does not mention."""
    member_count: int
    thread: str = MAIN_THREAD
    mentions: tuple[str, ...] = ()
    """Local users only."""
    may_call_room: bool = False
    is_speech: bool = True
    """Its sender has then read its thread."""


class _Update(msgspec.Struct, array_like=True, gc=False, tag_field="tag"):
    position: int


class Start(_Update, tag=0):
    """The shard must be asked about everything up to this position."""

    card: Card
    lineage: Lineage | None = None
    typists: list[str] = []
    cut: int = 0
    """These three are only in a follower's first update."""


class Line(_Update, tag=1):
    """A timeline event that every joined member sees alike."""

    json: bytes
    event_id: str
    type: str
    sender: str
    state_key: str | None
    arrived_ms: int
    has_url: bool
    redacts: str | None
    member_id: str
    member: bytes
    """The sender's current member event, unless that is this event."""
    transaction: tuple[str, str] | None
    """The device that sent it, and its transaction ID."""
    summary: Summary | None
    """Set if this event changed it."""
    alert: Alert


class Typing(_Update, tag=2):
    user_ids: list[str]


class Receipt(_Update, tag=3):
    user_id: str
    kind: str
    thread_id: str
    event_id: str
    ts: int
    read_position: int = 0
    """The position of the event, in a local user's receipt."""


class DeviceChange(_Update, tag=4):
    """A member's devices changed, or the member came or went."""

    user_id: str
    has_left: bool


class Presence(_Update, tag=5):
    user_id: str
    state: str
    status: str | None
    active_ms: int


class Correction(_Update, tag=6):
    """Resolution has given a key a value that the timeline alone would not give it."""

    type: str
    state_key: str
    sender: str
    event_id: str
    json: bytes
    """A stand-in if the key has no value any more."""
    summary: Summary | None


class Stale(_Update, tag=7):
    """The line at this earlier position no longer shows its event as a page would."""

    is_redacted: bool


class Cut(_Update, tag=8):
    """Unread counts from before this position may include events that are now compacted."""

    cut: int
    left: dict[str, int] | None = None
    """By thread, the messages past the cut that notify by the predefined rules, if known."""


Update = Start | Line | Typing | Receipt | DeviceChange | Presence | Correction | Stale | Cut
_LINES = Line, Correction


class Chunk(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    first: int = 0
    position: int = 0
    """Of its first and last updates, not counting `start`, `stale` and `cut`."""
    memory_bytes: int = _CHUNK_BYTES
    typing: Typing | None = None
    receipts: list[Receipt] = []
    lines: list[Line | Correction] = []
    active_ms: int = 0
    bumped_ms: int = 0
    presence: list[Presence] = []
    devices: list[DeviceChange] = []
    movers: dict[str, int] = {}
    """Local users whose member event has changed, and where."""
    stale: list[Stale] = []
    encrypts: bool = False
    start: Start | None = None
    cut: Cut | None = None


def merge(shard: Shard, updates: list[Update]) -> Chunk:
    chunk, positions = Chunk(), []
    for update in updates:
        if isinstance(update, _LINES):
            _add_line(chunk, update, shard.server_name)
        elif isinstance(update, Receipt):
            chunk.receipts.append(update)
        elif isinstance(update, Typing):
            chunk.typing = update
        elif isinstance(update, Presence):
            chunk.presence.append(update)
            chunk.memory_bytes += len(update.status or "")
        elif isinstance(update, DeviceChange):
            chunk.devices.append(update)
        elif isinstance(update, Stale):
            chunk.stale.append(update)
            continue
        elif isinstance(update, Cut):
            chunk.cut = update
            continue
        else:
            chunk.start, chunk.active_ms, chunk.bumped_ms = update, 0, 0
            continue
        positions.append(update.position)
    if positions:
        chunk.first, chunk.position = min(positions), max(positions)
        chunk.memory_bytes += _UPDATE_BYTES * len(positions)
    return chunk


def _add_line(chunk: Chunk, line: Line | Correction, server_name: str) -> None:
    chunk.lines.append(line)
    chunk.memory_bytes += _LINE_BYTES + len(line.json)
    if isinstance(line, Line):
        chunk.memory_bytes += len(line.member)
        chunk.active_ms = line.arrived_ms
        if line.type in BUMP_TYPES:
            chunk.bumped_ms = line.arrived_ms
    if (key := line.state_key) is not None:
        if line.type == MEMBER and key.partition(":")[2] == server_name:
            chunk.movers[key] = line.position
        chunk.encrypts |= (line.type, key) == ENCRYPTION_KEY


class TypingNow:
    """Each room's typists, kept up by `typists`, for a follower's first update."""

    def __init__(self, shard: Shard) -> None:
        self.rooms: dict[str, list[str]] = {}
        self.opened_at = shard.next_position()
        """Whoever has not read this far may have been told of typists by an earlier owner.

        It is taken before any follower starts, or that would never be told."""


def _start(shard: Shard, room_id: str) -> Chunk:
    card, head = Card(), None
    with contained(shard, room_id):
        card, head = current_card(shard, room_id), peek_head(shard, room_id)
    typists = shard.local(TypingNow).rooms.get(room_id, [])
    lineage = shard.local(Eras).lineage
    return Chunk(start=Start(shard.position, card, lineage, typists, head.cut if head else 0))


ROOM: MergedTopic[Chunk, Update] = MergedTopic("room", Chunk, _start, merge)

on_passing: Hook[Callable[[Shard, str, Update], None]] = Hook()
"""Typing, a receipt, presence or a change of devices, in that room. Observers must not suspend."""


def publish_passing(shard: Shard, room_id: str, update: Update) -> None:
    ROOM.add(shard, room_id, update)
    for observer in on_passing.observers:
        observer(shard, room_id, update)
