"""A worker whose port refuses calls loses its shards at once, and its lease is still honoured."""

import asyncio

from cairn.cluster import directory
from cairn.cluster.directory import DEPARTURE_KEY
from cairn.move.state import read_sighting
from cairn.runtime.clock import elapsed_s
from cairn.storage.log import Change
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

NEVER = {"failover": {"timeout": "1h"}}


async def expelled(local):
    (rows,) = await local.log.read([directory.EXPELLED_SPAN])
    return [worker.name for worker in directory.expelled_in(rows)]


def firewall(running):
    """The worker lives on and has its lease, but looks from outside as if it had been killed."""
    running.server.close()
    running.link.is_cut = True


async def heir_of(local, name):
    def find():
        others = [each.worker for other, each in local.running.items() if other != name]
        return next((w.controllers[0].owned for w in others if w.controllers[0].owned), None)

    return await eventually(find)


async def test_the_heir_gets_ready_but_shows_nothing_while_the_lease_may_run(tmp_path):
    async with LocalCluster(tmp_path, workers=2, shards=1, settings=NEVER) as local:
        await local.call(ledger.add, "a", 1)
        firewall(local.running[owner := local.owner_of("a")])
        owned = await heir_of(local, owner)
        shard, sequence, has_run = owned.shard, owned.sequence, []
        read = shard.run(lambda: has_run.append(ledger.balance(shard, "a")))
        write = shard.run(lambda: has_run.append(ledger.add(shard, "a", 1)))
        await eventually(lambda: has_run == [1, 2])
        done, _ = await asyncio.wait([read, write], timeout=1)
        assert (done, owned.sequence) == (set(), sequence)
        assert local.running[owner].worker.has_lease()
        assert await expelled(local) == [owner]
        for call in (read, write):
            call.cancel()


async def test_a_shard_that_passes_through_other_hands_waits_too(tmp_path):
    async with LocalCluster(tmp_path, workers=3, shards=1, settings=NEVER) as local:
        firewall(local.running[owner := local.owner_of("a")])
        first = await heir_of(local, owner)
        name = first.shard.host.identity.name
        await local.running[name].worker.stop()
        second = await heir_of(local, owner)
        assert second.shard.host.identity.name != name
        assert not second.may_commit


async def test_the_first_reply_comes_after_the_lease(tmp_path):
    async with LocalCluster(tmp_path, workers=2, shards=1) as local:
        await local.call(ledger.add, "a", 1)
        firewall(old := local.running[local.owner_of("a")])
        assert await local.call(ledger.add, "a", 1) == 2
        assert elapsed_s() > old.worker._heartbeat.lease_end

        async def is_forgotten():
            return not await expelled(local)

        await eventually(is_forgotten)


async def test_a_silent_worker_whose_port_is_open_keeps_its_shards(tmp_path):
    async with LocalCluster(tmp_path, workers=2, shards=1, settings=NEVER) as local:
        local.running[owner := local.owner_of("a")].link.is_cut = True
        (other,) = set(local.names) - {owner}
        beat = local.cluster.view.workers[other].beat
        local.running[owner].worker._viewpoint.has_lease = lambda: False
        await eventually(lambda: local.cluster.view.workers[other].beat > beat + 8)
        assert local.owner_of("a") == owner


async def test_a_cutover_waits_for_the_lease_of_an_expelled_worker(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, workers=2, shards=1, settings=NEVER) as local:
        firewall(local.running[owner := local.owner_of("a")])
        heir = await heir_of(local, owner)
        await heir.shard.host.stop()
        decode = directory.decode
        monkeypatch.setattr(directory, "decode", lambda v, type: v and decode(v, type=type))
        await local.log.commit([Change(put=[(DEPARTURE_KEY, b"")])])
        assert not (await read_sighting(local.log, 1)).is_quiet
        await local.log.commit([Change(delete=[(b"c/x/", b"c/x0")])])
        assert (await read_sighting(local.log, 1)).is_quiet
