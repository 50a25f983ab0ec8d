"""A loan that got no answer is not a refusal, even once the lender answers again."""

import pytest

from cairn.accounts.media import writing
from cairn.cluster.budget import reservations
from cairn.cluster.budget.lending import set_loans
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.send.shard import absences
from cairn.runtime.errors import Unavailable
from tests.rigs.local import LocalCluster


def upload(shard):
    writing._make_room(shard, "@ada:cairn.test", 1000)


def park_edus(shard):
    assert absences.make_room(shard, OUTBOUND, "b.test", reservations.own_part(shard, OUTBOUND) + 1)


@pytest.mark.parametrize("store", [upload, park_edus])
async def test_it_is_retried_and_not_taken_for_a_full_share(tmp_path, monkeypatch, store):
    monkeypatch.setattr(reservations, "ASK_AGAIN_S", 600)
    async with LocalCluster(tmp_path) as local:
        shard = await local.shard(1)
        ledger, cluster = shard.local(reservations.Ledger), shard.local(OutboxSender).cluster
        await ledger.settle()

        async def fail_loans(operation, *arguments, call=cluster.call):
            if operation is set_loans:
                raise Unavailable("The lender has no owner")
            return await call(operation, *arguments)

        with monkeypatch.context() as failover:
            failover.setattr(cluster, "call", fail_loans)
            with pytest.raises(Unavailable):
                await local.on_shard(1, store)
        await ledger.settle()
        with pytest.raises(Unavailable):
            await local.on_shard(1, store)
        for account in ledger.accounts.values():
            account.ask_after_s = 0.0
        await local.on_shard(1, store)
