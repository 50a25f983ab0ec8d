from types import SimpleNamespace

from cairn.cluster.deployment.allowances import MIN_ETCD_NODE_BUDGET_BYTES, snapshot_entries
from cairn.cluster.ownership.directory import Pressure
from cairn.services.budget.policy import FREE_DOWN_TO, Gauge

SPACE = 1_000_000


def test_nothing_is_freed_for_growth_that_holds_no_write():
    growth = SPACE * 0.02
    assert Gauge(SPACE, 810_000, growth).excess() == 0
    assert 830_000 - Gauge(SPACE, 830_000, growth).excess() >= FREE_DOWN_TO * SPACE


def test_writes_are_never_held_unless_space_is_being_freed():
    for growth in range(0, SPACE // 5, SPACE // 200):
        for data in range(0, SPACE, SPACE // 200):
            gauge = Gauge(SPACE, data, growth)
            after = Gauge(SPACE, data - gauge.excess(), growth)
            assert after.pressure(is_shrinking=False) < Pressure.NO_WRITES


def test_at_the_least_budget_the_commits_between_snapshots_fit_one_write_ahead_file():
    def entries(share):
        roster = SimpleNamespace(storage=lambda: range(12))
        return snapshot_entries(SimpleNamespace(budget_bytes=12 * share, roster=roster))

    assert entries(MIN_ETCD_NODE_BUDGET_BYTES) * 1_000_000 < 64_000_000
    assert entries(50 * 10**9) == 1000
