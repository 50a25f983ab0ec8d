"""Fetching the IDs of compacted events again, as one may be a hidden redaction's target.

An anchor keeps only a hash of its ID. Nothing that is fetched here is stored, and a match proves
itself. See `hidden_redactions`.
"""

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task, finish_task
from cairn.cluster.tasks.runner import runs
from cairn.federation.fetch.front.true_copies import BETWEEN_TRIES
from cairn.federation.fetch.front.walks import ANY_DEPTH, Walk, through_our_time
from cairn.federation.judge.shard.hidden_redactions import (
    SEEK_TARGETS,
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
    ends = through_our_time(front, room_id, search.first_depth)
    walk = Walk(front, room_id, dict.fromkeys(search.starts, ANY_DEPTH), ends)
    async for page in walk.pages(search.redactors, is_patient=True):
        senders = {event.event_id: event.sender for event in page.events}
        is_left, _ = await call(try_targets, room_id, sought.numbers, senders)
        if not is_left:
            break
    else:
        if walk.wanted and walk.failure:
            raise Unavailable(walk.failure.message)
    await call(finish_task, room_id, task.number)
