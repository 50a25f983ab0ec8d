"""The pure rules for starting the log and changing its members."""

import itertools
import random

import pytest

from cairn.node.etcd.recovery import (
    Found,
    LogCopy,
    Reseed,
    Resume,
    Wait,
    decide,
    excuse,
    quorum,
    term_after_leap,
)
from cairn.node.etcd.recovery import Testimony as Word
from cairn.node.etcd.seats import (
    Add,
    Readdress,
    Remove,
    Seat,
    admission_step,
    is_durable,
    padding_step,
    tidying_step,
)
from tests.node.recovery_search import search

NAMES = list("abcdefghijkl")


def word(name, index, count=3, *, is_unbroken=False, term=5, voters=None):
    electorate = [NAMES.index(each) + 1 for each in voters or NAMES[:count]]
    return Word(LogCopy(NAMES.index(name) + 1, (term, index), [electorate]), is_unbroken)


def test_a_new_cluster_waits_for_every_founder():
    assert decide("abc", {"a": Word(None), "b": Word(None)}, lost=["c"]) == Wait("waiting for c")
    assert decide("abc", {"a": Word(None), "b": Word(None), "c": word("c", 3, term=1)}) == Found()


def test_a_new_log_is_never_started_over_remains():
    heard = {"a": Word(None), "b": Word(None), "c": Word(None, has_remains=True)}
    assert isinstance(decide("abc", heard), Wait)


def test_lost_disks_are_spoken_of_only_once_a_second_round_has_found_the_same():
    # The first two answered before they had started, and the third after the first election.
    outcome = decide("abc", {"a": Word(None), "b": Word(None), "c": word("c", 4, term=2)})
    for previous in (None, Found(), Wait("waiting for c")):
        assert "disks" not in excuse(outcome, previous)
    assert excuse(outcome, outcome).endswith("disks is gone, so restore one of: a, b")
    assert excuse(Wait("waiting for c"), None) == "waiting for c"


def test_a_majority_of_suspect_disks_waits_for_the_rest():
    heard = {"b": word("b", 10), "c": word("c", 10)}
    assert decide("abc", heard) == Wait("waiting for a")
    assert decide("abc", heard, lost=["a"]) == Reseed("c")
    assert decide("abc", {**heard, "a": word("a", 20)}) == Resume(["a", "c"])


def test_a_node_that_was_declared_lost_ranks_below_those_that_went_on():
    heard = {name: word(name, 10, 5) for name in "bcde"}
    assert decide("abcde", heard, lost=["a"]) == Resume(list("bcde"), leaps=True)
    del heard["b"]
    assert decide("abcde", heard, lost=["a", "b"]) == Reseed("e")

    term = term_after_leap(5, now_ms=0)
    heard = {name: word(name, 12, 5, term=term) for name in "bcde"}
    assert decide("abcde", {**heard, "a": word("a", 9000, 5, term=900)}) == Resume(list("bcde"))
    assert term_after_leap(5, now_ms=61_000) > term_after_leap(5, now_ms=1000) + 900


def test_half_of_twelve_unbroken_need_only_one_more():
    heard = {name: word(name, 50, 12, is_unbroken=True) for name in "abcdef"}
    heard |= {"g": word("g", 9, 12), "h": word("h", 8, 12)}
    assert decide(NAMES, heard) == Resume(["g"])
    del heard["a"]
    assert decide(NAMES, heard) == Wait("waiting for a, i, j, k, l")


def test_without_a_quorum_of_copies_the_best_one_seeds_a_new_membership():
    heard = {"a": word("a", 30, voters="ab"), "b": Word(None), "c": word("c", 20)}
    assert decide("abc", heard) == Reseed("a")
    # Both voters took every write, and c is between seats.
    assert decide("abc", {**heard, "c": Word(None)}) == Reseed("a")
    assert "more than a minority" in decide("abc", {**heard, "a": Word(None)}).reason


