"""Asking senders for the messages of which we have only skeletons, before those are served.

Synapse shows a message empty for good if its first copy was. Nothing is stored here.
"""

import asyncio
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.gaps import plan_backfill
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.serving.reading import Reading, lacking_text
from cairn.rooms.store.skeletons import FROM_LEVEL

PATIENCE_S = 3.0
"""The asker's room waits meanwhile, and the senders' servers may have gone."""


async def fill_in(front: Front, asker: str, found: Reading) -> None:
    """An answer with a skeleton always has the compacted answer beside it."""
    if not (found.notice and found.events) or front.cluster.view.level < FROM_LEVEL:
        return
    call, room_id = front.cluster.call, found.events[0].room_id
    others = [e for e in found.events if server_of(e.sender) not in (asker, front.server_name)]
    if not (others and (bare := await call(lacking_text, room_id, asker, _ids(others)))):
        return
    survey, _ = await call(plan_backfill, room_id)
    whole = dict[str, Event]()

    async def ask(server: str) -> None:
        wanted = [e for e in others if e.event_id in bare and server_of(e.sender) == server]
        with suppress(RemoteError):
            copies = await Source(front, server, room_id, survey).events(_ids(wanted))
            # In the first room versions, a sender can give another event under the same ID.
            hashes = {event.event_id: event.pdu()["hashes"] for event in wanted}
            whole.update((c.event_id, c) for c in copies if c.pdu()["hashes"] == hashes[c.event_id])

    with suppress(TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            await asyncio.gather(*map(ask, {server_of(event.sender) for event in others}))
    found.events = [whole.get(event.event_id, event) for event in found.events]


def _ids(events: list[Event]) -> list[str]:
    return [event.event_id for event in events]
