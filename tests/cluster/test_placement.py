import random
from collections import Counter

import pytest
from msgspec.structs import replace

from cairn.cluster.directory import LoadReport, Seat, WorkerInfo
from cairn.cluster.ownership.placement import replan

SHARDS = 48


def settle(plan, nodes, draining=(), work=None, paces=None):
    """Replan until nothing changes, with every assigned copy warm by the next step."""
    work, paces = work or {}, paces or {}
    for _ in range(20 + SHARDS):  # Busy shards move one in each step.
        workers = {}
        for name, node in nodes.items():
            warm = [index for index, seat in enumerate(plan) if name in (seat.owner, seat.standby)]
            owned = {index: 0 for index, seat in enumerate(plan) if seat.owner == name}
            info = WorkerInfo(name, node, "", "", "", 0, 1, name in draining, warm, owned, [])
            workers[name] = replace(info, load=LoadReport(paces.get(name, 1.0)))
        following = replan(plan, workers, SHARDS, work)
        for old, new in zip(plan, following, strict=False):
            if old.owner != new.owner and old.owner in nodes:
                assert new.owner == old.standby
        if following == plan:
            return plan
        plan = following
    raise AssertionError("The plan never settled")


@pytest.mark.parametrize("seed", range(10))
def test_any_membership_settles_evenly_with_standbys_on_other_nodes(seed):
    rng, plan = random.Random(seed), []
    everyone = {f"n{node}/w{slot}": f"n{node}" for node in range(12) for slot in range(2)}
    for _ in range(12):
        nodes = dict(rng.sample(sorted(everyone.items()), rng.randint(2, 24)))
        draining = rng.sample(sorted(nodes), rng.randint(0, 1))
        plan = settle(plan, nodes, draining)
        staying = nodes.keys() - set(draining)
        load = Counter(seat.owner for seat in plan)
        assert load.keys() == staying
        assert max(load.values()) - min(load.values()) <= 1
        if len({nodes[name] for name in staying}) > 1:
            assert all(nodes[seat.standby] != nodes[seat.owner] for seat in plan)


TWELVE = {f"n{node}": f"n{node}" for node in range(12)}


def zipf_work(rng, cores=6.0):
    work = dict.fromkeys(range(SHARDS), 0.0)
    for rank in range(1, 9001):
        work[rng.randrange(SHARDS)] += cores / 9.7 / rank
    return work


def costs(plan, work, paces):
    found = Counter()
    for index, seat in enumerate(plan):
        found[seat.owner] += work[index] * paces[seat.owner]
    return found


@pytest.mark.parametrize("seed", range(10))
def test_load_is_spread_by_speed_before_and_after_five_losses(seed):
    rng = random.Random(seed)
    work, paces = zipf_work(rng), {name: rng.uniform(0.7, 1.4) for name in TWELVE}
    plan = settle([], TWELVE)
    for names in (list(TWELVE), rng.sample(sorted(TWELVE), 7), list(TWELVE)):
        plan = settle(plan, {name: name for name in names}, work=work, paces=paces)
        even = sum(work.values()) / sum(1 / paces[name] for name in names)
        least = max(even, max(work.values()) * min(paces[name] for name in names))
        assert max(costs(plan, work, paces).values()) < 1.45 * least
        assert {seat.owner for seat in plan} == set(names)


def test_a_hot_shard_is_left_alone_and_moves_only_to_a_much_faster_machine():
    work = dict.fromkeys(range(SHARDS), 0.05) | {7: 0.7}
    even = settle([], TWELVE)
    plan, home = settle(even, TWELVE, work=work), even[7].owner
    assert [index for index, seat in enumerate(plan) if seat.owner == home] == [7]
    assert settle(plan, TWELVE, work=work, paces={home: 1.2})[7].owner == home
    moved = settle(plan, TWELVE, work=work, paces={home: 2.0})
    assert moved[7].owner != home
    assert Counter(seat.owner for seat in moved)[moved[7].owner] == 1