@pytest.mark.parametrize(("count", "steps"), [(1, 5), (2, 4), (3, 4), (4, 3), (5, 2)])
def test_every_small_case_of_lost_old_and_joining_disks(count, steps):
    _, examples = search(count, steps, extra_faults=1)
    for (faults, _, outcome), example in examples.items():
        assert outcome != "stalls", example
        assert outcome == "starts whole" or faults != "a minority", example
        assert outcome != "loses a write" or faults == "more, some old", example
    assert ("a minority", "many missing", "starts whole") in examples


def test_a_copy_that_etcd_refused_is_named_in_place_of_advice_to_restore():
    refused = Word(None, has_remains=True, trouble="the port is in use")
    reason = decide("abc", {"a": refused, "b": refused, "c": word("c", 9)}).reason
    assert "on a, the port is in use" in reason
    assert "restore" not in reason


@pytest.mark.parametrize("count", [2, 3, 4, 5, 7, 12])
def test_whoever_can_be_elected_holds_every_acknowledged_write(count):
    names, acknowledged, started = NAMES[:count], 100, 0
    for seed in range(1500):
        rng = random.Random(seed)
        holders = rng.sample(names, quorum(count))
        index = {n: rng.randint(100, 102) if n in holders else rng.randint(97, 102) for n in names}
        spoiled = rng.sample(names, rng.randint(0, (count - 1) // 2))
        index |= {name: rng.choice([None, 90, 99]) for name in spoiled}
        sound = [name for name in names if name not in spoiled]
        unbroken = rng.sample(sound, rng.randint(0, quorum(count) - 1))
        silent = rng.sample(names, rng.choice([0, 0, 1, count // 2]))
        heard = {
            n: word(n, index[n], count, is_unbroken=n in unbroken) if index[n] else Word(None)
            for n in names
            if n not in silent
        }
        plan = decide(names, heard)
        assert isinstance(plan, Resume) or (silent and isinstance(plan, Wait)), (seed, plan)
        if isinstance(plan, Resume):
            started += 1
            running = {*plan.nodes, *unbroken}
            electable = [
                name
                for name in running
                if sum(index[other] <= index[name] for other in running) >= quorum(count)
            ]
            assert electable, seed
            assert all(index[name] >= acknowledged for name in electable), seed
    assert started > 500


def take(seats, step, ids):
    match step:
        case Remove(member_id):
            return [seat for seat in seats if seat.member_id != member_id]
        case Readdress(member_id, address):
            return [
                Seat(member_id, address, False) if s.member_id == member_id else s for s in seats
            ]
        case Add(address, is_learner):
            return [*seats, Seat(next(ids), address, is_learner)]


@pytest.mark.parametrize("count", [3, 4, 12])
def test_joiners_that_die_at_any_step_never_leave_two_seats_empty(count):
    rng, ids, names = random.Random(count), itertools.count(1), NAMES[:count]
    seats = [Seat(next(ids), name, False) for name in names]
    for _ in range(3000):
        joiner, step = rng.choice(names), None
        while not isinstance(step, Add) and rng.random() < 0.8:
            seats = take(seats, step := admission_step(seats, names, joiner), ids)
            assert is_durable(seats, names)
            assert len({seat.address for seat in seats}) == len(seats) <= count
        if isinstance(step, Add) and rng.random() < 0.5:
            seats = [Seat(seat.member_id, seat.address, False) for seat in seats]
            assert len(seats) == count


def test_a_seat_follows_its_node_to_a_new_host_and_goes_when_the_node_does():
    seats = [Seat(1, "a", False), Seat(2, "b", False), Seat(3, "c", False)]
    assert tidying_step(seats, ["a", "b", "c"]) is None
    assert tidying_step(seats, ["a", "b", "z"]) == Readdress(3, "z")
    assert tidying_step(seats, ["a", "b"]) == Remove(3)


def test_placeholders_never_cost_the_quorum():
    seats = [Seat(1, "a", False), Seat(2, "b", False)]
    assert padding_step(seats, NAMES[:5], live_voters=2) == Add("c", is_learner=False)
    assert padding_step([*seats, Seat(3, "c", False)], NAMES[:5], live_voters=2) is None
