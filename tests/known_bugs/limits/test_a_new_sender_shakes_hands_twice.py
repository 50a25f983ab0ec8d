"""Handshakes crowd the machines that take over from dead ones. A front that begins to send to a
server should need one, but asks for its version over a second connection. This counts that part of
the work, and does not reproduce the wait. The control sends no room event, so nothing is asked.
"""
# ruff: noqa: F811

from sim.wire import server
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import Scene, text
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("overload-lingers")
async def test_a_new_sender_shakes_hands_twice(cairn, peers, new_user, monkeypatch):
    answer, used = server._Connection._answer, {"/v1/send/": set(), "/v1/version": set()}

    def note(connection, request):
        for path, connections in used.items():
            if path in request.path:
                connections.add(connection)
        return answer(connection, request)

    monkeypatch.setattr(server._Connection, "_answer", note)
    scene = await Scene.set(await new_user(cairn), peers)
    if CONTROL:
        body = {"messages": {scene.bob: {"*": {}}}}
        await scene.alice.call("PUT", "sendToDevice", "m.test", "t", body=body)
    else:
        await scene.alice.send(scene.room.id, text("first"))
    await eventually(lambda: used["/v1/send/"] and (CONTROL or used["/v1/version"]))
    count = len(set().union(*used.values()))
    verdict("one connection", count, count == 1)
