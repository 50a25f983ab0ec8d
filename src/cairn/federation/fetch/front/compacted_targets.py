"""Fetching the IDs of compacted events again, as one may be a hidden redaction's target.

An anchor keeps only a hash of its ID. Nothing that is fetched here is stored, and a match proves
itself. See `hidden_redactions`.
"""

from itertools import chain
from math import inf

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task, finish_task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.backfill import MAX_EVENTS, MAX_STARTS
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.front.true_copies import BETWEEN_TRIES
from cairn.federation.fetch.shard.gaps import plan_backfill
from cairn.federation.fetch.shard.hidden_redactions import (
    SEEK_TARGETS,
    Search,
    Sought,
    plan_target_search,
    try_targets,
)
from cairn.runtime.errors import Unavailable


@runs(SEEK_TARGETS, in_order=False, is_slow=True, retries=BETWEEN_TRIES)
async def seek_targets(front: Front, task: Task) -> None:
    call, room_id = front.cluster.call, task.subject
    sought = msgspec.msgpack.decode(task.details, type=Sought)
    if (search := await call(plan_target_search, room_id, task.number, sought)) is None:
        return
    survey, _ = await call(plan_backfill, room_id)
    failure = None
    for server in dict.fromkeys([*search.redactors, *survey.sources]):
        try:
            if await _walk(front, Source(front, server, room_id, survey), room_id, sought, search):
                break
        except RemoteError as error:
            failure = error
    else:
        if failure:
            raise Unavailable(failure.message)
    await call(finish_task, room_id, task.number)


async def _walk(front: Front, source: Source, room_id: str, sought: Sought, search: Search) -> bool:
    """Whether no other server need be asked: all are found, or this one has withheld nothing."""
    wanted, is_whole = dict.fromkeys(search.starts, inf), True
    while wanted:
        starts = sorted(wanted, key=wanted.__getitem__, reverse=True)[:MAX_STARTS]
        page = list(chain(*await source.history_with_unproven(starts, MAX_EVENTS)))
        senders = {event.event_id: event.sender for event in page}
        is_left, was_here = await front.cluster.call(try_targets, room_id, sought.numbers, senders)
        if not is_left:
            return True
        if senders.keys().isdisjoint(starts):
            is_whole = False
            for event_id in starts:
                del wanted[event_id]
        for event in sorted(page, key=lambda event: -event.depth):
            if (child_depth := wanted.pop(event.event_id, None)) is None:
                continue
            may_be_cycle = search.has_chosen_ids and event.depth >= child_depth
            if not may_be_cycle and (was_here or event.depth > search.first_depth):
                wanted |= dict.fromkeys(event.prev_events, event.depth)
    return is_whole
