"""What another server has not taken by the cutover is sent by the new cluster."""

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, text
from tests.move.moving_rig import move, start_pair
from tests.rigs.waiting import eventually


async def test_a_waiting_message_and_receipt_arrive(start_cairn, authority):
    old, new = await start_pair(start_cairn)
    alice = await Client(Target.of(old)).register("alice")
    with Federation(authority.issue(), Target.of(old)) as peers:
        scene = await Scene.set(alice, peers)
        await move(old, "start", "--to", new.data)
        scene.peer.refused = {"send"}
        said = await alice.send(scene.room.id, text("waiting"))
        await alice.call("POST", "rooms", scene.room.id, "receipt", "m.read", said, body={})
        await move(old, "cutover")
        scene.peer.refused = set()
        await eventually(lambda: scene.heard() and any(said in str(e) for e in scene.peer.edus))
        assert not peers.commons.faults
    alice.close()
