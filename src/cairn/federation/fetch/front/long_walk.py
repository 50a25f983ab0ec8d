"""Walking back through a gap that does not fit the inbox, and then forwards. See `long_gaps`."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.long_gaps import Page
from cairn.protocol.events import Event

REMEMBERED_PAGES = 100_000
"""Of each run this long only the first is remembered. The rest is walked again in its turn."""

Fetch = Callable[[dict[str, str]], Awaitable[list[Event]]]
Take = Callable[[str, list[Event], bool], Awaitable[tuple[Page, dict[str, str]]]]
Trail = list[tuple[str, str]]
"""From the hole backwards, the newest event of each page that is yet to be taken, with a child."""


async def walk(
    hole_id: str, child_id: str, fetch: Fetch, take: Take, trail: Trail | None = None
) -> Page:
    """Gives what became of the last page. `fetch` is given a missing parent, with a child.

    After `MUST_WAIT`, a call with the same `trail` goes on from that page.
    """
    trail = [] if trail is None else trail
    # Only a whole walk gives up, as it must meet the events that have begun to wait meanwhile.
    if trail and (page := await _follow(trail, fetch, take)) is not Page.DEAD_END:
        return page
    trail[:] = [(hole_id, child_id)]
    return await _follow(trail, fetch, take)


async def all_give(sources: list[Source], event_id: str) -> bool:
    """Raises `RemoteError` if one is silent. See `Walk` in `inbox.backlog`."""
    for source in sources:
        with suppress(RemoteError):
            if await source.events([event_id]):
                continue
        if not any(each.event_id == event_id for each in await source.history([event_id], 1)):
            return False
    return True


async def _follow(trail: Trail, fetch: Fetch, take: Take) -> Page:
    hole_id, tried = trail[0][0], {wanted for wanted, _ in trail}
    starts = 1
    while trail:
        starts = min(starts, len(trail))
        if len(tried) > starts + REMEMBERED_PAGES:
            del trail[starts:-1]
            starts, tried = len(trail), {wanted for wanted, _ in trail}
        wanted, child = trail[-1]
        events = await fetch({wanted: child})
        if not events and wanted == hole_id:
            return Page.LACKS_PARENTS
        page, parents = await take(wanted, events, False)
        if older := next((link for link in parents.items() if link[0] not in tried), None):
            trail.append(older)
            tried.add(older[0])
            continue
        if page is Page.LACKS_PARENTS:
            page, _ = await take(wanted, events, True)
        if page is not Page.TAKEN:
            return page
        trail.pop()
    return Page.TAKEN
