"""The commit proxy is a short cut: when it fails, a worker loses one call and no more."""

import asyncio

import pytest

from cairn.cluster.commit import proxy
from cairn.cluster.commit.proxy import ProxyRoute, serve_as_commit_proxy
from cairn.cluster.directory import View, WorkerInfo
from cairn.net.rpc.peers import Dialer, Server
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, read_key, single
from cairn.storage.logs.embedded import EmbeddedLog
from cairn.storage.logs.grouping import GroupCommit, GroupRead


class Gated:
    """A log whose commits wait before they apply, and whose reads wait after they have read."""

    def __init__(self, log):
        self.log, self.gate, self.reads = log, asyncio.Event(), 0

    async def commit(self, changes):
        await self.gate.wait()
        return await self.log.commit(changes)

    async def read(self, spans):
        rows = await self.log.read(spans)
        self.reads += 1
        await self.gate.wait()
        return rows


@pytest.fixture
async def log(tmp_path):
    log = EmbeddedLog(tmp_path, 64 << 20)
    yield log
    await log.close()


async def test_a_commit_that_a_frozen_proxy_sends_late_loses_to_the_retry(log, tmp_path_factory):
    frozen, server, dialer = Gated(log), Server(), Dialer(None)
    address = f"unix:{tmp_path_factory.mktemp('proxy')}/socket"
    serve_as_commit_proxy(server, frozen)
    await server.listen(address, None)
    route = ProxyRoute(log, dialer, lambda node: address)
    beside = WorkerInfo("w", "n", "", "", "", 0, 1, False, [], {}, [], is_beside_leader=True)
    route.follow(View({"w": beside}))

    first = Change([(b"head", None)], [(b"head", b"1")])
    with pytest.raises(Unavailable):
        await route.commit([first])
    assert await route.commit([first]) == [True]
    assert await route.commit([Change([(b"head", b"1")], [(b"head", b"2")])]) == [True]

    frozen.gate.set()
    awake = ProxyRoute(log, dialer, lambda node: address)
    awake.follow(View({"w": beside}))
    assert await awake.commit([first]) == [False]
    assert await read_key(log, b"head") == b"2"
    dialer.close()
    server.close()


async def test_callers_share_a_read_but_never_one_that_began_before_them(log):
    slow = Gated(log)
    groups, spans = GroupRead(slow), [single(b"seal")]
    early = asyncio.create_task(groups.read(spans))
    while not slow.reads:
        await asyncio.sleep(0.001)
    await log.commit([Change(put=[(b"seal", b"on")])])
    late = asyncio.gather(*[groups.read(spans) for _ in range(20)])
    await asyncio.sleep(0)
    slow.gate.set()
    assert await early == [[]]
    assert await late == [[[(b"seal", b"on")]]] * 20
    assert slow.reads == 2


async def test_heartbeats_share_one_read_and_a_slow_read_costs_no_renewal(log, monkeypatch):
    reads = Gated(log)
    groups, spans = (GroupCommit(log), GroupRead(reads)), [single(b"w0"), single(b"w1")]

    def beat(key, value):
        return proxy.commit_and_read.function(groups, [Change(put=[(key, value)])], spans)

    reads.gate.set()
    monkeypatch.setattr(proxy, "READ_BY_S", 60)
    both = await asyncio.gather(beat(b"w0", b"1"), beat(b"w1", b"1"))
    assert both == [([True], [[(b"w0", b"1")], [(b"w1", b"1")]])] * 2
    assert reads.reads == 1

    reads.gate.clear()
    monkeypatch.undo()
    assert await beat(b"w0", b"2") == ([True], None)
    reads.gate.set()
    assert await groups[1].read(spans[:1]) == [[(b"w0", b"2")]]
