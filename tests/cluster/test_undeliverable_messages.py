"""A message that cannot be applied is kept, holds up only its own user, and hangs no call."""

import asyncio

import pytest

from cairn.cluster import client, outbox, parked_messages
from cairn.cluster.budget.reservations import LoanPending
from cairn.cluster.shard import operations
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.monitoring.flaws import find_flaws
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

BUGS = []


@operation("test.breaks", is_postable=True)
def breaks(shard: Shard, name: str) -> None:
    """It multiplies, so that the balance shows the order."""
    ledger.add(shard, name, 999 * ledger.balance(shard, name))
    if BUGS:
        BUGS.append(name)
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


def names(local):
    """One on the first shard, and two on the second."""
    by_shard = local.cluster.by_shard("abcdefghijkl")
    return by_shard[0][0], *by_shard[1][:2]


async def reaches(local, name, wanted):
    async def is_there():
        return await local.call(ledger.balance, name) == wanted

    await eventually(is_there)


@pytest.mark.parametrize("is_known", [True, False])
async def test_a_broken_message_is_kept_and_applied_in_order_by_a_mended_release(
    tmp_path, monkeypatch, is_known
):
    BUGS[:] = ["planted"]
    if not is_known:
        monkeypatch.delitem(operations.OPERATIONS, "test.breaks")
    async with LocalCluster(tmp_path, shards=2) as local:
        source, target, neighbour = names(local)
        await local.call(post_around_a_broken_one, source, target)
        for name in (target, neighbour):
            await local.call(ledger.transfer, source, name, 100)
        assert [await local.call(ledger.balance, name) for name in (target, neighbour)] == [1, 100]
        flaws = await find_flaws(local.cluster)
        assert not flaws.is_sound
        assert f"3 for {target}." in flaws.describe()[0]
    assert len(BUGS) <= 3 + outbox.MOST_FAILURES, "Each try reopens the shard"

    BUGS.clear()
    monkeypatch.setitem(operations.OPERATIONS, "test.breaks", breaks)
    async with LocalCluster(tmp_path, shards=2) as local:
        await reaches(local, target, 1110)
        await local.reopen(target)
        await local.call(ledger.transfer, source, target, 1)
        assert await local.call(ledger.balance, target) == 1111
        assert (await find_flaws(local.cluster)).is_sound


@operation("test.adds_with_ballast", is_postable=True)
def adds_with_ballast(shard: Shard, name: str, ballast: bytes) -> None:
    ledger.add(shard, name, 1)


@command("test.post_a_heavy_one")
def post_a_heavy_one(shard: Shard, source: str, target: str) -> None:
    outbox.post(shard, adds_with_ballast, target, bytes(50_000))


async def test_however_much_is_parked_other_users_writes_are_answered(tmp_path):
    BUGS[:] = ["planted"]
    async with LocalCluster(tmp_path, shards=2) as local, asyncio.timeout(60):
        source, target, neighbour = names(local)
        await local.call(post_around_a_broken_one, source, target)
        for _ in range(40):
            await local.call(post_a_heavy_one, source, target)
        await local.call(ledger.transfer, source, neighbour, 1)
        assert await local.call(ledger.balance, neighbour) == 1
        assert await local.call(parked_messages.count_parked, 1) == {target: 42}
    BUGS.clear()
    async with LocalCluster(tmp_path, shards=2) as local:
        await reaches(local, target, 1050)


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
