"""A receipt comes ahead of its server's first join, while the strangers' share is overdrawn. It is
acknowledged and dropped. In the control the share is empty.
"""

from cairn.cluster.budget.classes import STRANGERS
from cairn.cluster.budget.reservations import charge, most_for_one, own_part
from cairn.rooms.client import early_receipts
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room
from tests.rooms.test_early_receipts_in_a_full_share import EARLY, status_of_receipt


@known_bug("early-receipts")
async def test_outsiders_receipt_is_dropped(tmp_path):
    def is_kept_or_refused(shard):
        room, size = new_room(shard), most_for_one(shard, STRANGERS) + own_part(shard, STRANGERS)
        charge(shard, STRANGERS, "b.test", 0 if CONTROL else size)
        is_refused = status_of_receipt(room) == 429
        return is_refused or early_receipts.take(shard, room.room_id, EARLY.user_id)

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, is_kept_or_refused))
