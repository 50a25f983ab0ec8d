"""Reading an absence without storing it, and fetching it down to any redaction that concerns us.

See `shard.absences_at_level_7`.
"""

import logging

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.backfill import MAX_EVENTS, MAX_STARTS, backfill
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.front.true_copies import BETWEEN_TRIES
from cairn.federation.fetch.shard.absences_at_level_7 import (
    READ_ABSENCE,
    Absence,
    end_absence,
    unplaced_among,
    unread_in_absence,
    unredacted_among,
)
from cairn.federation.fetch.shard.gaps import plan_backfill
from cairn.protocol.names import REDACTION
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

MAX_PAGES, BUDGET_SHARE = 50, 1 / 500
"""What is fetched counts as history, and takes the place of the room's other messages."""


@runs(READ_ABSENCE, in_order=False, is_slow=True, retries=BETWEEN_TRIES)
async def read_absence(front: Front, task: Task) -> None:
    call, room_id = front.cluster.call, task.subject
    absence = msgspec.msgpack.decode(task.details, type=Absence)
    if not (starts := await call(unread_in_absence, room_id, absence)):
        return
    survey, _ = await call(plan_backfill, room_id)
    found, failure, is_whole = set[str](), None, False
    for server in survey.sources:
        try:
            source = Source(front, server, room_id, survey)
            if is_whole := await _walk(front, source, room_id, starts, found):
                break
        except RemoteError as error:
            failure = error if error.is_passing else failure
    if await _fetch_down_to(front, room_id, absence, sorted(found)) and is_whole:
        await call(end_absence, room_id, absence.join)
    elif failure and not is_whole:
        raise Unavailable(failure.message)


async def _walk(
    front: Front, source: Source, room_id: str, starts: list[str], found: set[str]
) -> bool:
    """Adds the redactions of what we hold, and those whose targets are hidden from us.

    Gives whether no other server need be asked, as this one has withheld nothing.
    """
    call, seen, is_whole = front.cluster.call, set[str](), True
    spare_bytes = BUDGET_SHARE * front.cluster.view.budget_bytes
    for _ in range(MAX_PAGES):
        asked = starts[:MAX_STARTS]
        sound, unproven = await source.history_with_unproven(asked, MAX_EVENTS)
        given = {event.event_id: event for event in (*unproven, *sound)}
        new = set(await call(unplaced_among, room_id, list(given.keys() - seen)))
        if (spare_bytes := spare_bytes - sum(len(given[each].json) for each in new)) < 0:
            break
        seen.update(given)
        if given.keys().isdisjoint(asked):
            is_whole = False
            seen.update(asked)
        redactions = [each for each in sound if each.type == REDACTION and each.event_id in new]
        held = await call(unredacted_among, room_id, [e.redacts for e in redactions if e.redacts])
        found.update(e.event_id for e in redactions if not e.redacts or e.redacts in held)
        parents = (parent for each in sorted(new) for parent in given[each].prev_events)
        ahead = [each for each in dict.fromkeys([*starts, *parents]) if each not in seen]
        if not (starts := await call(unplaced_among, room_id, ahead)):
            return is_whole
    logger.warning("Only the newest events of an absence from %s were read for redactions", room_id)
    return True


async def _fetch_down_to(front: Front, room_id: str, absence: Absence, wanted: list[str]) -> bool:
    """As a reader would, so that each is judged in its place. Gives whether all have one."""
    call = front.cluster.call
    for _ in range(2 * MAX_PAGES):
        if not (wanted and await call(unplaced_among, room_id, wanted)):
            return True
        if not (starts := await call(unread_in_absence, room_id, absence)):
            break
        if not await backfill(front, room_id, before=starts):
            raise Unavailable("No server gave the history in which a redaction lies")
    return False
