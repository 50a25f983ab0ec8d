"""Comparing a room's state with a peer's, where ours may lack events of which we kept no trace."""

import logging

from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.old_edges import OldEdge, note_old_edge, plan_old_edges
from cairn.federation.fetch.shard.recheck_store import (
    Recheck,
    end_recheck,
    mend_state,
    plan_recheck,
)
from cairn.federation.verify.front.witnesses import Provenance

logger = logging.getLogger(__name__)


async def recheck(front: Front, room_id: str, has_gained: bool) -> None:
    if (plan := await front.cluster.call(plan_recheck, room_id, has_gained)) is None:
        return
    for server in plan.standing.witnesses:
        try:
            if await _compare_with(front, room_id, server, plan):
                await front.cluster.call(end_recheck, room_id)
                return
        except RemoteError as error:
            logger.info("The state of %s cannot be compared: %s", room_id, error.message)


async def ask_about_old_edges(front: Front, room_id: str) -> bool:
    """Whether any was answered."""
    if (plan := await front.cluster.call(plan_old_edges, room_id)) is None:
        return False
    survey, unanswered = plan[0], list(plan[1])
    for server in survey.sources:
        source = Source(front, server, room_id, survey, None)
        try:
            for edge in list(unanswered):
                if await _ask_about(front, room_id, source, edge):
                    unanswered.remove(edge)
        except RemoteError as error:
            logger.info("No state at the gaps of %s: %s", room_id, error.message)
    return unanswered != plan[1]


async def _ask_about(front: Front, room_id: str, source: Source, edge: OldEdge) -> bool:
    """A server that lacks the missing event may know the state before its child."""
    for event_id in (edge.missing, edge.child):
        if (state := await source.state_before(event_id)) is not None:
            lacking = [edge.missing, *source.lacking_at[event_id]]
            await front.cluster.call(note_old_edge, room_id, edge.missing, state, lacking)
            return True
    return False


async def _compare_with(front: Front, room_id: str, server: str, plan: Recheck) -> bool:
    """At our join, where a state replaces ours, only a moderator's or the only peer's may do so."""

    async def compare_at(event_id: str, is_believed: bool) -> bool:
        # Anyone else could use keys of its own making to speak for a server that outranks it.
        provenance = Provenance(server) if is_believed and server in plan.standing.leaders else None
        source = Source(front, server, room_id, plan.survey, provenance)
        if (theirs := await source.state_before(event_id)) is None:
            return False
        await source.keep_left_out()
        lacking = source.lacking[theirs]
        await front.cluster.call(mend_state, room_id, event_id, theirs, lacking, is_believed)
        return True

    is_believed = server in plan.standing.ranks or plan.standing.witnesses == [server]
    has_compared = plan.join_id is not None and await compare_at(plan.join_id, is_believed)
    if plan.newest_id == plan.join_id:
        return has_compared
    return await compare_at(plan.newest_id, False)
