"""Learning again who sent a message, which decides who may redact it.

The room forgets that past the anchor horizon, and never kept it for what it compacted before
format 4. Another server's copy still has the sender's signature.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import islice, takewhile

from cairn.cluster.front import Front, standing
from cairn.cluster.shard.ages import aged_ms, ago_ms
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.gaps import Survey, survey_of
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.sync.missed_redactions import UNPROVEN, Unproven, announce

logger = logging.getLogger(__name__)

PATIENCE_S = 5.0
SEARCH_INTERVAL_S = 5.0
LONGEST_REST_MS, LONGEST_SEARCH_MS = 3_600_000, 30 * 86_400_000
MAX_SEARCHES_AT_ONCE = 32


async def recover_targets(front: Front, events: Sequence[Event]) -> None:
    """Call this before the events are judged, so that a redaction is shown as it arrives."""

    async def recover(redaction: Event, target_id: str) -> None:
        room_id, sender, call = redaction.room_id, redaction.sender, front.cluster.call
        if survey := await call(plan_sender_search, room_id, sender, target_id):
            await _search(front, room_id, server_of(sender), target_id, survey)

    if redactions := [(event, event.redacts) for event in events if event.redacts]:
        given = {event.event_id for event in events}
        await asyncio.gather(*(recover(*each) for each in redactions if each[1] not in given))


@standing
class SenderSearches:
    """Asks again about the redactions that were taken with no word from their sender's server."""

    def __init__(self, front: Front) -> None:
        self._front = front
        for index in range(front.cluster.shard_count):
            front.tasks.repeat(partial(self._tend, index), SEARCH_INTERVAL_S)

    async def _tend(self, index: int) -> None:
        front = self._front
        while front.is_in_charge(index) and (due := await front.cluster.call(due_searches, index)):
            await asyncio.gather(*[self._try(*each) for each in due])

    async def _try(self, row: Unproven, survey: Survey | None) -> None:
        front, is_over = self._front, survey is None
        if survey is not None:
            with suppress(MatrixError):
                is_over = await _search(front, row.room_id, row.server, row.target_id, survey)
        await front.cluster.call(end_search_try, row.room_id, row, is_over)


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


@operation("federation.due_searches")
def due_searches(shard: Shard, index: int) -> list[tuple[Unproven, Survey | None]]:
    """With no survey if there is nothing left to ask."""
    rows, now_ms = (row for _, row in UNPROVEN.under(shard)), aged_ms(shard)
    due = list(islice(takewhile(lambda row: row.due_ms <= now_ms, rows), MAX_SEARCHES_AT_ONCE))
    searches = []
    for row in due:
        room = open_room(shard, row.room_id)
        is_sought = room is not None and room.is_joined and not room.sender_of(row.target_id)
        searches.append((row, survey_of(room) if room and is_sought else None))
        shard.pause()
    return searches


@operation("federation.end_search_try")
def end_search_try(shard: Shard, room_id: str, row: Unproven, is_over: bool) -> None:
    room = open_room(shard, room_id)
    sender = room.sender_of(row.target_id) if room else None
    if UNPROVEN.get(shard, row.due_ms, room_id, row.number) is None:
        return
    UNPROVEN.delete(shard, row.due_ms, room_id, row.number)
    age_ms = max(0, aged_ms(shard) - row.came_ms)
    if room and sender and server_of(sender) == row.server:
        announce(room, row.number, row.target_id)
    elif sender or is_over or row.came_ms < ago_ms(shard, LONGEST_SEARCH_MS):
        logger.info("A redaction of %s in %s stays withheld", row.target_id, room_id)
    else:
        row.due_ms = aged_ms(shard) + min(age_ms + 1000, LONGEST_REST_MS)
        UNPROVEN.put(shard, row.due_ms, room_id, row.number, value=row)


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
