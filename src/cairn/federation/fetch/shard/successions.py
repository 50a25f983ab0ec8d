"""Whether a state event in a gap replaced the value that we hold, though its date says otherwise.

If it did not, our extremity is a fork. If it did, taking that for a fork can void the gap's bans
and joins. So before the gap is crossed, a server that could set that state openly is asked for the
state before the event. See `rooms.write.continuation`.
"""

from operator import attrgetter

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard.merges import MAX_BETTER_SOURCES, arbiters
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import StateVersion
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.write import continuation
from cairn.rooms.write.overtaking import STATES_TRIED

MAX_DOUBTS = 5


class Doubt(Struct):
    event_id: str
    held_id: str
    servers: list[str]


@operation("federation.doubted_successions")
def doubted_successions(
    shard: Shard, room_id: str, source: str, states: list[StateVersion]
) -> list[Doubt]:
    """Those on which it depends whether these states have gone on from our deepest extremities."""
    room, found = require_room(shard, room_id), dict[int, int]()
    with room.writing():
        for tip in sorted(room.head.tips, key=attrgetter("depth"))[-STATES_TRIED:]:
            for state in list(dict.fromkeys(states))[:STATES_TRIED]:
                found |= continuation.doubts(room, tip, state)
        newest = sorted(found.items(), reverse=True)[:MAX_DOUBTS]
        return [_doubt(room, source, number, held) for number, held in newest]


def _doubt(room: Room, source: str, number: int, held: int) -> Doubt:
    event = room.event(number)
    able = dict.fromkeys([server_of(event.sender), *arbiters(room)])
    servers = [each for each in able if each != room.shard.server_name and is_allowed(room, each)]
    servers.sort(key=lambda each: each != source)
    return Doubt(event.event_id, room.event_id(held), servers[:MAX_BETTER_SOURCES])


@operation("federation.note_succession")
def note_succession(
    shard: Shard, room_id: str, doubt: Doubt, state_before: StateVersion
) -> str | None:
    """For the state before the event, or before a value that it is known to follow.

    Gives the event to ask about next, if that state has a value which may itself follow ours.
    """
    room = require_room(shard, room_id)
    with room.writing():
        number, held = map(room.events.require, (doubt.event_id, doubt.held_id))
        value = room.state_number(room.event(held).key, state_before)
        if value and room.event(value).depth > room.event(held).depth:
            return room.event_id(value)
        continuation.note_replaced(room, number, held if value == held else 0)
    return None
