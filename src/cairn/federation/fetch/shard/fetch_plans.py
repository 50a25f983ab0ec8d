"""What a shard asks a front to fetch, and choosing it from the room's backlog."""

import enum
from collections.abc import Iterable

import msgspec

from cairn.federation.fetch.shard import merges, moderators
from cairn.federation.fetch.shard.gaps import Step, Survey, further_sources, survey_of
from cairn.federation.fetch.shard.releasing import release_later
from cairn.federation.fetch.shard.successions import UNANSWERED, Crossed
from cairn.rooms.inbox.arrivals import arrival_in
from cairn.rooms.inbox.backlog import FIRST_STRIDE, Backlog, Hole, Waiter, Walk
from cairn.rooms.inbox.built_on import copy_of
from cairn.rooms.inbox.escorts import Escorted
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.model import Missing
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.runtime import clock

ERRAND = "errand"
OTHER_SOURCES = 2
DOUBTS_AT_ONCE = 20
BYPASS_ORIGINS = 4
BYPASS_AFTER_S = 4.0
"""A dead end may be left behind this long after it was first asked about and answered."""


class Answer(enum.IntEnum):
    """How an errand ended."""

    HELPED = enum.auto()
    REFUSED = enum.auto()
    """The server that it was for answered, and said no."""
    WAITING = enum.auto()
    """For keys, or for a server that is away while others answer."""
    UNHEARD = enum.auto()
    """No server answered, so it may be this one that is cut off."""
    INTERRUPTED = enum.auto()
    """By a fault of this server's own."""
    FAILED = enum.auto()
    """The server answered and was no help, but has not said no, or a fault that may pass was in the
    way. The room may go on past the hole, and no event gets an error for it. From level 8."""


class Blocked(msgspec.Struct):
    """An event that waits for something which is not in the inbox."""

    event_id: str
    missing: Missing
    may_cross: bool
    """Whether a peer's word for the state may be taken, if the parents cannot be had."""
    stuck_s: float
    heard_s: float = 0.0
    """The part of that which counts against other servers. See `Hole.heard_s`."""


class Bypass(msgspec.Struct):
    """An event behind a dead end. Its origin may know the state there, if not at the hole."""

    origin: str
    blocked: Blocked


class Errand(msgspec.Struct):
    """With no survey, it is to verify the events whose keys could not be fetched before."""

    room_id: str
    origin: str
    survey: Survey | None = None
    blocked: list[Blocked] = []
    others: list[str] = []
    """Whom to ask if the origin is no help."""
    step: Step = Step(FIRST_STRIDE, False)
    bypasses: list[Bypass] = []
    """Nearest first, since those that one passes go on waiting."""
    doubted: list[str] = []
    """Merges at which `others` are asked for the state. See `merges`."""
    question: moderators.Question | None = None
    unanswered: Crossed | None = None
    walked_to: str = ""
    """An event that each of `others` is asked for. 0.7.0 ignores it, and so answers `REFUSED`."""


def plan_second_opinion(room: Room, tries: int) -> Errand | None:
    """Each try starts further down both lists."""
    doubted, servers = merges.doubted(room), merges.arbiters(room)
    errand = Errand(room.room_id, "", survey_of(room))
    errand.unanswered = UNANSWERED.get(room.shard, room.room_id)
    if doubted and servers:
        errand.others = _turn(servers, tries, OTHER_SOURCES)
        errand.doubted = _turn(doubted, tries, DOUBTS_AT_ONCE)
    return errand if errand.doubted or errand.unanswered else None


def plan_vouching(room: Room) -> Errand | None:
    question = moderators.question_for(room)
    return Errand(room.room_id, "", survey_of(room), question=question) if question else None


def plan_walk_check(room: Room, walk: Walk) -> Errand | None:
    """None if nothing waits behind it any more. Pauses."""
    backlog, origins = room.shard.local(Inbox).backlogs.get(room.room_id), set[str]()
    for heir in backlog.heirs(hole.event_id for hole in backlog.holes_of(walk)) if backlog else ():
        origins.update(origin for origin, _ in heir.copies)
        room.shard.pause()
    if not (servers := [each for each in origins if is_allowed(room, each)]):
        return None
    return Errand(room.room_id, "", survey_of(room), others=servers, walked_to=walk.last_given)


def _turn(names: list[str], tries: int, count: int) -> list[str]:
    start = tries * count % len(names)
    return (names[start:] + names[:start])[:count]


