from collections import Counter

from msgspec.structs import replace

from cairn.cluster.ownership import strain as gauging
from cairn.cluster.ownership.directory import Strain, View, WorkerInfo
from cairn.cluster.ownership.placement import replan
from cairn.cluster.ownership.strain import WINDOWS_TO_RECOVER, WINDOWS_TO_SHED, Quota

CALM = Strain(late_s=0.001, pace_s=1.0)
LATE = Strain(late_s=0.03, pace_s=1.0)


def after(quota, windows, own, cpu_share, others, owned):
    return [quota.next(own, cpu_share, [others] * 5, owned) for _ in range(windows)][-1]


def test_a_worker_that_stays_late_sheds_one_shard_at_a_time_and_later_takes_them_back():
    quota = Quota()
    assert after(quota, WINDOWS_TO_SHED - 1, LATE, 0.9, CALM, owned=3) is None
    assert after(quota, 1, LATE, 0.9, CALM, owned=3) == 2
    assert after(quota, WINDOWS_TO_RECOVER - 1, CALM, 0.5, CALM, owned=2) == 2
    assert after(quota, 1, CALM, 0.5, CALM, owned=2) == 3
    assert after(quota, WINDOWS_TO_RECOVER, CALM, 0.5, CALM, owned=2) is None


def test_nothing_moves_when_every_worker_is_late():
    assert after(Quota(), 50, LATE, 1.0, LATE, owned=4) is None


def test_the_last_shard_leaves_only_a_slow_or_crowded_machine():
    assert after(Quota(), 50, LATE, 0.95, CALM, owned=1) is None
    assert after(Quota(), WINDOWS_TO_SHED, LATE, 0.3, CALM, owned=1) == 0
    assert after(Quota(), WINDOWS_TO_SHED, replace(LATE, pace_s=2.0), 0.95, CALM, owned=1) == 0


def settled(plan, strains, lightest_first):
    for _ in range(20):
        workers = {}
        for name, strain in strains.items():
            warm = [index for index, seat in enumerate(plan) if name in (seat.owner, seat.standby)]
            owned = [index for index in lightest_first if plan and plan[index].owner == name]
            info = WorkerInfo(
                name, name, "", "", "", 0, 1, False, warm, dict.fromkeys(owned, 0), []
            )
            workers[name] = replace(info, strain=strain)
        before, plan = plan, replan(plan, workers, len(lightest_first))
        if plan == before:
            return plan
    raise AssertionError("The plan never settled")


def test_a_quota_leaves_the_busiest_shard_in_place_and_spares_slow_machines():
    order = list(range(12))
    strains = {"a": CALM, "b": CALM, "c": CALM, "slow": replace(CALM, pace_s=3.0)}
    even = settled([], strains, order)
    busiest = max(index for index in order if even[index].owner == "a")
    plan = settled(even, strains | {"a": replace(CALM, quota=1)}, order)
    assert plan[busiest].owner == "a"
    assert Counter(seat.owner for seat in plan) == {"a": 1, "b": 4, "c": 4, "slow": 3}
    assert set(Counter(seat.owner for seat in settled(plan, strains, order)).values()) == {3}


def test_every_shard_has_an_owner_when_the_quotas_add_up_to_too_few():
    order, full = list(range(12)), replace(CALM, quota=1)
    plan = settled(settled([], dict.fromkeys("abc", CALM), order), dict.fromkeys("ab", full), order)
    assert {seat.owner for seat in plan} == {"a", "b"}


def test_a_worker_measures_itself_only_while_there_is_another(monkeypatch):
    monkeypatch.setattr(gauging, "WINDOW_S", 0)
    gauge = gauging.Gauge()

    def strain_among(names):
        workers = {n: WorkerInfo(n, n, "", "", "", 0, 1.0, False, [], {}, []) for n in names}
        for _ in range(2):
            gauge.note_delay(0.5)
            gauge.review(View(workers=workers), "a")
        return gauge.strain

    assert strain_among("a") == Strain()
    assert strain_among("ab").late_s == 0.5
