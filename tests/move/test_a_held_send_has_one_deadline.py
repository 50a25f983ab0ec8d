"""However a move's holds add up, a send is answered once its one deadline has passed."""

import asyncio
import socket
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import orjson
import pytest

from cairn.api.gate import Gate
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.move import tunnel
from cairn.move.usher import Stage
from cairn.net.http.request import PATIENCE_S
from tests.cluster import ledger
from tests.cluster.test_hung_up_clients import gate_for, usher_at
from tests.move.test_a_forwarded_read_stops_with_its_client import forwarding_to
from tests.rigs.http import bare_front
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

SEND, OTHER_WRITE = "/send/1", "/note"


class Held:
    """A write that waits until it is let go, and then stores a note."""

    def __init__(self, local):
        self.local, self.has_begun, self.has_ended = local, False, False
        self.may_go_on = asyncio.Event()

    async def __call__(self):
        self.has_begun = True
        try:
            await self.may_go_on.wait()
            await self.local.call(ledger.put_note, "a", b"written")
        finally:
            self.has_ended = True

    async def note(self):
        self.may_go_on.set()
        await eventually(lambda: self.has_ended)
        return await self.local.call(ledger.get_note, "a")


@pytest.fixture
async def held(tmp_path):
    async with LocalCluster(tmp_path) as local:
        yield Held(local)


@asynccontextmanager
async def asking(gate, path):
    """Gives the request, a function that makes it older, and one that reads its reply."""
    server = http_server(bare_front(), gate.answer)
    address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
    server.serve(listener, None)
    reader, writer = await asyncio.open_connection(*address)
    writer.write(b"PUT %b HTTP/1.1\r\nconnection: close\r\n\r\n" % path.encode())
    await eventually(lambda: server._running)
    (request,) = server._running

    async def age(seconds):
        request.deadline_s -= seconds
        await server._sweep()

    async def reply():
        head, _, body = (await asyncio.wait_for(reader.read(), 30)).partition(b"\r\n\r\n")
        return int(head.split()[1]), orjson.loads(body)

    try:
        yield SimpleNamespace(request=request, age=age, reply=reply)
    finally:
        writer.close()
        await server.drain(1)


async def assert_put_off(asked):
    status, body = await asked.reply()
    assert (status, body["retry_after_ms"]) == (429, 1000)


async def test_one_that_was_held_at_the_gate_and_is_held_again(held):
    usher = usher_at(Stage.SEALED)
    async with asking(gate_for(held, usher, SEND), SEND) as asked:
        usher.stage = Stage.SERVING
        await eventually(lambda: held.has_begun)
        await asked.age(PATIENCE_S)
        await assert_put_off(asked)
        assert await held.note() is None


async def test_one_that_the_new_cluster_holds(held, tmp_path):
    gate_for(held, new := usher_at(Stage.SERVING), SEND)
    async with forwarding_to(new, tmp_path) as old, asking(old, SEND) as asked:
        await eventually(lambda: held.has_begun)
        await asked.age(PATIENCE_S)
        await assert_put_off(asked)
        (link,) = old._usher.peer.dialer.connections.values()
        await eventually(lambda: link._withdrawn)
        assert await held.note() is None


async def test_one_that_was_open_at_the_handover(held):
    usher = usher_at(Stage.SERVING)
    usher.tasks = SimpleNamespace(spawn=lambda work: work.close())
    gate = gate_for(held, usher, SEND)
    async with asking(gate, SEND) as asked:
        await eventually(lambda: held.has_begun)
        gate._front = Mock()
        usher.on_retirement[0]()
        await asked.age(PATIENCE_S)
        await assert_put_off(asked)
        assert await held.note() is None


@pytest.mark.parametrize(
    ("stage", "path", "age_s", "sending_s"),
    [
        pytest.param(Stage.SEALED, SEND, 1, 0, id="in time"),
        pytest.param(Stage.SEALED, SEND, PATIENCE_S, 45, id="its body was slow"),
        pytest.param(Stage.SEALED, OTHER_WRITE, PATIENCE_S, 0, id="a repeat could act twice"),
        pytest.param(Stage.SERVING, SEND, PATIENCE_S, 0, id="no move held it"),
    ],
)
async def test_other_writes_run_to_their_end(held, stage, path, age_s, sending_s):
    usher = usher_at(stage)
    async with asking(gate_for(held, usher, path), path) as asked:
        usher.stage, asked.request.sending_s = Stage.SERVING, sending_s
        await eventually(lambda: held.has_begun)
        await asked.age(age_s)
        assert await held.note() == b"written"
        assert await asked.reply() == (200, {})


async def test_a_cluster_that_has_yet_to_see_the_handover_counts_the_earlier_wait():
    Gate(bare_front(), Router([]), usher := usher_at(Stage.STANDING_BY))
    envelope = tunnel.Envelope("GET", "/x", "", {}, "127.0.0.1", waited_s=PATIENCE_S)
    assert (await asyncio.wait_for(usher.arrivals.serve(envelope, b""), 30))[0] == 429
