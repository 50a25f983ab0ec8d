import pytest

from cairn.cluster.budget.reservations import Ledger, charge, most_for_one, own_part
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS
from cairn.rooms.ephemeral import early_receipts
from cairn.rooms.views.updates import Receipt
from tests.rigs.local import LocalCluster

RECEIPT = Receipt(0, "@ada:b.test", "m.read", "", "$read", 1)


def with_overdraft(shard, budget_class):
    overdraft = int(own_part(shard, budget_class) * early_receipts.OVERDRAFT_SHARE)
    return most_for_one(shard, budget_class) + overdraft


@pytest.mark.parametrize("share", [INBOX, STRANGERS], ids=["resident", "outsider"])
@pytest.mark.parametrize(("limit", "kept"), [(own_part, [RECEIPT]), (with_overdraft, [])])
async def test_one_is_dropped_for_a_full_share_and_not_for_a_late_loan(
    tmp_path, monkeypatch, limit, kept, share
):
    monkeypatch.setattr(Ledger, "_ask", lambda _: None)

    def hold(shard):
        charge(shard, share, "b.test", limit(shard, share))
        early_receipts.hold(shard, "!room:b.test", RECEIPT, is_server_in_room=share is INBOX)
        return early_receipts.take(shard, "!room:b.test", RECEIPT.user_id)

    async with LocalCluster(tmp_path, shards=4, budget=50_000_000) as local:
        assert await local.on_shard(0, hold) == kept
