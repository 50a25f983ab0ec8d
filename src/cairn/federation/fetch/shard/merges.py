"""The state at a merge, when we have some of its parents and nobody gives another.

A server's state for the merge itself is resolved already. Resolving it again with the parents that
we have can give a wrong one, but taking it as it is lets that server drop whatever those parents
hold. So it is taken as it is only if:

- its server has a member whom nobody outranks, and who could do as much openly; or
- it is just what our parents give when resolved with that server's states at the missing ones.

Otherwise the room goes on with the second resolution. If that has changed anything the merge is
*doubted*, and the first kind of server is asked until one answers or a cut passes the merge.
"""

import logging

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.federation.judge.shard.judging import absent_parents
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.inbox.built_on import copy_of
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.model import StateVersion
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.write import provisional
from cairn.rooms.write.arrival import Arrival, find_parents, state_before
from cairn.rooms.write.provisional import Given, Word

logger = logging.getLogger(__name__)

MAX_BETTER_SOURCES = 2

DOUBTED = Records(
    380,
    "doubted merges",
    bool,
    Retention(Keep.COMPACTED, "Until the state there is known, or a cut passes the merge."),
)
"""By room and event ID."""


@operation("federation.better_sources")
def better_sources(
    shard: Shard, room_id: str, event_id: str, source: str, state: StateVersion
) -> list[str] | None:
    """Whom to ask at once for the state before a waiting event. None if this source's will do.

    Nobody, while they owe an answer about an earlier merge, so that the waits do not add up.
    """
    room = require_room(shard, room_id)
    if (merge := waiting_merge(room, event_id)) is None or source in most_powerful(room):
        return None
    with room.writing():
        if resolves_to(room, merge, dict.fromkeys(merge.prev_events, state), state):
            return None
    return [] if any(DOUBTED.under(shard, room_id)) else arbiters(room)[:MAX_BETTER_SOURCES]


def waiting_merge(room: Room, event_id: str) -> Event | None:
    """The event, if it is in the inbox and the room has some of its parents."""
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    waiter = backlog.waiters.get(event_id) if backlog else None
    copy = copy_of(room, waiter) if waiter else None
    if copy is None or len(absent_parents(room, copy[1])) == len(copy[1].prev_events):
        return None
    return copy[1]


def resolves_to(
    room: Room, merge: Event, at_parents: dict[str, StateVersion], state: StateVersion
) -> bool:
    """Whether these states for its missing parents give that one. Needs `writing()`, and pauses."""
    states = find_parents(room, Arrival(merge, b"", None), at_parents)
    return states is not None and not any(room.history.turnover(state_before(room, states), state))


def doubt(room: Room, event_id: str) -> None:
    """For a merge that has just been judged on the second resolution."""
    if _open_word(room, event_id) is not None:
        logger.warning(
            "The state of %s may differ from other servers' after %s", room.room_id, event_id
        )
        DOUBTED.put(room.shard, room.room_id, event_id, value=True)
        room.shard.local(Inbox).ask_about_merges(room.room_id)


def doubted(room: Room) -> list[str]:
    """Forgets those that can no longer be corrected, or need not be. Pauses."""
    found = []
    for key, _ in DOUBTED.under(room.shard, room.room_id):
        if _open_word(room, event_id := parts_of(key, str)[0]) is None:
            DOUBTED.delete(room.shard, room.room_id, event_id)
        else:
            found.append(event_id)
        room.shard.pause()
    return found


def revise(room: Room, event_id: str, state: StateVersion) -> None:
    """Take a better word for a doubted merge. The room is corrected as `writing()` ends."""
    if DOUBTED.get(room.shard, room.room_id, event_id) and (word := _open_word(room, event_id)):
        number, given = word
        given.word, given.states = Word.REVISED, dict.fromkeys(given.states, state)
        provisional.save(room, number, given)
        room.head.closing.append(number)
        room.save_head()
        DOUBTED.delete(room.shard, room.room_id, event_id)


def _open_word(room: Room, event_id: str) -> tuple[int, Given] | None:
    record = room.events.find(event_id)
    if record is None or room.order.is_behind_cut(room.order.cursor_of(record.number)):
        return None
    given = provisional.given_for(room, record.number)
    return (record.number, given) if given and given.word is Word.PARENTS else None


def arbiters(room: Room) -> list[str]:
    """The other servers whose word is taken as it is."""
    ours = room.shard.server_name
    return [each for each in most_powerful(room) if each != ours and is_allowed(room, each)]


def most_powerful(room: Room) -> list[str]:
    """The servers with a joined member whom nobody outranks."""
    levels, named = room.power_levels(), room.ranked_users()
    highest = max(map(levels.user, named), default=0)
    if highest <= levels.needed("users_default"):
        return []
    chiefs = (u for u in named if levels.user(u) == highest and room.membership(u) == "join")
    return list(dict.fromkeys(map(server_of, chiefs)))
