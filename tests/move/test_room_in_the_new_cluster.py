"""A cluster at or over its budget fits an equal one, and not a smaller one."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.cluster.budget.terms import Entitlement
from cairn.cluster.deployment.home import Charter
from cairn.cluster.directory import View
from cairn.cluster.roster import Roster
from cairn.cluster.settings import Settings
from cairn.move import space
from cairn.node.founding import local_nodes
from cairn.services.budget.declaring import own_shares
from cairn.services.budget.meter import Meter
from cairn.services.budget.owned import Rows, Survey

MB = 10**6


def meter_of(budget_bytes):
    names = dict.fromkeys(("cluster_id", "server_name", "engine"), "sqlite")
    kind = {"has_etcd": True, "is_local": True, "is_standby": False, "founders": []}
    roster = Roster(version=1, nodes=local_nodes(3))
    charter = Charter(shard_count=6, budget_bytes=budget_bytes, roster=roster, **names, **kind)
    access = SimpleNamespace(charter=charter, vault=SimpleNamespace(parity_cost=lambda: 1.5))
    view = View(is_divided=True, granted_shares=own_shares(Settings({})))
    meter = Meter(cluster := SimpleNamespace(view=view), access, Settings({}))
    cluster.view = replace(view, entitlement=Entitlement(meter.terms()).row()[1])
    return meter


@pytest.mark.parametrize("sealed_mb", [44, 60, 500])
@pytest.mark.parametrize(("new_budget_mb", "fits"), [(2000, True), (1400, False)])
async def test_the_new_cluster_reckons_as_the_old(monkeypatch, sealed_mb, new_budget_mb, fits):
    async def read(meter):
        return meter.gauge()

    old = meter_of(2000 * MB)
    old.surveys = [Survey(sealed_mb * MB, 50, MB, Rows(6 * MB, 3 * MB), 20 * MB)] * 6
    assert old.gauge().lasting() > 0.9 * old.gauge().room()
    monkeypatch.setattr(space, "measured", lambda _: nullcontext(old))
    monkeypatch.setattr(Meter, "of", lambda _: meter_of(new_budget_mb * MB))
    monkeypatch.setattr(Meter, "read", read)
    assert (await space.shortage(None, await space.holdings_of(None)) is None) is fits
