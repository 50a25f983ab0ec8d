"""What a cut keeps of redactions is packed, since growth of the floor gets a room frozen."""

import pytest

from cairn.cluster.sealed import settle
from cairn.rooms.compaction.growth import ANCHOR_BYTES, floor_growth
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.store.schema import CUT_REDACTED_BY, CUT_TARGETS
from cairn.rooms.write.redaction_targets import targets_from
from cairn.services.budget import owned
from tests.budget.floods import BOB
from tests.budget.test_cuts_of_long_threads import on_small_server
from tests.budget.test_floods_of_rows import counted_room, no_rest
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

__all__ = ["no_rest"]

PACKED = CUT_REDACTED_BY, CUT_TARGETS


async def test_each_adds_little_more_than_its_targets_id_to_the_floor(tmp_path):
    def growth(room, branch):
        shard = room.shard
        for _ in range(500):
            said = branch.say(BOB)
            redaction = BOB, "m.room.redaction", {"redacts": said.event_id}
            receive(room, said, branch.event(*redaction))
            shard.pause()
        compact_room(shard, room.room_id, 0)
        settle(shard)
        owned.survey(shard, 0)
        return floor_growth(room)

    def work(shard):
        branch = Branch(room := counted_room(shard))
        owned.survey(shard, 0)
        first, second = growth(room, branch), growth(room, branch)
        return (second - first) / 500 - 2 * ANCHOR_BYTES

    assert 32 < await on_small_server(tmp_path, work) < 45


@pytest.mark.parametrize("level", [7, 8])
async def test_they_are_read_alike_until_the_horizon(tmp_path, level):
    def work(shard):
        room, redactions = new_room(shard), {}
        for _ in range(300):
            said = say(room)
            with room.writing():
                sent = room.send(ADA, "m.room.redaction", {"redacts": said.event.event_id})
            redactions[said.number] = sent.number
            shard.pause()
        targets = list(targets_from(room, 0))
        for keep in 500, 40:
            compact_room(shard, room.room_id, keep)
            assert list(targets_from(room, 0)) == targets and len(targets) == 300
            assert {each: room.events.redacted_by(each) for each in redactions} == redactions
            settle(shard)
        assert [any(each.under(shard)) for each in PACKED] == [level == 8] * 2
        expire_anchors(shard, room.room_id, 1 << 60)
        horizon = room.head.horizon
        assert horizon > 500
        assert list(targets_from(room, 0)) == [each for each in targets if each.number > horizon]
        assert all(bool(room.events.redacted_by(each)) == (each > horizon) for each in redactions)

    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        await local.on_shard(0, work)
