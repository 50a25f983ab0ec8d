"""A node's ledger that dies or freezes while its supervisor lives, and the other way round."""

import socket
import time

import psutil
import pytest

from cairn.cluster.commit.ensembles import Ledgers, read_ensembles
from cairn.cluster.commit.ledger_service import NO_LEDGER, boot_of
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.net.rpc.peers import split_address
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from tests.node.notes import Notes, healthy, says, status_when


def processes(server, kind):
    return [each for each in server.programs.living() if f"cairn.node.{kind}" in each.cmdline()]


def ledger_of(server, node):
    (ledger,) = [each for each in processes(server, "ledger_worker") if each.ppid() == node.pid]
    return ledger


async def boot_after(access, node, earlier=None):
    async def ask():
        boot = await access.dialer.call(access.ledgers()[node.name], boot_of)
        if boot == earlier:
            raise Unavailable("The ledger still has its boot")
        return boot

    return await persist(ask, 0.1, 60)


async def write_until_on(notes, access, node, boot):
    async def write():
        await notes.write()
        ensembles = (await read_ensembles(access.log)).values()
        if not any(each.members.get(node.name) == boot for each in ensembles):
            raise Unavailable("No shard writes to the ledger")

    await persist(write, 0.2, 60)


@pytest.mark.parametrize("fault", [psutil.Process.kill, psutil.Process.suspend])
async def test_records_outlive_every_ledgers_process_and_every_owner(start_cairn, fault):
    server = start_cairn(nodes=3)
    notes, access = await Notes(server).register(), Access(Home(server.data))
    nodes = server.nodes()
    boots = [await boot_after(access, node) for node in nodes]
    await write_until_on(notes, access, nodes[0], boots[0])
    await notes.write()
    ledgers = processes(server, "ledger_worker")
    assert len(ledgers) == 3
    for owner in processes(server, "shard_worker"):
        owner.kill()
    for ledger in ledgers:
        fault(ledger)
    await notes.check()
    for node, boot in zip(nodes, boots, strict=True):
        await write_until_on(notes, access, node, await boot_after(access, node, boot))
    await notes.check()
    assert [each["pid"] for each in (await healthy(server))["nodes"]] == [n.pid for n in nodes]
    await access.close()


async def test_a_ledger_ends_with_its_supervisor(start_cairn):
    server = start_cairn(nodes=3)
    notes, access = await Notes(server).register(), Access(Home(server.data))
    node = server.nodes()[2]
    await write_until_on(notes, access, node, boot := await boot_after(access, node))
    psutil.Process(node.pid).kill()

    async def require_silence():
        try:
            await access.dialer.call(access.ledgers()[node.name], boot_of)
        except Unavailable:
            return
        raise Unavailable(f"The ledger of boot {boot} still answers")

    await persist(require_silence, 0.1, 60)
    await notes.write()
    await notes.check()
    await access.close()


async def test_a_ledger_is_awaited_while_it_restarts_and_named_if_it_cannot(start_cairn):
    server = start_cairn(nodes=3)
    notes, node = await Notes(server).register(), server.nodes()[2]
    access = Access(Home(server.data))
    address = access.charter.roster.find(node.name).ledger_address

    async def fence_unused_shard():
        return await Ledgers(access.dialer, access.supervisor_of).fence(node.name, 1 << 20, 1, 0)

    async def take_port():
        try:
            return socket.create_server(split_address(address))
        except OSError as error:
            raise Unavailable("The ledger still has its port") from error

    boot = await boot_after(access, node)
    ledger_of(server, node).suspend()
    asked_at = time.monotonic()
    try:
        assert (await persist(fence_unused_shard, 0.1, 60)).boot != boot
    except MatrixError:  # Only a starved machine is this slow to start a process.
        assert time.monotonic() - asked_at >= 10
    await boot_after(access, node, boot)
    await healthy(server)

    ledger = ledger_of(server, node)
    (supervisor := psutil.Process(node.pid)).suspend()
    ledger.kill()
    with await persist(take_port, 0.01, 60):
        supervisor.resume()
        complains = says(f"The ledger of {node.name} is down")
        status = await status_when(server, lambda found: found["ready"] and complains(found))
        assert not status["healthy"] and says(address)(status)
        with pytest.raises(MatrixError) as refusal:
            await persist(fence_unused_shard, 0.1, 60)
        assert refusal.value.errcode == NO_LEDGER
        await notes.write()
    assert not complains(await healthy(server))
    await notes.check()
    await access.close()
