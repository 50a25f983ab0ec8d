"""Which of the events that came during a join lie before it. Depth alone cannot tell."""

import asyncio
import logging

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.fetch.front.source import MAX_LIST_BYTES, MAX_LISTED_EVENTS
from cairn.federation.outside import remote
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.parsing import parse_pdu
from cairn.protocol.versions import RoomVersion
from cairn.services.membership.shard.joining import least_waiting_depth

logger = logging.getLogger(__name__)

MAX_ANCESTORS = 20_000
MAX_STARTS = 20
PATIENCE_S = 15.0


class _Pdus(msgspec.Struct):
    pdus: list[Raw]


async def ancestors_of(front: Front, server: str, join: Event, version: RoomVersion) -> list[str]:
    """As far back as any event waits, or as that server tells. Nothing of theirs is stored."""
    depth = await front.cluster.call(least_waiting_depth, join.room_id, join.depth)
    found, unread = set(join.prev_events), set(join.prev_events if depth < join.depth else ())
    try:
        async with asyncio.timeout(PATIENCE_S):
            while unread and len(found) < MAX_ANCESTORS:
                starts = sorted(unread)[:MAX_STARTS]
                limit = min(join.depth - depth + MAX_STARTS, MAX_LISTED_EVENTS)
                uri = endpoint("v1/backfill/{}", join.room_id, query={"v": starts, "limit": limit})
                answer = await remote(front).call(server, "GET", uri, _Pdus, limit=MAX_LIST_BYTES)
                parsed = (parse_pdu(pdu, version) for pdu in answer.pdus[:MAX_LISTED_EVENTS])
                given = {each.event_id: each.claim for each in parsed}
                while read := unread & given.keys():
                    deeper = (given[each] for each in read if given[each].depth >= depth)
                    new = {parent for event in deeper for parent in event.prev_events} - found
                    found |= new
                    unread = (unread - read) | new
                unread.difference_update(starts)
    except (MatrixError, TimeoutError) as error:
        logger.info("%s did not show what precedes our join to %s: %r", server, join.room_id, error)
    return list(found)
