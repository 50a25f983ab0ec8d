"""Fetching history that this server never had, when a reader reaches a gap."""

import logging

from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.federation.inbound.gaps import add_history, missing_for, plan_backfill
from cairn.federation.inbound.source import Source
from cairn.protocol.events import Event
from cairn.runtime.shared_work import SharedWork

logger = logging.getLogger(__name__)

MAX_EVENTS = 100
MAX_STARTS = 10
MAX_EDGES = 10
"""How many of the oldest events' parents are worth a request for the state there."""


async def backfill(
    front: Front, room_id: str, limit: int = MAX_EVENTS, before: list[str] | None = None
) -> int:
    """Fill a gap from its missing parents, or else go back from the oldest event that we have.

    Gives the number of events gained, which is 0 if no server in the room will help.
    """
    limit, starts = max(min(limit, MAX_EVENTS), 1), (before or [])[:MAX_STARTS]
    key = (room_id, *starts)
    return await front.service(_under_way).run(
        key, lambda: _backfill(front, room_id, limit, starts)
    )


def _under_way(front: Front) -> SharedWork[int]:
    return SharedWork()


async def _backfill(front: Front, room_id: str, limit: int, starts: list[str]) -> int:
    survey, oldest_parents = await front.cluster.call(plan_backfill, room_id)
    starts = starts or oldest_parents[:MAX_STARTS]
    for server in survey.sources if starts else ():
        source = Source(front, server, room_id, survey)
        try:
            events = await source.history(starts, limit)
            if events and (gained := await _store(front, room_id, source, events)):
                return gained
        except RemoteError as error:
            logger.info("No history of %s: %s", room_id, error.message)
    return 0


async def _store(front: Front, room_id: str, source: Source, events: list[Event]) -> int:
    missing = await front.cluster.call(missing_for, room_id, events)
    states = {parent: await source.state_after(parent) for parent in missing.parents[:MAX_EDGES]}
    lacking = set((await front.cluster.call(missing_for, room_id, events)).auth_events)
    for event in events:
        if cited := [event_id for event_id in event.auth_events if event_id in lacking]:
            await source.store_auth_chain(event.event_id, cited)
            lacking.difference_update(cited)
    known = {parent: state for parent, state in states.items() if state is not None}
    return await front.cluster.call(add_history, room_id, events, known)
