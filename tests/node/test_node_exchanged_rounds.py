"""Rounds through real exchanges, and what is left of them after the ledgers and owners die."""

import asyncio

from cairn.cluster.commit import round_sender
from cairn.cluster.commit.ensembles import Ledgers
from cairn.cluster.commit.ledger_links import Crew, Recruiter
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import MAX_SHARDS
from cairn.net.rpc.connection import pack
from cairn.node.directories import NodeDirectory
from cairn.node.exchange_joining import join_exchange
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.ledger import Entry
from tests.node.notes import Notes
from tests.node.test_node_ledger_process import boot_after, processes, write_until_on

TICKING = {"processes.exchange_tick_ms": "8"}
UNUSED_SHARD = MAX_SHARDS - 1


class Writer:
    """This process as one more worker of a node, with a shard of its own."""

    def __init__(self, access, node, monkeypatch):
        self._run = NodeDirectory(access.home, node).run
        join_exchange(access.charter, node, self._run.socket_path("ledger"), 8)
        self.level, self.landed, self._calls = round_sender.FROM_LEVEL, [], 0
        self._sender = round_sender.RoundSender(lambda: self.level)
        self._addresses, self._recruiter = access.ledgers(), Recruiter(node, access.dialer)
        send = Crew.send

        def count_calls(*args):
            self._calls += 1
            send(*args)

        monkeypatch.setattr(Crew, "send", count_calls)

    async def write(self):
        """The shards that were fenced, and whether the round needed no calls."""
        entry = Entry(UNUSED_SHARD, 1, len(self.landed) + 1, 0, b"record")
        ended, calls = asyncio.get_running_loop().create_future(), self._calls
        if crew := await self._recruiter.crew(self._addresses, set(self._addresses)):
            self._sender.send(crew, pack([entry]), 0.0, ended.set_result)
        if not crew or (fenced := await ended) is None:
            raise Unavailable("Too few ledgers answered")
        self.landed += [] if fenced else [entry]
        return fenced, self._calls == calls

    async def write_through_exchange(self):
        async def attempt():
            fenced, was_exchanged = await self.write()
            if not was_exchanged:
                raise Unavailable("It went by calls")
            return fenced

        return await persist(attempt, 0.01, 60)


async def test_exchanged_rounds_obey_fences_and_outlive_every_ledger_and_owner(
    start_cairn, monkeypatch
):
    server = start_cairn(nodes=3, settings=TICKING)
    notes, access = await Notes(server).register(), Access(Home(server.data))
    nodes, ledgers = server.nodes(), Ledgers(access.dialer, access.supervisor_of)
    writer = Writer(access, nodes[0].name, monkeypatch)
    boots = [await boot_after(access, node) for node in nodes]

    async def fence_all():
        return [await persist(ledgers_fence(node), 0.1, 60) for node in nodes]

    def ledgers_fence(node):
        return lambda: ledgers.fence(node.name, UNUSED_SHARD, 1, 0)

    for _ in range(20):
        assert await writer.write_through_exchange() == set()
    writer.level -= 1
    assert not any([(await persist(writer.write, 0.1, 60))[1] for _ in range(5)])
    writer.level += 1
    await fence_all()
    assert await writer.write_through_exchange() == {UNUSED_SHARD}

    await write_until_on(notes, access, nodes[0], boots[0])
    async with notes.writing():
        await notes.write()
        for each in processes(server, "ledger_worker") + processes(server, "shard_worker"):
            each.kill()
        await notes.write()
    await notes.check()
    testimonies = await fence_all()
    assert {each.boot for each in testimonies}.isdisjoint(boots)
    for entry in writer.landed:
        assert sum(entry in each.entries for each in testimonies) >= 2
    await access.close()
