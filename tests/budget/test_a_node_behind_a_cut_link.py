"""A node that only the governor cannot reach is measured through one of its workers."""

from types import SimpleNamespace

from cairn.cluster.deployment.repair import Inspector
from cairn.cluster.roster import Roster
from cairn.runtime.errors import Unavailable
from cairn.services.budget import meter
from tests.budget.test_meter import Log


async def test_its_growth_counts_and_a_dead_ones_last_size_stays(monkeypatch):
    state = SimpleNamespace(size=100, is_cut=False, is_dead=False)

    def report():
        return SimpleNamespace(disk={"vault": state.size}, shard_workers=[])

    async def gather_reports(_):
        return {"far": None if state.is_cut else report()}

    async def ask_supervisor(address, function):
        return report()

    async def ask_worker(address, function):
        if state.is_dead:
            raise Unavailable("It is down")
        dialer = SimpleNamespace(call=ask_supervisor)
        access = SimpleNamespace(dialer=dialer, node="far", supervisor_of=str)
        return await function.function(Inspector(access, []))

    view = SimpleNamespace(workers={"w": SimpleNamespace(name="w", node="far")})
    cluster = SimpleNamespace(view=view, address_of=str, dialer=SimpleNamespace(call=ask_worker))
    monkeypatch.setattr(meter, "gather_reports", gather_reports)
    monkeypatch.setattr(meter.Meter, "gauge", lambda *_: None)
    access = SimpleNamespace(charter=SimpleNamespace(roster=Roster(1, [])), log=Log())
    measuring = meter.Meter(cluster, access, None)
    await measuring.read()
    state.size, state.is_cut = 500, True
    await measuring.read()
    assert measuring.data() == 500
    state.size, state.is_dead = 0, True
    await measuring.read()
    assert (measuring.data(), measuring.silent_nodes()) == (500, ["far"])
