"""An event with a false date, before a link with a false depth, passes for live traffic.

A sync shows it, and once it has moved, paging from an older token shows it again. In the control
its date is true.
"""

import time
from types import SimpleNamespace

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import Scene
from tests.federation.test_gaps_and_cuts import forget, next_timeline, said_before
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict


@known_bug("repeated-event")
async def test_moved_event_comes_twice(cairn, peers, new_user):  # noqa: F811
    scene = await Scene.set(await new_user(cairn), peers)
    dated = None if CONTROL else time.time_ns() // 1_000_000 + 3_600_000
    first, withheld = scene.say("first", timestamp_ms=dated), scene.say("withheld")
    last = scene.say("last", [SimpleNamespace(id=withheld.id, depth=first.depth - 1)])
    forget(scene, withheld, last, knows_state=True)
    await scene.alice.sync(0)
    await scene.link.send([last])
    token = (await next_timeline(scene, last.id))["prev_batch"]
    await scene.link.send([first])
    await next_timeline(scene, first.id)
    await scene.link.send([withheld])
    paged = await said_before(scene, token)
    verdict(["withheld"], paged, paged == ["withheld"])
