"""Weights, levels, late events, and who may send a transaction."""

import pytest

from cairn.accounts.bridges import Namespace, Registration
from cairn.accounts.identities import Identity, Link
from cairn.accounts.memberships import Membership, record
from cairn.accounts.pool import Pool
from cairn.protocol.errors import MatrixError
from cairn.rooms.registry import require_room
from cairn.runtime.clock import now_ms
from cairn.services.bridges.shard import queue
from cairn.services.bridges.shard.puppets import create_puppet
from cairn.services.bridges.shard.registering import (
    HOME,
    add_bridge,
    members_among_puppets,
    remove_bridge,
)
from cairn.services.budget import recounting
from cairn.services.budget.holdings import read_holdings
from cairn.services.budget.weights import room_weights
from cairn.services.signon.provider_accounts import claim_for_new_account
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, new_room, receive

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


async def test_a_full_queue_is_logged_once(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(queue, "SHARE", 0)
    async with LocalCluster(tmp_path) as local:
        await local.call(add_bridge, HOME, IRC)
        for number in range(4):
            await local.call(
                queue.enqueue, "irc", queue.Item(queue.Kind.EVENT, b"{}", f"${number}")
            )
        assert (await local.call(queue.backlog_of, "irc")).dropped == 3
    assert caplog.text.count("The queue of the bridge irc is full") == 1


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


async def test_a_member_who_signs_on_elsewhere_is_named_among_the_puppets(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        link = Link("@irc_fan:cairn.test", Identity("https://provider.test", "1"), 1)
        await local.call(claim_for_new_account, "1", link, "Fan")
        await local.call(add_bridge, HOME, IRC)
        await local.call(create_puppet, "@irc_bob:cairn.test", "irc", None)
        assert await local.call(members_among_puppets, 0, "irc") == [link.user_id]


@pytest.mark.parametrize("is_back_dated", [False, True])
async def test_a_late_event_is_sent_if_any_puppet_was_in_the_room(tmp_path, is_back_dated):
    def join(room, name):
        user_id = f"@irc_{name}:cairn.test"
        with room.writing():
            room.send(user_id, "m.room.member", {"membership": "join"}, user_id, now_ms() + 1)

    def open_gap(shard):
        join(room := new_room(shard), "z")
        receive(room, (far := Branch(room)).member("@bob:far.test"))
        far.clock = 1234 if is_back_dated else far.clock
        late, child = far.say("@bob:far.test", "late"), far.say("@bob:far.test", "child")
        with room.writing():
            room.receive(child, {late.event_id: room.state_from_ids(far.state.values())})
        join(room, "a")
        return room.room_id, late

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(add_bridge, HOME, IRC)
        room_id, late = await local.on_shard(0, open_gap)
        await local.reopen(0)
        await local.on_shard(0, lambda shard: receive(require_room(shard, room_id), late))
        sent = await local.call(queue.next_transaction, "irc", "a", 0, "")
        assert sent.items[-1].event_id == late.event_id
