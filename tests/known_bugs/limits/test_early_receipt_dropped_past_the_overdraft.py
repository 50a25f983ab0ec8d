"""A receipt whose reader's join waits is dropped, if its server's share of the inbox stays
overdrawn for longer than it is refused. In the control there is space again by then.
"""

from cairn.cluster.budget.classes import INBOX
from cairn.cluster.budget.reservations import held, release
from cairn.federation.inbound import brief_refusals
from cairn.rooms.client import early_receipts
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.test_early_receipts_in_a_full_share import EARLY, overdrawn_room, status_of_receipt


@known_bug("early-receipts")
async def test_early_receipt_dropped_past_the_overdraft(tmp_path, monkeypatch):
    def kept(shard):
        room = overdrawn_room(shard)
        need(status_of_receipt(room) == 429, "a refusal")
        monkeypatch.setattr(brief_refusals, "PATIENCE_S", 0)
        release(shard, INBOX, "b.test", held(shard, INBOX, "b.test") if CONTROL else 0)
        need(status_of_receipt(room) == 200, "the transaction's success")
        return early_receipts.take(shard, room.room_id, EARLY.user_id)

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, kept))
