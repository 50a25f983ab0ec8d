"""Members' redactions, also of messages whose sender this server no longer knows."""

import asyncio

from cairn.accounts.users import account_suspended
from cairn.cluster.front import Front
from cairn.federation.fetch.front.forgotten_senders import (
    copy_from,
    note_sender,
    plan_sender_search,
)
from cairn.federation.fetch.front.source import Source
from cairn.protocol.canonical import decode_object, encode_checked
from cairn.protocol.errors import MatrixError
from cairn.protocol.names import REDACTION
from cairn.rooms.actions.sending import has_sent, send_message
from cairn.services.bridges.shard.puppets import send_message_at


async def send_redaction(
    front: Front,
    room_id: str,
    user_id: str,
    device_id: str,
    endpoint: str,
    txn_id: str,
    content: bytes,
    is_suspended: bool = False,
    ts: int | None = None,
) -> str:
    if is_suspended:
        content = await _own_and_bare(front, room_id, user_id, content)

    async def send() -> str:
        sending = room_id, user_id, device_id, endpoint, txn_id, REDACTION, content
        if ts is not None:
            return await front.cluster.call(send_message_at, *sending, ts)
        return await front.cluster.call(send_message, *sending)

    try:
        return await send()
    except MatrixError as refusal:
        target = decode_object(content).get("redacts") if refusal.status == 403 else None
        if not isinstance(target, str) or not await _recover_sender(
            front, room_id, user_id, target
        ):
            raise
    return await send()


async def _own_and_bare(front: Front, room_id: str, user_id: str, content: bytes) -> bytes:
    """Suspended members may take back their own events, and say nothing in doing so."""
    target = decode_object(content).get("redacts")
    if not isinstance(target, str) or not (
        await front.cluster.call(has_sent, room_id, user_id, target)
        or await _recover_sender(front, room_id, user_id, target)
    ):
        raise account_suspended()
    return encode_checked({"redacts": target}, strict=False)


async def _recover_sender(front: Front, room_id: str, user_id: str, event_id: str) -> bool:
    """Whether the room has only now learned that the user sent this event."""
    survey = await front.cluster.call(plan_sender_search, room_id, user_id, event_id)
    if survey is None:
        return False
    sources = [Source(front, server, room_id, survey) for server in survey.sources]
    asking = [front.tasks.spawn(copy_from(source, event_id)) for source in sources]
    for answer in asyncio.as_completed(asking):
        if event := await answer:
            if event.sender == user_id:
                await front.cluster.call(note_sender, room_id, event)
            return event.sender == user_id
    return False
