"""Syncs with a filter show 1,001 late events. Once they have moved, paging from an older token
shows none again.
"""

from tests.client.readers import room_filter, timeline
from tests.federation.scenes import Scene
from tests.federation.test_gaps_and_cuts import forget, next_timeline

WANTED = room_filter(timeline={"types": ["m.room.message"], "limit": 50})


async def test_many_late_events_come_once(cairn, peers, new_user):
    scene = await Scene.set(await new_user(cairn), peers)
    late = []
    for _ in range(1001):
        late.append(scene.say("late"))
        late.append(scene.room.add(scene.peer.signer, scene.bob, "org.example.other", {}))
    withheld, last = scene.say("withheld"), scene.say("last")
    forget(scene, withheld, last, knows_state=True)
    await scene.alice.sync(0)
    await scene.link.send([last])
    token = (await next_timeline(scene, last.id))["prev_batch"]
    for start in range(0, len(late), 50):
        await scene.link.send(some := late[start : start + 50])
        shown = timeline(await scene.alice.sync(0, WANTED), scene.room.id)
        assert len(shown) == len(some) // 2
    await scene.link.send([withheld])
    pages = [page async for page in scene.alice.pages(scene.room.id, token)]
    paged = [
        e["content"]["body"] for page in pages for e in page["chunk"] if "body" in e["content"]
    ]
    assert paged == ["withheld"]
