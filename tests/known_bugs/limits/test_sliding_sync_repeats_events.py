"""First <- link <- last arrive as last, first, link, so that the first moves ahead of the last.
A reader pages back from a limited reply to the newest event that it held.
In the control they arrive as first, last, link.
"""

from sim.remote.history import HISTORY_ENDPOINTS
from tests.client.test_sliding_sync import Connection, window
from tests.federation.conftest import peers
from tests.federation.scenes import Scene
from tests.federation.test_invites_that_go_stale import alice
from tests.rigs.known_bugs import CONTROL, known_bug, verdict

__all__ = ["alice", "peers"]


@known_bug("sliding-sync-repeats-events", strict=False)
async def test_it_gets_each_event_once(peers, alice):
    async def read_until(event):
        while event.id not in held:
            news = (await connection.next(1000))["rooms"].get(scene.room.id, {})
            ids = [each["event_id"] for each in news.get("timeline", ())]
            if news.get("limited") and held:
                query = {"dir": "b", "limit": 100, "from": news["prev_batch"]}
                page = (await alice.read(scene.room.id, "messages", **query)).ok()["chunk"]
                ids = [each["event_id"] for each in reversed(page)] + ids
                ids = ids[ids.index(held[-1]) + 1 :] if held[-1] in ids else ids
            held.extend(ids)

    scene, held = await Scene.set(alice, peers), []
    connection = Connection(alice, lists=window(0, timeline_limit=10))
    first, link, last = (scene.say(body) for body in ("first", "link", "last"))
    scene.peer.refused |= HISTORY_ENDPOINTS
    for event in (first, last) if CONTROL else (last, first):
        assert await scene.link.send([event]) == {}
        await read_until(event)
    final = scene.say("final")
    assert await scene.link.send([link, final]) == {}
    await read_until(final)
    verdict(1, held.count(last.id), held.count(last.id) == 1)
