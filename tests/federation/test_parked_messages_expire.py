"""A member's to-device message for an absent server goes only when it is old and space is short."""

import pytest

from cairn.cluster.budget.reservations import charge
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.send.shard import absences
from cairn.rooms.outbox.outbound_rows import DurableEdu
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time


@pytest.mark.parametrize(
    ("days", "others_bytes", "is_kept"),
    [(29, 20 << 20, True), (31, 0, True), (31, 20 << 20, False)],
)
async def test_a_parked_message(tmp_path, monkeypatch, days, others_bytes, is_kept):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(absences.write_off, "b.test", {}, [DurableEdu([], b"key", "")])
        await local.on_shard(0, lambda shard: charge(shard, OUTBOUND, "c.test", others_bytes))
        pass_time(monkeypatch, days * 86_400)
        await local.on_shard(0, expire_all)
        assert bool((await local.call(absences.owed_to, "b.test")).edus) == is_kept
