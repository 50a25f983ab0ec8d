from itertools import product
from types import SimpleNamespace

from cairn.cluster.deployment.allowances import MIN_ETCD_NODE_BUDGET_BYTES, snapshot_entries
from cairn.services.budget.policy import CLOSES_ABOVE, LEAD_S, LEAST_HEADROOM, Gauge

SPACE = 1_000_000
SHARES, OUTAGE = 300_000, 50_000
COSTS = (2, 4, 4)


def gauge(lasting, reserved=0, passing=0, **more):
    normal = lasting + reserved
    return Gauge(SPACE, normal + passing, normal, reserved, shares=SHARES, outage=OUTAGE, **more)


def test_only_lasting_growth_costs_history():
    room = gauge(0).room()
    assert gauge(room, reserved=SHARES, passing=SPACE).excess() == 0
    assert 0 < gauge(room + 1).excess() < room // 10


def test_sends_go_on_with_every_class_full_and_a_minority_lost():
    steps = [range(0, most + 1, most // 50) for most in (SPACE, SHARES, OUTAGE)]
    for lasting, reserved, passing in product(*steps):
        left = lasting - gauge(lasting, reserved, passing).excess()
        assert gauge(left, reserved, passing).pace(COSTS, False)[1] > 0


def test_the_floor_cannot_take_what_is_set_aside_for_an_outage_or_for_the_largest_snapshot():
    assert gauge(870_000).pace(COSTS, False)[1] > 0
    assert gauge(890_000).pace(COSTS, False)[1] == 0
    assert gauge(700_000, largest_snapshot=250_000).pace(COSTS, False)[1] == 0


def test_no_lane_lets_in_more_than_fits_before_the_next_measurement():
    for data in range(0, SPACE, SPACE // 200):
        pace = gauge(0, passing=data).pace(COSTS, False)
        for rate, cost, line in zip(pace, COSTS, CLOSES_ABOVE, strict=True):
            assert not rate or data + rate * cost * LEAD_S <= (line + LEAST_HEADROOM) * SPACE


def test_the_cache_gives_way_without_putting_off_a_cut():
    crowded = gauge(600_000, reserved=250_000, cached=1000)
    assert crowded.cache_excess() == 1000
    assert crowded.excess() == gauge(600_000).excess() > 0


def test_at_the_least_budget_the_commits_between_snapshots_fit_one_write_ahead_file():
    def entries(share):
        roster = SimpleNamespace(storage=lambda: range(12))
        return snapshot_entries(SimpleNamespace(budget_bytes=12 * share, roster=roster))

    assert entries(MIN_ETCD_NODE_BUDGET_BYTES) * 1_000_000 < 64_000_000
    assert entries(50 * 10**9) == 1000


def test_an_outage_holds_sends_only_once_all_that_was_set_aside_is_spent():
    room = gauge(0).room()
    assert gauge(room, reserved=SHARES, passing=OUTAGE).pace(COSTS, False)[1] > 0
    assert gauge(room, passing=SHARES + OUTAGE).pace(COSTS, False)[1] > 0
    spent = gauge(room, reserved=SHARES, passing=2 * OUTAGE)
    assert (spent.pace(COSTS, False)[1], spent.excess()) == (0, 0)


def test_uploads_cost_no_history_while_nothing_is_set_aside():
    """As after an upgrade, or a restore into a budget that is too small for the shares."""
    for lasting in range(400_000, 810_000, 10_000):
        uploads = 0
        while uploads < SHARES and gauge(lasting, uploads).undivided().pace(COSTS, False)[0]:
            uploads += 5000
            assert gauge(lasting, uploads).undivided().excess() == 0
        assert uploads or lasting > 750_000


def test_sends_go_on_though_the_classes_hold_more_than_their_shares():
    for reserved, lasting in product((350_000, 500_000, 700_000), range(0, SPACE, 10_000)):
        for divide in (lambda each: each, Gauge.undivided):
            left = lasting - divide(gauge(lasting, reserved)).excess()
            assert divide(gauge(left, reserved)).pace(COSTS, False)[1] > 0
    assert gauge(0, reserved=500_000, cached=200_000).room() == gauge(0).room()


def test_queues_cost_no_history_while_uploads_are_over_their_share():
    uploads, overdraft, queues = 500_000, 300_000, SHARES - 200_000
    room = gauge(0, uploads, overdraft=overdraft).room()
    full = gauge(room, uploads + queues, overdraft=overdraft)
    assert full.excess() == 0
    assert full.pace(COSTS, False)[1] > 0
    assert full.undivided().room() == gauge(room, uploads + queues).undivided().room()


def test_disks_go_unread_only_while_no_writing_could_crowd_them():
    gigabyte = 1 << 30
    assert Gauge(600 * gigabyte, 100 * gigabyte).safe_rest_s(12) == 2
    assert Gauge(600 * gigabyte, 510 * gigabyte).safe_rest_s(12) == 0.5
    assert Gauge(600 * gigabyte, 520 * gigabyte).safe_rest_s(12) == 0
    assert Gauge(600 * gigabyte, gigabyte, is_borrowing=True).safe_rest_s(12) == 0
