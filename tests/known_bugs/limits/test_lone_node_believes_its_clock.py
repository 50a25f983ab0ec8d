"""One node whose clock is weeks ahead for over a day drops its queues. In the control: for less."""

from cairn.cluster.budget.classes import OUTBOUND
from cairn.cluster.budget.reservations import charge
from cairn.cluster.shard.ages import aged_ms
from cairn.federation.outbound import absences
from cairn.rooms.remote.outbound_rows import DurableEdu
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time, set_wall_clock


@known_bug("wrong-clock")
async def test_lone_node_believes_its_clock(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(absences.write_off, "b.test", {}, [DurableEdu([], b"key", "")])
        await local.on_shard(0, lambda shard: charge(shard, OUTBOUND, "c.test", 20 << 20))
        set_wall_clock(monkeypatch, 35 * 86_400)
        await local.on_shard(0, aged_ms)
        pass_time(monkeypatch, (23 if CONTROL else 25) * 3600)
        set_wall_clock(monkeypatch, 36 * 86_400)
        await local.on_shard(0, absences.drop_stale_edus)
        bug_unless((await local.call(absences.owed_to, "b.test")).edus)
