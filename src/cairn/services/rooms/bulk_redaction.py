"""Driving a shard through a bulk redaction, no faster than the disk budget allows."""

from collections.abc import Awaitable, Callable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.budget.pacing import Lane, Pacing
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.fetch.front.walks import ANY_DEPTH, Walk, through_our_time
from cairn.federation.fetch.shard.absences import MAX_SAVED_IDS, before_absence
from cairn.federation.judge.shard.hidden_redactions import first_depth
from cairn.protocol.events import Event
from cairn.protocol.names import REDACTION
from cairn.rooms.actions import bulk_redaction, compacted_spam
from cairn.rooms.actions.bulk_redaction import (
    PROGRESS,
    REDACT_EVENTS,
    Order,
    advance,
    redaction_progress,
)
from cairn.rooms.actions.compacted_spam import SEARCHES
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.registry import require_room
from cairn.rooms.sync.missed_redactions import targets_in

AT_ONCE = 16
REDACTION_BYTES = 1000
"""Without its reason."""


class Plan(Struct, array_like=True):
    """For the search of one room's compacted history."""

    room_id: str
    wanted: dict[str, int]
    first_depth: int
    since: int
    """The number of the event before which there is nothing to find."""
    redacted: list[str]


@runs(REDACT_EVENTS, in_order=False, is_slow=True)
async def redact_events(front: Front, task: Task) -> None:
    order, call = msgspec.msgpack.decode(task.details, type=Order), front.cluster.call
    await _pace(front, order, lambda: call(redact_some, task.subject, order, AT_ONCE))
    progress = await call(redaction_progress, front.cluster.shard_of(task.subject), order.job_id)
    if progress and not progress.is_done:  # Only at level 8, whatever this front has heard.
        while plan := await call(plan_search, task.subject, order):
            await call(end_search, plan.room_id, order, await _search(front, order, plan))


async def _pace(
    front: Front, order: Order, step: Callable[[], Awaitable[tuple[int, bool]]]
) -> None:
    bucket = front.service(Pacing).lanes[Lane.ESSENTIALS]
    each_bytes, is_done = REDACTION_BYTES + len((order.reason or "").encode()), False
    while not is_done:
        await bucket.take(order.job_id, AT_ONCE * each_bytes, AT_ONCE * each_bytes)
        sent, is_done = await step()
        bucket.give_back((AT_ONCE - sent) * each_bytes)


async def _search(front: Front, order: Order, plan: Plan) -> bool:
    """Whether servers gave all of it."""
    call, room_id = front.cluster.call, plan.room_id
    redacted, named = set(plan.redacted), set[str | None]()
    before_our_time = through_our_time(front, room_id, plan.first_depth)

    async def ends(events: list[Event]) -> set[str]:
        event_ids = [event.event_id for event in events]
        earlier = await call(before_absence, room_id, plan.since, event_ids)
        return {*earlier, *await before_our_time(events)}

    def should_go(event: Event) -> bool:
        """An empty copy alone proves nothing, as its server may not have been allowed to see it."""
        is_gone = event.event_id in redacted or (event.event_id in named and not event.content)
        is_message = event.state_key is None and event.type != REDACTION
        return is_message and event.sender == order.user_id and not is_gone

    async def redact() -> None:
        await _pace(front, order, lambda: call(redact_found, room_id, order, AT_ONCE))

    await redact()
    walk = Walk(front, room_id, plan.wanted, ends)
    async for page in walk.pages(is_patient=True):
        named.update(event.redacts for event in page.events)
        found = [e.event_id for e in page.events if should_go(e) and e.event_id in page.sound]
        redacted.update(found)
        if await call(note_found, room_id, order, walk.wanted, found):
            await redact()
    return not walk.wanted


@operation("rooms.redact_some")
def redact_some(shard: Shard, subject: str, order: Order, most: int) -> tuple[int, bool]:
    return advance(shard, order, most, shard.local(Inbox).origins)


@operation("rooms.plan_search_for_spam")
def plan_search(shard: Shard, subject: str, order: Order) -> Plan | None:
    """None if no room is left."""
    room_id = compacted_spam.next_room(shard, order.job_id)
    if room_id is None or (search := SEARCHES.get(shard, order.job_id, room_id)) is None:
        return None
    room, wanted = require_room(shard, room_id), search.wanted
    if wanted is None:
        wanted = dict.fromkeys(room.checkpoint.extremities if room.checkpoint else (), ANY_DEPTH)
    since = search.from_number or compacted_spam.first_membership(room, order.user_id)
    return Plan(room_id, wanted, first_depth(room), since, list(targets_in(room)))


@operation("rooms.note_spam_found")
def note_found(
    shard: Shard, room_id: str, order: Order, wanted: dict[str, int], found: list[str]
) -> bool:
    """Whether there is anything to redact."""
    room, job_id = require_room(shard, room_id), order.job_id
    with shard.lock((REDACT_EVENTS, job_id)):
        progress, search = PROGRESS.get(shard, job_id), SEARCHES.get(shard, job_id, room_id)
        if progress is None or search is None:
            return False
        terms = room, search, order.user_id, progress.ordered_at
        found = [*search.found, *(each for each in found if compacted_spam.should_go(*terms, each))]
        search = replace(search, found=list(dict.fromkeys(found)))
        if len(wanted) <= MAX_SAVED_IDS:
            search.wanted = wanted
        SEARCHES.put(shard, job_id, room_id, value=search)
        return bool(search.found)


@operation("rooms.redact_spam_found")
def redact_found(shard: Shard, room_id: str, order: Order, most: int) -> tuple[int, bool]:
    return bulk_redaction.redact_found(shard, order, room_id, most)


@operation("rooms.end_search_for_spam")
def end_search(shard: Shard, room_id: str, order: Order, is_whole: bool) -> None:
    bulk_redaction.end_search(shard, order, room_id, is_whole)
