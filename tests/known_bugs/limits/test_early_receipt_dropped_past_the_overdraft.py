"""A receipt whose reader's join waits is dropped if its server has overdrawn its share of the
inbox. In the control the share is empty.
"""

from cairn.cluster.budget.classes import INBOX
from cairn.cluster.budget.reservations import charge, most_for_one
from cairn.rooms.client import early_receipts
from cairn.rooms.client.updates import Receipt
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster


@known_bug("early-receipts")
async def test_early_receipt_dropped_past_the_overdraft(tmp_path):
    def kept(shard):
        charge(shard, INBOX, "b.test", 0 if CONTROL else 2 * most_for_one(shard, INBOX))
        early_receipts.hold(shard, "!room", Receipt(0, "@bob:b.test", "m.read", "", "$a", 1), True)
        return early_receipts.take(shard, "!room", "@bob:b.test")

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, kept))
