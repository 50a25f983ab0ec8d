"""Taking a gap that does not fit the inbox, from its oldest events forwards.

A front walks back without storing what it passes (`long_walk`), and brings each page again on its
way forwards. Only events that still lack something then need space, and the oldest get it.
"""

import enum

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard.gaps import judge_at_once, needed_among, stays_refused
from cairn.federation.fetch.shard.releasing import release_later
from cairn.federation.fetch.shard.stranding import AFTER_SILENCE_S
from cairn.federation.judge.shard.judging import absent_parents
from cairn.protocol.events import Event
from cairn.rooms.inbox.backlog import Hole
from cairn.rooms.inbox.escorts import Escorted
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.inbox.ordering import follow_links
from cairn.rooms.intake import freezing
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.runtime import clock

MAX_PAGES = 100_000
"""For a walk that holds up others. State events wait for its end, and it may have none."""


class Page(enum.Enum):
    TAKEN = enum.auto()
    LACKS_PARENTS = enum.auto()
    MUST_WAIT = enum.auto()
    DEAD_END = enum.auto()
    """Something older is withheld, and no space has come free for a minute. Or see `MAX_PAGES`."""
    UNWANTED = enum.auto()


@operation("federation.take_page")
def take_page(
    shard: Shard,
    room_id: str,
    origin: str,
    hole_id: str,
    wanted: str,
    events: list[Event],
    is_oldest: bool,
) -> tuple[Page, dict[str, str]]:
    """Take `wanted`, which leads to the hole, and its ancestors among `events`.

    Gives the parents to fetch first, each with a child. `is_oldest` says that those were tried.
    """
    freezing.refuse_fetching(shard, room_id)
    room, inbox = require_room(shard, room_id), shard.local(Inbox)
    backlog, aside = inbox.backlogs.get(room_id), shard.local(Escorted).event_ids
    if backlog is None or (hole := backlog.holes.get(hole_id)) is None:
        return Page.UNWANTED, {}
    if hole.walk.pages >= MAX_PAGES:
        hole.walk.pages = 0
        return Page.DEAD_END, {}
    offered = {
        event.event_id: event
        for event in events
        if event.event_id not in aside and not stays_refused(room, event)
    }
    if not _is_jammed(hole):
        backlog.note_page(hole, wanted if wanted in offered else "")
    needed = [event for event, _ in needed_among(room, offered, [wanted])]
    room.note_fetched(needed)
    left = judge_at_once(room, origin, needed, [hole_id], ahead_of=hole_id)
    if len(left) < len(needed):
        hole.jammed_since = None
    known = {event.event_id for event in left}
    parents = {
        parent: event.event_id
        for event in left
        for parent in absent_parents(room, event)
        if not (parent in known or parent in backlog.waiters or parent in aside)
        and not inbox.dropped_behind(room_id, parent)
    }
    if parents and not is_oldest:
        hole.walk.pages += hole.walk.holds_up_others
        _note_descent(room, hole, left)
        return Page.LACKS_PARENTS, parents
    fits = _hold_oldest(room, origin, hole, left)
    _note_descent(room, hole, left)
    if fits:
        return Page.TAKEN, {}
    if hole.jammed_since is None:
        hole.jammed_since = clock.monotonic_s()
    is_dead_end = _is_jammed(hole) and (parents or backlog.overdue())
    return Page.DEAD_END if is_dead_end else Page.MUST_WAIT, {}


def _is_jammed(hole: Hole) -> bool:
    since = hole.jammed_since
    return since is not None and clock.monotonic_s() >= since + AFTER_SILENCE_S


def _hold_oldest(room: Room, origin: str, hole: Hole, events: list[Event]) -> bool:
    """Whether all fit. Their holes are then pursued, crossed or shown like any other. Pauses."""
    inbox, room_id, fits = room.shard.local(Inbox), room.room_id, True
    for event in events:
        if not (fits := inbox.make_space_for_ancestor(room_id, origin, len(event.json))):
            break
        lacks, hole.jammed_since = absent_parents(room, event), None
        waiter = inbox.add(origin, event, room.current)
        inbox.backlogs[room_id].note(waiter, lacks, origin)
        inbox.note_descent(hole, event.event_id)  # Before it can be released, or the next one fit.
        release_later(room.shard, room_id, [] if lacks else [waiter])
        room.shard.pause()
    return fits


def _note_descent(room: Room, hole: Hole, passed: list[Event]) -> None:
    """Have the waiters that a walk meets placed ahead of all that follows its hole. Pauses."""
    if not passed:
        return
    with room.writing():
        for event in passed:
            for event_id in (event.event_id, *event.prev_events):
                room.shard.local(Inbox).note_descent(hole, event_id)
            room.shard.pause()
        follow_links(room)
