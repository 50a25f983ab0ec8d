"""Members' redactions, also of messages whose sender this server no longer knows.

Those were compacted before format 4, or are past the anchor horizon. Another server's copy still
has our signature, which proves who sent it.
"""

import asyncio
import logging

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.errors import RemoteError
from cairn.federation.inbound.gaps import Survey, survey_of
from cairn.federation.inbound.source import Source
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, redact_event
from cairn.protocol.names import MEMBER, REDACTION
from cairn.rooms.actions.sending import send_message
from cairn.rooms.registry import open_room, require_room

logger = logging.getLogger(__name__)


async def send_redaction(
    front: Front,
    room_id: str,
    user_id: str,
    device_id: str,
    endpoint: str,
    txn_id: str,
    content: bytes,
) -> str:
    async def send() -> str:
        return await front.cluster.call(
            send_message, room_id, user_id, device_id, endpoint, txn_id, REDACTION, content
        )

    try:
        return await send()
    except MatrixError as refusal:
        target = decode_object(content).get("redacts") if refusal.status == 403 else None
        if not isinstance(target, str) or not await _recover_sender(
            front, room_id, user_id, target
        ):
            raise
    return await send()


async def _recover_sender(front: Front, room_id: str, user_id: str, event_id: str) -> bool:
    """Whether the room has only now learned that the user sent this event."""
    survey = await front.cluster.call(plan_sender_search, room_id, user_id, event_id)
    if survey is None:
        return False
    sources = [Source(front, server, room_id, survey) for server in survey.sources]
    asking = [front.tasks.spawn(_copies_from(source, event_id)) for source in sources]
    for answer in asyncio.as_completed(asking):
        for event in await answer:
            if event.sender == user_id:
                await front.cluster.call(note_sender, room_id, event)
            return event.sender == user_id
    return False


async def _copies_from(source: Source, event_id: str) -> list[Event]:
    try:
        return await source.events([event_id])
    except RemoteError as error:
        logger.info("No copy of %s: %s", event_id, error.message)
        return []


@operation
def plan_sender_search(shard: Shard, room_id: str, user_id: str, event_id: str) -> Survey | None:
    """None unless a member asks, about an event of which the room may have forgotten that."""
    room = open_room(shard, room_id)
    if room is None or room.membership(user_id) != "join" or room.sender_of(event_id):
        return None
    return survey_of(room) if room.head.horizon or room.events.find(event_id) else None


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
