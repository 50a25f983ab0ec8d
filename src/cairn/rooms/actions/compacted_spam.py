"""The rooms in which a bulk redaction has yet to find compacted messages.

A redaction names an ID, and a cut keeps only a hash of that. The servers that still have those
messages have their IDs, so `services.rooms.bulk_redaction` reads their history once the job has
dealt with all that is here.
"""

from msgspec import Struct

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.names import MEMBER
from cairn.rooms.model import REJECTED
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.room import Room
from cairn.rooms.store.record import DISPLACED, REDACTED

FROM_LEVEL = 8


class Search(Struct, array_like=True):
    from_number: int = 0
    """With a limit, the oldest event that it reaches."""
    wanted: dict[str, int] | None = None
    """Where the walk goes on. None until it has begun."""
    found: list[str] = []
    """To be redacted before it does."""


SEARCHES = Records(
    2168,
    "searches for compacted messages to redact",
    Search,
    Retention(Keep.QUEUE, "Until the bulk redaction ends.", (WORKING,)),
)
"""By job and room."""


def begin(room: Room, job_id: str, from_number: int = 0) -> bool:
    """False if there is nobody to ask."""
    shard = room.shard
    if can_ask := level_of(shard) >= FROM_LEVEL and bool(
        room.joined_servers.keys() - {shard.server_name}
    ):
        SEARCHES.put(shard, job_id, room.room_id, value=Search(from_number))
    return can_ask


def next_room(shard: Shard, job_id: str) -> str | None:
    return next((parts_of(key, str)[0] for key, _ in SEARCHES.under(shard, job_id)), None)


def first_membership(room: Room, user_id: str) -> int:
    """The number of a member event that all the user's messages follow, or 0. Pauses."""
    if (newest := room.state_event(key := (MEMBER, user_id))) is None:
        return 0
    earlier = (n for n in room.auth_chain([newest]) if room.graph.node(n).key == key)
    return min([room.state_number(key), *earlier], key=room.order.cursor_of)


def should_go(room: Room, search: Search, user_id: str, ordered_at: int, event_id: str) -> bool:
    """For a message that another server gives as that user's."""
    if (record := room.events.find(event_id)) is None:
        return not search.from_number
    if record.flags & REDACTED or record.verdict is REJECTED or record.position > ordered_at:
        return False
    if search.from_number and (record.number < search.from_number or record.flags & DISPLACED):
        return False
    is_theirs = room.sender_of(event_id) in (None, user_id)
    return is_theirs and entry_or_copy(room, record.number) is None
