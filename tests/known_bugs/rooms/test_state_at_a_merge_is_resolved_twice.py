"""A merge's parent never comes, and the true state there is resolved with the other parent again.

So a kicked moderator's topic stands. In the control the admin's server gives that state.
"""

from cairn.federation.inbound.gaps import cross
from cairn.federation.inbound.receiving import receive_events
from cairn.rooms.write.arrival import WHOLE
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, receive, state_ids
from tests.rooms.test_closing_gaps import LEVELS, MOD, TOPIC, peopled

ADMIN = "@admin:admin.test"


def topics(shard):
    room, source = peopled(shard), "admin.test" if CONTROL else "peer.test"
    receive(room, Branch(room).member(ADMIN))
    with room.writing():
        start = room.send(ADA, LEVELS, {"users": {ADA: 100, ADMIN: 100, MOD: 50}}, "")
    true, lost, known = state_ids(room)[TOPIC, ""], Branch(room, start), Branch(room, start)
    lost.member(MOD, "leave", ADMIN), lost.say(ADMIN)
    receive(room, known.event(MOD, TOPIC, {}, ""), known.member(MOD, displayname="Mod"))
    known.state[TOPIC, ""] = true
    with room.writing():
        merged = room.state_from_ids(known.state.values())
    receive_events(shard, 0, source, [merge := known.say(ADMIN, also=lost.parents)])
    states = dict.fromkeys([*lost.parents, WHOLE], merged)
    assert cross(shard, room.room_id, merge.event_id, states, {}, False, source)
    return true, state_ids(room)[TOPIC, ""]


@known_bug("gap-resolved-twice")
def test_state_at_a_merge_is_resolved_twice(on_shard):  # noqa: F811
    found = []
    on_shard(lambda shard: found.extend(topics(shard)))
    verdict(*found, found[0] == found[1])
