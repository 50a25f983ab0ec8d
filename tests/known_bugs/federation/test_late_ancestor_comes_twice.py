"""A device pages an event that it has synced, though a later sync showed that it has the event.

The control gives the event its true date.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import Scene
from tests.federation.test_gaps_and_cuts import said_before
from tests.federation.test_links_that_come_late import sync_both_ends
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("repeated-ancestor")
async def test_late_ancestor_comes_twice(cairn, peers, new_user):  # noqa: F811
    scene = await Scene.set(await new_user(cairn), peers)
    (_, withheld, _), token = await sync_both_ends(scene, is_date_false=not CONTROL)
    await scene.alice.sync(0)
    await scene.link.send([withheld])
    paged = await said_before(scene, token)
    verdict(["withheld"], paged, paged == ["withheld"])
