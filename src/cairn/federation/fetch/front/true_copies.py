"""Asking senders for the events that a third server has given us without their content.

It may not have been allowed to see them, or may have emptied them. The sender's server might never
send them by itself: one that has written us off sends only its newest events.
"""

import asyncio
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.gaps import Survey, plan_backfill
from cairn.federation.judge.shard.emptied import (
    ASK_AGAIN,
    end_asking_again,
    list_emptied,
    take_true_copies,
)
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.unverified.blank_copies import is_blank
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable

MAX_ASKED = 100
PATIENCE_S = 2.0
"""The room waits meanwhile, and most such events have simply been redacted."""
STATE_PATIENCE_S = 30.0
BETWEEN_TRIES = Backoff(1.0, 86_400.0)


async def with_true_copies(
    front: Front, giver: Source, survey: Survey, events: list[Event]
) -> list[Event]:
    version, found = ROOM_VERSIONS[survey.version], dict[str, Event]()
    relayed = (e for e in events if server_of(e.sender) not in (giver.server, front.server_name))
    blank = [event for event in relayed if is_blank(event, version)]
    if not blank:
        return events
    blank.sort(key=lambda event: event.state_key != "")  # The room's settings matter most.
    servers = {server_of(event.sender) for event in blank}
    sources = {server: Source(front, server, blank[0].room_id, survey) for server in servers}

    async def ask(event: Event) -> None:
        with suppress(RemoteError):
            for copy in await sources[server_of(event.sender)].events([event.event_id]):
                found[event.event_id] = copy

    with suppress(TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            await asyncio.gather(*map(ask, blank[:MAX_ASKED]))
    return [found.get(event.event_id, event) for event in events]


@runs(ASK_AGAIN, in_order=False, is_slow=True, retries=BETWEEN_TRIES)
async def ask_again(front: Front, task: Task) -> None:
    """For those that were stored as they came. See `emptied`."""
    call, room_id, server, after = front.cluster.call, task.subject, task.details.decode(), 0
    survey, _ = await call(plan_backfill, room_id)
    source = Source(front, server, room_id, survey)

    async def whole_among(redactor: str, event_ids: list[str]) -> set[str]:
        with suppress(RemoteError):
            given = await Source(front, redactor, room_id, survey).events(event_ids)
            return {e.event_id for e in given if not is_blank(e, ROOM_VERSIONS[survey.version])}
        return set()

    while wanted := await call(list_emptied, room_id, server, after):
        copies = {wanted[copy.event_id]: copy for copy in await source.events(list(wanted))}
        if doubted := await call(take_true_copies, room_id, server, copies, {}):
            doubted.pop(front.server_name, None)
            whole_at = {each: await whole_among(each, ids) for each, ids in doubted.items()}
            await call(take_true_copies, room_id, server, copies, whole_at)
        after = max(wanted.values())
    if not await call(end_asking_again, room_id, server, task.number):
        raise Unavailable(f"{server} has not given some of its messages")


async def with_whole_settings(
    giver: Source, survey: Survey, events: list[Event], descendant: str
) -> list[Event]:
    """Synapse empties a setting that crossed our join, even its own, except in a later state."""
    version, redacted = ROOM_VERSIONS[survey.version], {event.redacts for event in events}
    settings = (e for e in events if e.state_key == "" and e.event_id not in redacted)
    if blank := {event.event_id: event.type for event in settings if is_blank(event, version)}:
        with suppress(RemoteError, TimeoutError):
            async with asyncio.timeout(STATE_PATIENCE_S):
                given = await giver.settings_before(descendant, set(blank.values()))
            whole = {event.event_id: event for event in given if event.event_id in blank}
            return [whole.get(event.event_id, event) for event in events]
    return events