@pytest.mark.parametrize("seed", range(5))
def test_noise_in_the_figures_soon_moves_nothing(seed):
    rng = random.Random(seed)
    work, plan, moves = zipf_work(rng), settle([], TWELVE), []
    for _ in range(40):
        noisy = {index: each * rng.uniform(0.95, 1.05) for index, each in work.items()}
        paces = {name: rng.uniform(0.97, 1.03) for name in TWELVE}
        before, plan = plan, settle(plan, TWELVE, work=noisy, paces=paces)
        moves.append(sum(old.owner != new.owner for old, new in zip(before, plan, strict=True)))
    assert moves[0] > 0
    assert sum(moves[20:]) <= 2


def test_a_worker_takes_busy_shards_from_live_owners_one_at_a_time():
    def owners(plan, work, serving=(), **changes):
        old = WorkerInfo(
            "a", "a", "", "", "", 99, 1, False, [], {0: 0, 1: 0}, [], False, LoadReport(1)
        )
        new = replace(old, name="b", node="b", warm=[0, 1], serving=dict.fromkeys(serving, 0))
        workers = {"a": old, "b": replace(new, **changes)}
        return "".join(seat.owner for seat in replan(plan, workers, 2, work, may_balance=False))

    moving, busy = Seat("a", "b", True), {0: 0.2, 1: 0.2}
    assert owners([moving, moving], {}) == "bb"
    assert owners([moving, moving], busy) == "ba"
    halfway = [Seat("b", "a"), moving]
    assert owners(halfway, busy) == "ba"
    assert owners(halfway, busy, serving=[0], is_settling=True) == "ba"
    assert owners(halfway, busy, serving=[0]) == "bb"
    assert owners([Seat("dead", "b")] * 2, busy, is_settling=True) == "bb"


def test_busy_orphans_are_spread_although_one_worker_has_most_room():
    def worker(name, *shards):
        serving = dict.fromkeys(shards, 0)
        return WorkerInfo(
            name, name, "", "", "", 99, 1, False, [], serving, [], False, LoadReport(1)
        )

    workers = {"a": worker("a"), "b": worker("b", 0), "c": worker("c", 1)}
    plan, work = [Seat("b"), Seat("c"), *[Seat("dead")] * 4], dict(enumerate([0.4] * 2 + [0.1] * 4))
    heirs = Counter(seat.owner for seat in replan(plan, workers, 6, work, may_balance=False)[2:])
    assert heirs == {"a": 2, "b": 1, "c": 1}


@pytest.mark.parametrize("count", range(1, 6))
def test_small_clusters_settle_whatever_their_loads_and_speeds(count):
    nodes = {name: name for name in list(TWELVE)[:count]}
    for seed in range(20):
        rng = random.Random(seed)
        work = {index: rng.choice([0, 0, 0.03]) * rng.random() for index in range(SHARDS)}
        work |= {rng.randrange(SHARDS): rng.uniform(0, 2) for _ in range(rng.randrange(4))}
        paces = {name: rng.uniform(0.5, 2) for name in nodes}
        assert {
            seat.owner for seat in settle(settle([], nodes), nodes, work=work, paces=paces)
        } <= {*nodes}


def test_shards_that_queue_for_a_busy_heir_are_sent_to_a_worker_that_joins():
    old = WorkerInfo("a", "a", "", "", "", 99, 1, False, [], {}, [], False, LoadReport(1))
    workers = {
        "a": replace(old, serving=dict.fromkeys(range(9), 0)),
        "b": replace(old, name="b", node="b", warm=[*range(9)], is_settling=True),
        "c": replace(old, name="c", node="c"),
    }
    plan = [Seat("a", "b", index < 5) for index in range(9)]
    plan = replan(plan, workers, 9, dict.fromkeys(range(9), 0.2))
    assert {seat.owner for seat in plan} == {"a"}
    assert Counter(seat.standby for seat in plan if seat.is_moving) == {"b": 3, "c": 3}
