"""A receipt whose reader's join waits for over a week is dropped. In the control: six days."""

from cairn.rooms.client import early_receipts
from cairn.rooms.client.updates import Receipt
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time


@known_bug("early-receipts")
async def test_early_receipt_dropped_after_a_week(tmp_path, monkeypatch):
    receipt = Receipt(0, "@bob:b.test", "m.read", "", "$read", 1)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: early_receipts.hold(shard, "!room", receipt, True))
        pass_time(monkeypatch, (6 if CONTROL else 8) * 86_400)
        await local.on_shard(0, early_receipts.expire_early_receipts)
        bug_unless(
            await local.on_shard(0, lambda s: early_receipts.take(s, "!room", "@bob:b.test"))
        )
