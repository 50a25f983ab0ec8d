"""The heads that a marker picks hold no effect without its cause."""

from types import SimpleNamespace

import pytest

from cairn.backup.instants import Instants, MarkedHeads, read_marked_heads
from cairn.net.rpc.connection import NOTHING, Connection
from cairn.net.rpc.marker import marker
from tests.cluster.ledger import add
from tests.rigs.local import LocalCluster


@pytest.fixture(autouse=True)
def own_marker(monkeypatch):
    monkeypatch.setattr(marker, "number", 0)
    monkeypatch.setattr(marker, "on_rise", [])


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        running = local.running["w0"]
        running.server.provide(MarkedHeads(running.worker), read_marked_heads)
        yield local


async def test_a_marker_arrives_between_earlier_and_later_messages():
    sent, seen = [], []
    sender, receiver = Connection({}), Connection({"x": lambda *_: seen.append(marker.number)})
    wire = SimpleNamespace(write=sent.append, is_closing=bool, get_write_buffer_size=int)
    for end in (sender, receiver):
        end.connection_made(wire)
    for number in (0, 7, 7, 9):
        marker.raise_to(number)
        sender.notify("x", NOTHING)
        sender.hurry()
    marker.number = 0
    receiver.data_received(b"".join(sent))
    assert seen == [0, 7, 7, 9]


async def test_a_write_between_the_marker_and_the_question_is_left_out(local, monkeypatch):
    controller, dialer = local.running["w0"].worker.controllers[0], local.cluster.dialer

    async def ask_late(address, function, *arguments, real=dialer.call):
        if function is read_marked_heads:
            await local.call(add, "ada", 1)
        return await real(address, function, *arguments)

    monkeypatch.setattr(dialer, "call", ask_late)
    await local.call(add, "ada", 1)
    before = controller.owned.sequence
    instant = await Instants(local.log, local.cluster).take()
    assert instant.heads[0].sequence == before < controller.owned.sequence


async def test_heads_from_across_a_change_of_owner_are_no_instant(local):
    instants = Instants(local.log, local.cluster)
    assert [(await instants.take()).is_whole for _ in range(2)] == [False, True]
    local.running["w0"].worker.controllers[0].close()
    await local.call(add, "ada", 1)
    assert [(await instants.take()).is_whole for _ in range(2)] == [False, True]
