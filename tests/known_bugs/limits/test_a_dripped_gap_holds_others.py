"""A server gives a long gap slowly, and hands each event to an honest server just before us.

That one has whatever the walk has reached and nothing older, so its message waits for the whole
gap. In the control it is handed nothing.
"""

from sim.remote.history import HISTORY_ENDPOINTS, ROOM_READS
from tests.federation.conftest import new_user, peers
from tests.federation.test_slow_gaps_keep_their_order import cairn, slow_gap, synced_until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["cairn", "new_user", "peers"]


@known_bug("dripped-gap-holds-others")
async def test_its_message_is_shown_before_the_gap_ends(cairn, peers, new_user, monkeypatch):
    scene, honest, link, said = await slow_gap(cairn, peers, new_user, True, 80)
    honest.refused |= HISTORY_ENDPOINTS - {"event"}
    honest.lacks |= {event.id for event in said[:-2]}

    def give(read, real=ROOM_READS["get_missing_events"]):
        for event_id in read.body["latest_events"]:
            given = read.room.walk_back(read.room.get(event_id).parents, (), read.body["limit"])
            honest.lacks -= {event.id for event in given}
        return real(read)

    if not CONTROL:
        monkeypatch.setitem(ROOM_READS, "get_missing_events", give)
    assert await scene.link.send(said[-2:-1]) == await link.send(said[-1:]) == {}
    await synced_until(scene, said[-1])
    oldest = await scene.alice.request("GET", f"/rooms/{scene.room.id}/event/{said[0].id}")
    scene.peer.refused |= HISTORY_ENDPOINTS
    bug_if(oldest.status == 200)
