"""Learning again who sent a message, which decides who may redact it.

The room forgets that past the anchor horizon, and never kept it for what it compacted before
format 4. Another server's copy still has the sender's signature.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import Task, finish_task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.gaps import Survey, survey_of
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.sync.missed_redactions import SEEK_SENDER, Unproven, announce
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

PATIENCE_S = 5.0
BETWEEN_SEARCHES = Backoff(1.0, 3600.0)
LONGEST_SEARCH_MS = 30 * 86_400_000


async def recover_targets(front: Front, events: Sequence[Event]) -> None:
    """Call this before the events are judged, so that a redaction is shown as it arrives."""

    async def recover(redaction: Event, target_id: str) -> None:
        room_id, sender, call = redaction.room_id, redaction.sender, front.cluster.call
        if survey := await call(plan_sender_search, room_id, sender, target_id):
            await _search(front, room_id, server_of(sender), target_id, survey)

    if redactions := [(event, event.redacts) for event in events if event.redacts]:
        given = {event.event_id for event in events}
        await asyncio.gather(*(recover(*each) for each in redactions if each[1] not in given))


@runs(SEEK_SENDER, in_order=False, is_slow=True, retries=BETWEEN_SEARCHES)
async def seek_sender(front: Front, task: Task) -> None:
    """Ask again about a redaction that was taken with no word from its sender's server."""
    call, room_id = front.cluster.call, task.subject
    row = msgspec.msgpack.decode(task.details, type=Unproven)
    survey = await call(plan_search_try, room_id, row.target_id)
    is_over = survey is None
    if survey is not None:
        with suppress(MatrixError):
            is_over = await _search(front, room_id, row.server, row.target_id, survey)
    if not await call(end_search_try, room_id, task.number, row, is_over):
        raise Unavailable(f"{row.server} has not answered")


async def _search(front: Front, room_id: str, own: str, target_id: str, survey: Survey) -> bool:
    """Whether `own` has answered, or another server has given a copy."""
    copy, has_answered = await _ask(Source(front, own, room_id, survey), target_id)
    if copy is None:
        others = [Source(front, name, room_id, survey) for name in survey.sources if name != own]
        copy = await _first_copy(front, others, target_id)
    if copy and server_of(copy.sender) == own:
        await front.cluster.call(note_sender, room_id, copy)
    return has_answered or copy is not None


async def _ask(source: Source, event_id: str) -> tuple[Event | None, bool]:
    """Its copy, and whether it has answered."""
    with suppress(TimeoutError, RemoteError):
        async with asyncio.timeout(PATIENCE_S):
            return next(iter(await source.events([event_id])), None), True
    return None, False


async def _first_copy(front: Front, sources: list[Source], event_id: str) -> Event | None:
    """All are asked at once, so that one which hangs hides no other's copy."""
    asking = [front.tasks.spawn(_ask(source, event_id)) for source in sources]
    try:
        for answer in asyncio.as_completed(asking):
            if copy := (await answer)[0]:
                return copy
        return None
    finally:
        for task in asking:
            task.cancel()


async def copy_from(source: Source, event_id: str) -> Event | None:
    try:
        return next(iter(await source.events([event_id])), None)
    except RemoteError as error:
        logger.info("No copy of %s: %s", event_id, error.message)
        return None


@operation("federation.plan_sender_search")
def plan_sender_search(shard: Shard, room_id: str, user_id: str, event_id: str) -> Survey | None:
    """None unless a plain member asks, about an event whose sender may be forgotten."""
    room = open_room(shard, room_id)
    if room is None or room.membership(user_id) != "join" or room.sender_of(event_id):
        return None
    is_forgotten = room.head.horizon or room.events.find(event_id)
    is_needed = is_forgotten and not room.power_levels().may(user_id, "redact")
    return survey_of(room) if is_needed else None


@operation("federation.plan_search_try")
def plan_search_try(shard: Shard, room_id: str, target_id: str) -> Survey | None:
    """None if there is nothing left to ask."""
    room = open_room(shard, room_id)
    return survey_of(room) if room and room.is_joined and not room.sender_of(target_id) else None


@operation("federation.end_search_try")
def end_search_try(shard: Shard, room_id: str, task: int, row: Unproven, is_over: bool) -> bool:
    """Whether the search has ended."""
    room = open_room(shard, room_id)
    sender = room.sender_of(row.target_id) if room else None
    if not (sender or is_over or row.came_ms < ago_ms(shard, LONGEST_SEARCH_MS)):
        return False
    if finish_task(shard, room_id, task):
        if room and sender and server_of(sender) == row.server:
            announce(room, row.number, row.target_id)
        else:
            logger.info("A redaction of %s in %s stays withheld", row.target_id, room_id)
    return True


@operation("federation.note_sender")
def note_sender(shard: Shard, room_id: str, event: Event) -> None:
    room = require_room(shard, room_id)
    with room.writing():
        author = room.state_number((MEMBER, event.sender))
        if (record := room.events.find(event.event_id)) is None:
            room.add_outliers([redact_event(event, room.version)])
        elif not record.author:
            record.author = author
            room.events.save(record)
