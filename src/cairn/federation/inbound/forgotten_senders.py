"""Learning again who sent a message, which decides who may redact it.

The room forgets that past the anchor horizon, and never kept it for what it compacted before
format 4. Another server's copy still has the sender's signature.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.errors import RemoteError
from cairn.federation.inbound.brief_refusals import BriefRefusals
from cairn.federation.inbound.gaps import Survey, survey_of
from cairn.federation.inbound.source import Source
from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.registry import open_room, require_room

logger = logging.getLogger(__name__)

PATIENCE_S = 5.0
UNANSWERED = "The sending server gave no answer about a message that its member redacts"


async def recover_targets(front: Front, events: Sequence[Event], origin: str = "") -> None:
    """Call this before the events are judged: a device never returns to a withheld redaction.

    `origin` is a server that has sent them, and would do so again after a 429. It gets one if it
    gives no answer about its own member's message.
    """

    async def recover(redaction: Event, target_id: str) -> None:
        room_id, sender, call = redaction.room_id, redaction.sender, front.cluster.call
        if (survey := await call(plan_sender_search, room_id, sender, target_id)) is None:
            return
        own = server_of(sender)
        copy, has_answered = await _ask(Source(front, own, room_id, survey), target_id)
        if copy is None:
            others = [
                Source(front, name, room_id, survey) for name in survey.sources if name != own
            ]
            copy = await _first_copy(front, others, target_id)
        if copy and server_of(copy.sender) == own:
            await call(note_sender, room_id, copy)
        elif not copy and own == origin and not has_answered:
            await call(wait_for_origin, room_id, origin)

    if redactions := [(event, event.redacts) for event in events if event.redacts]:
        given = {event.event_id for event in events}
        await asyncio.gather(*(recover(*each) for each in redactions if each[1] not in given))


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


@operation("federation.wait_for_origin")
def wait_for_origin(shard: Shard, room_id: str, origin: str) -> None:
    shard.local(BriefRefusals).refuse(origin, UNANSWERED)
    logger.info("A redaction in %s may be withheld, as %s does not answer", room_id, origin)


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
    if room.sender_of(event.event_id):
        shard.local(BriefRefusals).forget(server_of(event.sender), UNANSWERED)
