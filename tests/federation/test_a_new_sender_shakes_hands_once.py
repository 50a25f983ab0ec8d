"""Handshakes crowd the machines that take over from dead ones."""
# ruff: noqa: F811

from sim.wire import server
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import Scene, text
from tests.rigs.waiting import eventually


async def test_a_new_sender_shakes_hands_once(cairn, peers, new_user, monkeypatch):
    answer, used = server._Connection._answer, {"/v1/send/": set(), "/v1/version": set()}

    def note(connection, request):
        for path, connections in used.items():
            if path in request.path:
                connections.add(connection)
        return answer(connection, request)

    monkeypatch.setattr(server._Connection, "_answer", note)
    scene = await Scene.set(await new_user(cairn), peers)
    await scene.alice.send(scene.room.id, text("first"))
    await eventually(lambda: all(used.values()))
    assert len(set().union(*used.values())) == 1