def plan_fetch(room: Room, server: str, holes: list[Hole]) -> Errand | None:
    blocked = {b.event_id: b for hole in holes if (b := _blocked_by(room, server, hole))}
    if not blocked or not is_allowed(room, server):
        return None
    survey, own = survey_of(room), [hole for hole in holes if hole.origin == server]
    others = [other for other in survey.sources if other != server] if own else []
    if others:  # Each try starts further down the list.
        others = _turn(others, own[0].failures, OTHER_SOURCES)
        further = further_sources(room.shard, room.room_id) if own[0].failures else []
        if further := [other for other in dict.fromkeys(further) if other != server]:
            others += _turn(further, own[0].failures - 1, OTHER_SOURCES)
    step = Step(max(hole.stride for hole in holes), any(hole.is_stock for hole in own))
    return Errand(room.room_id, server, survey, list(blocked.values()), others, step)


def plan_bypass(room: Room, only_untried: bool) -> Errand | None:
    """The nearest event of each of a few origins, and those 1, 4, 16... from the end.

    Each success leaves fewer waiting, so the tries close in on the first whose state is known.
    """
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    heirs = (
        [h for h in _stuck(room, backlog) if not (only_untried and h.was_tried)] if backlog else []
    )
    nearest: dict[str, Bypass] = {}
    for heir in heirs:
        is_new = heir.copies and heir.copies[0][0] not in nearest and len(nearest) < BYPASS_ORIGINS
        if is_new and (bypass := _bypass_at(room, heir)):
            nearest.setdefault(bypass.origin, bypass)
        heir.was_tried = True
        room.shard.pause()
    spread = [heirs[-(1 << power)] for power in range(0, len(heirs).bit_length(), 2)]
    found = [*nearest.values(), *filter(None, (_bypass_at(room, h) for h in reversed(spread)))]
    bypasses = list({bypass.blocked.event_id: bypass for bypass in found}.values())
    return Errand(room.room_id, "", survey_of(room), bypasses=bypasses) if bypasses else None


def ripe_at(dead_end: Hole) -> float:
    return (dead_end.first_heard_at or dead_end.since) + BYPASS_AFTER_S


def _stuck(room: Room, backlog: Backlog) -> Iterable[Waiter]:
    """A server that has not refused a hole may only be slow, so its own events go on waiting."""
    backlog.dead_ends = {h for h in backlog.dead_ends if backlog.holes.get(h.event_id) is h}
    ripe = [hole for hole in backlog.dead_ends if clock.monotonic_s() >= ripe_at(hole)]
    refused = [hole.event_id for hole in ripe if hole.origin in hole.refused_by]
    doubtful = [hole for hole in ripe if hole.origin not in hole.refused_by]
    slow, heirs = {hole.origin for hole in doubtful}, dict[Waiter, None]()
    for hole in doubtful:
        slow.update(set(hole.others_asked).difference(hole.refused_by))
    for heir in backlog.heirs(refused):
        heirs[heir] = None
        room.shard.pause()
    for heir in backlog.heirs(hole.event_id for hole in doubtful):
        if heir.copies and heir.copies[0][0] not in slow:
            heirs[heir] = None
        room.shard.pause()
    return heirs


def _bypass_at(room: Room, heir: Waiter) -> Bypass | None:
    if (copy := copy_of(room, heir)) is None:
        return None
    missing, aside = room.missing_for([copy[1]]), room.shard.local(Escorted).event_ids
    if not missing.parents or not aside.keys().isdisjoint(missing.parents):
        return None
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    holes = filter(None, map(backlog.holes.get, missing.auth_events)) if backlog else ()
    if any(hole.refused_by for hole in holes):  # No state would get it judged.
        return None
    return Bypass(copy[0], Blocked(heir.event_id, missing, True, BYPASS_AFTER_S, BYPASS_AFTER_S))


def _blocked_by(room: Room, server: str, hole: Hole) -> Blocked | None:
    """One child of a hole. If that proves not to need it, the hole is closed."""
    inbox, aside = room.shard.local(Inbox), room.shard.local(Escorted).event_ids
    if not inbox.is_open(hole) or hole.event_id in aside:
        return None
    backlog = inbox.backlogs[room.room_id]
    children = backlog.children[hole.event_id]
    child = next(filter(backlog.is_first, children), children[0])
    hole.is_behind = not backlog.is_first(child)
    missing, given = Missing([], []), arrival_in(room).parent_states
    if (copy := copy_of(room, child)) is not None:
        missing = room.missing_for([copy[1]])
    parents = [
        parent
        for parent in missing.parents
        if parent not in given
        and parent not in backlog.waiters
        and (room.room_id, parent) not in inbox.passed_over
    ]
    if hole.event_id not in parents and hole.event_id not in missing.auth_events:
        if inbox.is_open(hole):
            release_later(room.shard, room.room_id, backlog.fill(hole.event_id))
        return None
    may_cross = hole.origin == server and not hole.is_behind and aside.keys().isdisjoint(parents)
    parents = [parent for parent in parents if parent not in aside]
    missing, stuck_s = Missing(parents, missing.auth_events), clock.monotonic_s() - hole.since
    return Blocked(child.event_id, missing, may_cross, stuck_s, hole.heard_s)
