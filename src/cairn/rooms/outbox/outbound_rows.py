"""The rows of a shard's outbound log, as they are stored and as they are pushed to senders."""

from msgspec import Raw, Struct

from cairn.protocol.events import Event

FROM_LEVEL = 8
"""From which a cursor tells unsent rows from unconfirmed ones."""


class Pdu(Struct, array_like=True, tag=1, gc=False):
    event: Event
    version: str
    also: str = ""
    """A server that gets the event though it is not in the room, since it concerns its user."""
    skip: str = ""
    """A server that has the event already."""
    number: int = 0
    """The event's number in its room. Rows from before format 4 have none."""


class DurableEdu(Struct, array_like=True, tag=2, gc=False):
    """Kept for its servers even while they are written off."""

    servers: list[str]
    json: bytes
    subject: str
    sender: str = ""
    """The user whom it counts against while it is parked. Rows from before format 4 have none."""
    place: tuple[int, int, int] | None = None
    """For an update of keys, since format 6: its shard, that shard's last restore, and its row."""


class ServerChange(Struct, array_like=True, tag=3, gc=False):
    room_id: str
    server: str
    is_joined: bool


class PduReference(Struct, array_like=True, tag=4, gc=False):
    """Stored in place of a `Pdu`, for as long as the room holds the event's body."""

    room_id: str
    number: int
    also: str
    skip: str


class RoomEdu(Struct, array_like=True, tag=5, gc=False):
    """Typing, presence or a receipt, for the servers in a room that are not written off."""

    room_id: str
    json: bytes


StoredRow = Pdu | DurableEdu | ServerChange | PduReference | RoomEdu
SentRow = Pdu | DurableEdu | RoomEdu


class Cursor(Struct, array_like=True, gc=False):
    """A lane's servers need nothing up to `number`, but for those `behind`, at their own."""

    number: int = 0
    behind: dict[str, int] = {}
    unsent: dict[str, int] | None = None
    """Like `behind`, but past the events that a server has acknowledged and is yet to show.

    None means that `behind` is all that is known."""

    def all_unsent(self) -> dict[str, int]:
        return self.behind if self.unsent is None else self.unsent

    def taken_by(self, server: str) -> int:
        return self.all_unsent().get(server, self.number)

    def is_level_with(self, number: int) -> bool:
        return self.number == number and not self.behind


class Push(Struct, array_like=True, gc=False):
    shard: int
    subscription: int
    sent_bytes: int
    """In this subscription so far. The sender echoes it, to make room for more."""
    forgets_rooms: bool
    """Every room's servers will be named again."""
    rows: list[tuple[int, str, list[str] | None, Raw]]
    """The row's number (0 if it is not stored), its room, its servers and a `SentRow`. No servers
    means those of the last row of the same room."""
    scanned: int
    """The last row that has been pushed or passed over."""
    taken: dict[str, int] = {}
    """In a subscription's first push: how far servers have acknowledged more than they show."""


class Progress(Struct, array_like=True, gc=False):
    """What a sender acknowledges."""

    subscription: int
    received_bytes: int
    cursor: Cursor
    kept_waiting: list[str] | None = []
    """Its servers that are being caught up, and take more than we give them. None if unknown."""
