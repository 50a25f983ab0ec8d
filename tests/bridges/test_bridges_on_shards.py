"""Weights, levels, and who may send a transaction."""

import pytest

from cairn.accounts.bridges import Namespace, Registration
from cairn.accounts.memberships import Membership, record
from cairn.accounts.pool import Pool
from cairn.protocol.errors import MatrixError
from cairn.services.bridges.shard import queue
from cairn.services.bridges.shard.puppets import create_puppet
from cairn.services.bridges.shard.registering import HOME, add_bridge, remove_bridge
from cairn.services.budget import recounting
from cairn.services.budget.holdings import read_holdings
from cairn.services.budget.weights import room_weights
from tests.rigs.local import LocalCluster

USERS = Namespace("@irc_", exclusive=True), Namespace("@shared_", exclusive=False)
IRC = Registration("irc", "http://bridge.test", b"hash", "token", "@bot:cairn.test", USERS)


async def test_puppets_weigh_as_one_member_even_once_their_bridge_is_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(recounting, "REST_FACTOR", 0)
    async with LocalCluster(tmp_path, shards=4) as local:

        async def join(name, room):
            await local.call(record, f"@{name}:cairn.test", room, Membership("join", "$e", name))

        async def weights():
            holdings = await read_holdings(local.cluster, 0)
            return await room_weights(local.cluster, Pool.of(holdings[0].space_bytes, holdings))

        await local.call(add_bridge, HOME, IRC)
        for name in (f"{kind}_{number}" for kind in ("irc", "shared") for number in range(20)):
            await local.call(create_puppet, f"@{name}:cairn.test", "irc", None)
            await join(name, "!crowd")
        await join("irc_0", "!both")
        await join("shared_member", "!both")
        assert await weights() == {"!crowd": 0.5, "!both": 1.5}
        await local.call(remove_bridge, HOME, "irc")
        await join("ada", "!own")
        assert await weights() == {"!crowd": 0.5, "!both": 1.5, "!own": 1}


async def test_no_bridge_is_added_before_the_upgrade_is_finalized(tmp_path):
    async with LocalCluster(tmp_path, level=7) as local:
        with pytest.raises(MatrixError, match="cairn upgrade finalize"):
            await local.call(add_bridge, HOME, IRC)


async def test_a_second_front_waits_for_the_first_and_repeats_its_transaction(
    tmp_path, monkeypatch
):
    async with LocalCluster(tmp_path) as local:
        monkeypatch.setattr(type(local.cluster.view), "fronts", lambda _: ["a", "b"])
        one, two = (queue.Item(queue.Kind.EVENT, b"{}", name) for name in ("$1", "$2"))
        await local.call(add_bridge, HOME, IRC)
        await local.call(queue.enqueue, "irc", one)
        first = await local.call(queue.next_transaction, "irc", "a", 0, "")
        await local.call(queue.enqueue, "irc", two)
        assert isinstance(await local.call(queue.next_transaction, "irc", "b", 0, ""), float)
        await local.call(queue.stop_sending, "irc", "a", 0)
        assert await local.call(queue.next_transaction, "irc", "b", 0, "") == first
        second = await local.call(queue.next_transaction, "irc", "b", first.id, "")
        assert (first.items, second.items, second.id) == ([one], [two], first.id + 1)
        await local.call(queue.stop_sending, "irc", "a", first.id)
        assert await local.call(queue.next_transaction, "irc", "b", first.id, "") == second
