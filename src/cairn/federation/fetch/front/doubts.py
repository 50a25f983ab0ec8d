"""Walking back from our checkpoints through other servers' history, to see what has been here.

See `shard.doubts`.
"""

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.fetch.front.true_copies import BETWEEN_TRIES
from cairn.federation.fetch.front.walks import ANY_DEPTH, Walk
from cairn.federation.fetch.shard.doubts import (
    Inquiry,
    Question,
    missing_links,
    plan_inquiry,
    settle_doubts,
)
from cairn.protocol.events import Event
from cairn.rooms.gaps.doubts import SETTLE_DOUBTS
from cairn.runtime.errors import Unavailable


@runs(SETTLE_DOUBTS, is_slow=True, retries=BETWEEN_TRIES)
async def settle(front: Front, task: Task) -> None:
    call, room_id = front.cluster.call, task.subject
    while inquiry := await call(plan_inquiry, room_id, int.from_bytes(task.details)):
        old, new = await search(front, room_id, inquiry) if inquiry.questions else ([], [])
        await call(settle_doubts, room_id, old, new)
        if len(old) + len(new) < len(inquiry.questions):
            raise Unavailable("No server has given the history that says what has been here")


async def search(front: Front, room_id: str, inquiry: Inquiry) -> tuple[list[str], list[str]]:
    """Those that have been here or are redacted, and those that are proven new."""
    questions, starts = inquiry.questions, inquiry.starts
    least_depth, least_ms = questions[0].depth, min(each.dated_ms for each in questions)
    unmet, gaps = {each.event_id for each in questions} - starts.keys(), set[tuple[str, str]]()

    async def ends(events: list[Event]) -> set[str | tuple[str, str]]:
        """Both figures must agree, or one false depth would hide the redactions above it."""
        links = [(event.event_id, parent) for event in events for parent in event.prev_events]
        gaps.update(await front.cluster.call(missing_links, room_id, links))
        older = (e for e in events if e.depth < least_depth and e.origin_server_ts < least_ms)
        return {*gaps.intersection(links), *(event.event_id for event in older)}

    walk = Walk(front, room_id, dict.fromkeys(starts, ANY_DEPTH), ends)
    async for page in walk.pages(inquiry.senders, is_patient=True):
        for event in page.events:
            unmet -= {each for each in event.prev_events if (event.event_id, each) not in gaps}
            unmet -= {event.event_id, event.redacts}
        if not unmet:
            break
    deepest = max((depth for each, depth in walk.wanted.items() if each not in starts), default=-1)
    latest_ms = max((starts[each] for each in walk.wanted if each in starts), default=None)

    def is_past_what_is_withheld(question: Question) -> bool:
        return question.depth > deepest and (latest_ms is None or question.since_ms > latest_ms)

    new = (each for each in questions if each.event_id in unmet and is_past_what_is_withheld(each))
    old = (each for each in questions if each.event_id not in unmet)
    return [each.event_id for each in old], [each.event_id for each in new]
