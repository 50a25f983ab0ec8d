"""What a room's shard pushes to the fronts whose clients are in the room.

Every update has a position in the shard's stream. A follower starts with nothing but a position,
and asks the shard for whatever came before it.
"""

import msgspec

from cairn.cluster.shard.eras import era_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.topics import Topic
from cairn.rooms.client.cards import current_card
from cairn.rooms.client.failures import contained
from cairn.rooms.store.head import Card

PRIVATE_RECEIPT = "m.read.private"
MAIN_THREAD = "main"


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


class _Update(msgspec.Struct, array_like=True, gc=False, tag_field="tag"):
    position: int


class Start(_Update, tag=0):
    """The shard must be asked about everything up to this position."""

    card: Card
    era: int = 0
    """Only in a follower's first update."""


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
    """Empty if the key has no value any more."""
    summary: Summary | None


Update = Start | Line | Typing | Receipt | DeviceChange | Presence | Correction


def _start(shard: Shard, room_id: str) -> Update:
    card = Card()
    with contained(shard, room_id):
        card = current_card(shard, room_id)
    return Start(shard.position, card, era_of(shard))


ROOM: Topic[Update] = Topic(
    "room",
    Update,  # type: ignore[arg-type]
    _start,
)
