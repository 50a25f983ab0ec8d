"""A server fills the inbox with events of one room whose parents it withholds. Its next
transaction has one more, and a message for another room. In the control it has only that message.
"""

from sim.wire.client import RefusedError
from tests.federation.conftest import new_user, peers
from tests.federation.scenes import Scene, text
from tests.federation.test_inbox_quotas import HISTORY_ENDPOINTS, bytes_taken, cairn, orphan
from tests.rigs.known_bugs import CONTROL, BugShown, known_bug

__all__ = ["cairn", "new_user", "peers"]


@known_bug("one-server-holds-up-joins", strict=False)
async def test_the_transaction_is_taken(cairn, peers, new_user):
    scene = await Scene.set(await new_user(cairn), peers)
    other = await scene.link.join(await scene.alice.create_room(), scene.bob)
    scene.peer.refused |= HISTORY_ENDPOINTS
    signer = scene.peer.signer
    await bytes_taken(scene.link, lambda: orphan(scene, signer))
    message = other.build(signer, scene.bob, "m.room.message", text("elsewhere"))
    try:
        errors = await scene.link.send([*[orphan(scene, signer)] * (not CONTROL), message])
    except RefusedError as error:
        assert error.response.status == 429
        raise BugShown from None
    assert message.id not in errors
