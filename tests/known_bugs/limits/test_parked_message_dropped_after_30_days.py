"""A member's to-device message for a server that is away for 30 days is dropped if space is short.

In the control: 29 days.
"""

from cairn.cluster.budget.classes import OUTBOUND
from cairn.cluster.budget.reservations import charge
from cairn.federation.outbound import absences
from cairn.rooms.remote.outbound_rows import DurableEdu
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time


@known_bug("to-device-dropped")
async def test_parked_message_dropped_after_30_days(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(absences.write_off, "b.test", {}, [DurableEdu([], b"key", "")])
        await local.on_shard(0, lambda shard: charge(shard, OUTBOUND, "c.test", 20 << 20))
        pass_time(monkeypatch, (29 if CONTROL else 31) * 86_400)
        await local.on_shard(0, absences.drop_stale_edus)
        bug_unless((await local.call(absences.owed_to, "b.test")).edus)
