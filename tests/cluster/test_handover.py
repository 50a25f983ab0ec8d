"""A living owner passes its shards straight to their heirs."""

import asyncio
import logging

import pytest

from cairn.cluster import client
from cairn.cluster.client import Cluster
from cairn.cluster.ownership import handover
from cairn.cluster.subscriptions import serving
from cairn.net.rpc.peers import Dialer
from cairn.runtime.errors import Unavailable
from tests.cluster.ledger import BALANCE, add, balance
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

STEPS = [step.name for step in (handover.catch_up, handover.expect_shards, handover.take_shards)]
NO_FAILOVER = {"failover": {"timeout": "10m"}}


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, workers=2, shards=1, settings=NO_FAILOVER) as local:
        yield local


def owner_and_heir(local):
    owner = local.owner_of("a")
    return owner, next(name for name in local.running if name != owner)


async def add_until(local, is_done):
    """Each addition must count exactly once."""
    total = await local.call(balance, "a")
    while not is_done():
        assert await local.call(add, "a", 1) == (total := total + 1)
    assert await local.call(balance, "a") == total


async def test_every_write_counts_once_and_the_move_is_logged(local, caplog):
    caplog.set_level(logging.INFO, handover.logger.name)
    owner, heir = owner_and_heir(local)
    await add_until(local, asyncio.create_task(local.running[owner].worker.drain()).done)
    assert local.running[heir].worker.controllers[0].owned
    await eventually(lambda: f"Handing shard 0 over to {heir}" in caplog.text)


async def test_a_caller_with_an_old_view_is_pointed_to_the_heir(local, monkeypatch):
    monkeypatch.setattr(client, "CALL_PATIENCE_S", 20.0)
    stale = Cluster("late", 1, Dialer(None))
    stale.adopt(local.cluster.view)
    await local.running[local.owner_of("a")].worker.drain()
    assert await stale.call(add, "a", 1) == 1
    stale.dialer.close()


async def test_the_owner_serves_until_the_heir_has_caught_up(local, monkeypatch):
    monkeypatch.setattr(handover, "HEIR_PATIENCE_S", 600.0)
    (owner, heir), asked = owner_and_heir(local), []
    local.running[heir].server.handlers[STEPS[0]] = lambda *call: asked.append(call)
    draining = asyncio.create_task(local.running[owner].worker.drain())
    await eventually(lambda: asked)
    for running in local.running.values():
        await running.worker.beat()
    assert await local.call(add, "a", 1) == 1
    assert local.running[owner].worker.controllers[0].owned
    caller, number, _ = asked[0]
    caller.refuse(number, Unavailable("Go on without it"))
    await add_until(local, draining.done)


async def test_a_handover_needs_no_call_to_the_heir(local):
    def refuse(*_):
        raise Unavailable("The link is cut")

    owner, heir = owner_and_heir(local)
    local.running[heir].server.handlers.update(dict.fromkeys(STEPS, refuse))
    await add_until(local, asyncio.create_task(local.running[owner].worker.drain()).done)
    assert local.running[heir].worker.controllers[0].owned


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("dying", ["owner", "heir"])
async def test_a_crash_at_any_step_is_a_failover(tmp_path, step, dying):
    async with LocalCluster(tmp_path, workers=3, shards=1) as local:
        owner, crashes = local.owner_of("a"), []

        def crash_at_step(heir):
            def handle(*call):
                if not crashes:
                    victim = owner if dying == "owner" else heir
                    crashes.append(asyncio.create_task(local.crash(victim)))
                usual(*call)

            handlers = local.running[heir].server.handlers
            usual, handlers[step] = handlers[step], handle

        for name in local.running:
            crash_at_step(name)
        draining = asyncio.create_task(local.running[owner].worker.drain())
        await add_until(
            local,
            lambda: (
                crashes
                and crashes[0].done()
                and local.owner_of("a") in local.running.keys() - {owner}
            ),
        )
        await draining


async def test_a_front_that_has_stopped_holds_up_no_handover(local, monkeypatch):
    monkeypatch.setattr(serving, "FRONT_LEASE_S", 600.0)
    cluster, feeds = local.add_front()
    feed = feeds.open(BALANCE, lambda *_: None, lambda _: None)
    await feed.follow(["a"])
    await feeds.give_back_leases(60)
    assert not feed.is_current("a")
    cluster.dialer.close()
    await asyncio.wait_for(local.running[local.owner_of("a")].worker.drain(), 60)
    assert await local.call(add, "a", 1) == 1
