"""How a bulk redaction finds the IDs of compacted messages.

We have them for as long as there is space. The servers that still have the messages have them too,
so `services.rooms.bulk_redaction` reads their history once the job has dealt with all that is here.
"""

from msgspec import Struct

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.names import MEMBER
from cairn.rooms.gaps import compacted_ids
from cairn.rooms.model import REJECTED
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.room import Room
from cairn.rooms.store.record import DISPLACED, REDACTED
from cairn.rooms.write.redaction_targets import targets_from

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


class _Redacted:
    """What has been redacted in one room, since a compacted target gets no mark of it."""

    def __init__(self, room_id: str) -> None:
        self.room_id, self.ids, self._position = room_id, set[str](), 0

    def catch_up(self, room: Room) -> None:
        """Pauses."""
        for target in targets_from(room, self._position):
            self.ids.add(target.event_id)
            self._position = target.position


class _ByJob(dict[str, _Redacted]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


def unredacted_id(room: Room, job_id: str, user_id: str, number: int) -> str | None:
    """Of a compacted message of that user's, if we have it. The first call in a room is slow."""
    if number > room.head.cut:
        return None
    if (event_id := compacted_ids.sent_before(room, user_id, number + 1)[1].get(number)) is None:
        return None
    jobs = room.shard.local(_ByJob)
    if job_id not in jobs or jobs[job_id].room_id != room.room_id:
        jobs[job_id] = _Redacted(room.room_id)
    jobs[job_id].catch_up(room)
    return None if event_id in jobs[job_id].ids else event_id


def forget(shard: Shard, job_id: str) -> None:
    shard.local(_ByJob).pop(job_id, None)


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
