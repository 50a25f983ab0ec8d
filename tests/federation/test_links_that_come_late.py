"""First <- withheld <- last, arriving as last, first, withheld. See the limits of promise 4.

With a false date and a false depth, `first` still comes just once.
"""

import time
from types import SimpleNamespace

import pytest

from tests.federation.scenes import Scene
from tests.federation.test_gaps_and_cuts import forget, next_timeline, said_before


async def sync_both_ends(scene, is_date_false):
    dated = time.time_ns() // 1_000_000 + 3_600_000 if is_date_false else None
    first, withheld = scene.say("first", timestamp_ms=dated), scene.say("withheld")
    last = scene.say("last", [SimpleNamespace(id=withheld.id, depth=first.depth - 1)])
    forget(scene, withheld, last, knows_state=True)
    await scene.alice.sync(0)
    await scene.link.send([last])
    token = (await next_timeline(scene, last.id))["prev_batch"]
    await scene.link.send([first])
    await next_timeline(scene, first.id)
    return (first, withheld, last), token


@pytest.mark.parametrize("case", ["true date", "false date", "false date and a later sync"])
async def test_the_link_marks_a_gap_and_puts_the_order_right(cairn, peers, new_user, case):
    scene = await Scene.set(await new_user(cairn), peers)
    (first, withheld, last), token = await sync_both_ends(scene, case != "true date")
    if case == "false date and a later sync":
        await scene.alice.sync(0)
    await scene.link.send([withheld])
    assert await said_before(scene, token) == ["withheld"]
    reply = await scene.alice.sync(0)
    assert reply["rooms"]["join"][scene.room.id]["timeline"]["limited"]
    pages = [page async for page in scene.alice.pages(scene.room.id, reply["next_batch"])]
    events = [event["event_id"] for page in pages for event in page["chunk"]]
    assert events[:3] == [last.id, withheld.id, first.id]
