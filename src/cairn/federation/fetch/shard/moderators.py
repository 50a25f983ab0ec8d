"""Whose word is needed before our members read past a missing event.

That event may ban or kick one of them, and only a moderator's server can have made such an event.
So each of those is asked first, for the template of a join, which changes nothing there. It
*vouches* if it has no event that we lack, or else has each of our members and our power levels.
"""

from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, POWER_LEVELS
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.store.record import PLACED

FROM_LEVEL = 7
MAX_READERS = 100
"""For more, a server is asked once, and vouches only by having no event that we lack."""


class Question(Struct):
    servers: list[str]
    readers: dict[str, list[str]]
    """Our members whom those could remove, each with what a template for them must cite."""
    is_complete: bool


def question_for(room: Room) -> Question | None:
    """None if no other server could remove a member of ours."""
    ours, levels = room.shard.server_name, room.power_levels()
    if level_of(room.shard) < FROM_LEVEL:
        return None
    ranked = {user: levels.user(user) for user in room.ranked_users()}
    ranks = dict.fromkeys(room.joined_servers, levels.needed("users_default"))
    for user, level in ranked.items():
        if (server := server_of(user)) in ranks:
            ranks[server] = max(ranks[server], level)
    least = min(
        *map(levels.needed, ("ban", "kick")), levels.needed_to_send(POWER_LEVELS, is_state=True)
    )
    ranks = {s: r for s, r in ranks.items() if r >= least and s != ours and is_allowed(room, s)}
    if not ranks:
        return None
    named = [u for u in ranked if server_of(u) == ours and room.membership(u) == "join"]
    others = (user for user, _ in room.members("join", ours) if user not in ranked)
    highest, members = max(ranks.values()), [*named, *islice(others, MAX_READERS + 1)]
    if not (readers := [user for user in members if levels.user(user) < highest]):
        return None
    lowest, cited = min(map(levels.user, readers)), [levels.event.event_id] if levels.event else []
    asked = readers if len(readers) <= MAX_READERS else readers[:1]
    return Question(
        [server for server, rank in ranks.items() if rank > lowest],
        {user: [*cited, room.event_id(room.state_number((MEMBER, user)))] for user in asked},
        asked is readers,
    )


@operation("federation.are_judged")
def are_judged(shard: Shard, room_id: str, event_ids: list[str]) -> bool:
    records = map(require_room(shard, room_id).events.find, event_ids)
    return all(record and record.flags & PLACED for record in records)
