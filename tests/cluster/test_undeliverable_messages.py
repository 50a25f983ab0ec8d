"""One outbox message that cannot be applied holds up no other, and no call waits for ever."""

import asyncio

import pytest

from cairn.cluster import client, outbox
from cairn.cluster.budget.reservations import LoanPending
from cairn.cluster.shard import operations
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing
from tests.cluster import ledger
from tests.rigs.local import LocalCluster


@operation("test.breaks", is_postable=True)
def breaks(shard: Shard, name: str) -> None:
    ledger.add(shard, name, 1000)
    raise ZeroDivisionError


@command("test.post_around_a_broken_one")
def post_around_a_broken_one(shard: Shard, source: str, target: str) -> None:
    outbox.post(shard, ledger.add, target, 1)
    outbox.post(shard, breaks, target)
    outbox.post(shard, ledger.add, target, 10)


FAULTS = []


@operation("test.stumbles", is_postable=True)
def stumbles(shard: Shard, name: str) -> None:
    if FAULTS:
        raise FAULTS.pop()
    ledger.add(shard, name, 1)


@command("test.post_one_that_stumbles")
def post_one_that_stumbles(shard: Shard, source: str, target: str) -> None:
    outbox.post(shard, stumbles, target)


@command("test.never_answers")
def never_answers(shard: Shard, name: str) -> None:
    shard.wait(asyncio.Event().wait())


@pytest.mark.parametrize("is_known", [True, False])
async def test_a_broken_message_is_set_aside_and_the_rest_apply_once(
    tmp_path, monkeypatch, is_known
):
    if not is_known:
        monkeypatch.delitem(operations.OPERATIONS, "test.breaks")
    async with LocalCluster(tmp_path, shards=2) as local:
        source, target = ({local.cluster.shard_of(n): n for n in "abcdefgh"}[i] for i in (0, 1))
        await local.call(post_around_a_broken_one, source, target)
        await local.call(ledger.transfer, source, target, 100)
        assert await local.call(ledger.balance, target) == 111
        dead = await local.on_shard(target, lambda shard: list(outbox.DEAD_LETTERS.under(shard)))
        assert [message.operation for _, message in dead] == ["test.breaks"]


@pytest.mark.parametrize("fault", [BlobMissing("s0/1"), MemoryError(), LoanPending(WORKING)])
async def test_a_passing_fault_costs_no_message(tmp_path, fault):
    FAULTS[:] = [fault] * 2 * outbox.MOST_FAILURES
    async with LocalCluster(tmp_path, shards=2) as local:
        source, target = ({local.cluster.shard_of(n): n for n in "abcdefgh"}[i] for i in (0, 1))
        await local.call(post_one_that_stumbles, source, target)
        assert await local.call(ledger.balance, target) == 1


async def test_a_call_that_a_live_worker_never_answers_ends_at_its_deadline(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        monkeypatch.setattr(client, "CALL_PATIENCE_S", 1.0)
        with pytest.raises(Unavailable, match="not answered in time"):
            await local.call(never_answers, "a")
        assert await local.call(ledger.add, "a", 1) == 1
