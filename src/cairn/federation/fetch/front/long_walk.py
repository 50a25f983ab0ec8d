"""Walking back through a gap that does not fit the inbox, and then forwards. See `long_gaps`."""

from collections.abc import Awaitable, Callable

from cairn.federation.fetch.shard.long_gaps import Page
from cairn.protocol.events import Event

MAX_PAGES = 100_000
"""Bounds a walk's memory, which is two IDs for each page, and ends a chain that has no end."""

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


async def _follow(trail: Trail, fetch: Fetch, take: Take) -> Page:
    hole_id, tried = trail[0][0], {wanted for wanted, _ in trail}
    while trail:
        if len(tried) > MAX_PAGES:
            return Page.DEAD_END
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
