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
from cairn.federation.inbound.gaps import Survey, survey_of
from cairn.federation.inbound.source import Source
from cairn.protocol.events import Event, redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.registry import open_room, require_room

logger = logging.getLogger(__name__)

PATIENCE_S = 5.0


async def recover_targets(front: Front, events: Sequence[Event]) -> None:
    """Call this before the events are judged: a device never returns to a withheld redaction."""

    async def recover(redaction: Event, target_id: str) -> None:
        room_id, sender = redaction.room_id, redaction.sender
        if survey := await front.cluster.call(plan_sender_search, room_id, sender, target_id):
            copy = None
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    for server in dict.fromkeys([server_of(sender), *survey.sources]):
                        if copy := await copy_from(
                            Source(front, server, room_id, survey), target_id
                        ):
                            break
            if copy and server_of(copy.sender) == server_of(sender):
                await front.cluster.call(note_sender, room_id, copy)

    if redactions := [(event, event.redacts) for event in events if event.redacts]:
        given = {event.event_id for event in events}
        await asyncio.gather(*(recover(*each) for each in redactions if each[1] not in given))


async def copy_from(source: Source, event_id: str) -> Event | None:
    try:
        return next(iter(await source.events([event_id])), None)
    except RemoteError as error:
        logger.info("No copy of %s: %s", event_id, error.message)
        return None


@operation
def plan_sender_search(shard: Shard, room_id: str, user_id: str, event_id: str) -> Survey | None:
    """None unless a plain member asks, about an event whose sender may be forgotten."""
    room = open_room(shard, room_id)
    if room is None or room.membership(user_id) != "join" or room.sender_of(event_id):
        return None
    is_forgotten = room.head.horizon or room.events.find(event_id)
    is_needed = is_forgotten and not room.power_levels().may(user_id, "redact")
    return survey_of(room) if is_needed else None


@operation
def note_sender(shard: Shard, room_id: str, event: Event) -> None:
    room = require_room(shard, room_id)
    with room.writing():
        author = room.state_number((MEMBER, event.sender))
        if (record := room.events.find(event.event_id)) is None:
            room.add_outliers([redact_event(event, room.version)])
        elif not record.author:
            record.author = author
            room.events.save(record)
