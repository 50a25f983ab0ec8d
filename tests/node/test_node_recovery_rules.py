"""The pure rules for starting the log and changing its members."""

import itertools
import random

import pytest

from cairn.node.etcd.recovery import (
    Found,
    Generation,
    LogCopy,
    Wait,
    decide,
    excuse,
    quorum,
)
from cairn.node.etcd.recovery import Testimony as Word
from cairn.node.etcd.seats import (
    Add,
    Readdress,
    Remove,
    Seat,
    admission_step,
    tidying_step,
)
from tests.node.recovery_search import addresses_of, search

NAMES = list("abcdefghijkl")


def word(name, index, count=3, *, is_unbroken=False, term=5, voters=None, number=1, marks=""):
    electorate = [NAMES.index(each) + 1 for each in voters or NAMES[:count]]
    copy = LogCopy(Generation(number, frozenset(marks)), (term, index), [electorate])
    return Word(copy, [NAMES.index(name) + 1], is_voting=is_unbroken, is_unbroken=is_unbroken)


def is_durable(seats, nodes):
    """Whether a committed write is on a majority of the nodes."""
    return quorum(sum(not seat.is_learner for seat in seats)) >= quorum(len(nodes))


def test_a_new_cluster_waits_for_every_founder():
    assert decide("abc", {"a": Word(None), "b": Word(None)}, lost=["c"]) == Wait("waiting for c")
    assert decide("abc", {"a": Word(None), "b": Word(None), "c": Word(None, [3])}) == Found("a")


def test_a_new_log_is_never_started_over_remains():
    heard = {"a": Word(None), "b": Word(None), "c": Word(None, has_remains=True)}
    assert isinstance(decide("abc", heard), Wait)


def test_lost_disks_are_spoken_of_only_once_a_second_round_has_found_the_same():
    # The first two answered before they had started, and the third after the first election.
    outcome = decide("abc", {"a": Word(None), "b": Word(None), "c": word("c", 4, term=2)})
    for previous in (None, Found("a"), Wait("waiting for c")):
        assert "disks" not in excuse(outcome, previous)
    assert excuse(outcome, outcome).endswith("disks is gone, so restore one of: a, b")
    assert excuse(Wait("waiting for c"), None) == "waiting for c"


def test_a_majority_of_suspect_disks_waits_for_the_rest():
    heard = {"b": word("b", 10), "c": word("c", 10)}
    assert decide("abc", heard) == Wait("waiting for a")
    assert decide("abc", heard, lost=["a"]) == Found("c", is_forced=True)
    assert decide("abc", {**heard, "a": word("a", 20)}) == Found("a")


@pytest.mark.parametrize("count", range(2, 13))
def test_after_a_power_cut_an_even_cluster_starts_without_one_node(count):
    names = NAMES[:count]
    for silent in range(count):
        plan = decide(names, {name: word(name, 10, count) for name in names[silent:]})
        may_start = silent == 0 or (silent == 1 and count % 2 == 0 and count > 2)
        assert plan == Found(names[-1]) if may_start else isinstance(plan, Wait)


@pytest.mark.parametrize("count", range(3, 13))
def test_so_it_does_if_that_node_was_just_added_but_not_if_another_is_silent(count):
    *voters, new = names = NAMES[:count]
    heard = {name: word(name, 10, count - 1) for name in voters}
    assert decide(names, heard) == (Wait(f"waiting for {new}") if count % 2 else Found(voters[-1]))
    del heard["a"]
    assert decide(names, {**heard, new: Word(None)}) == Wait("waiting for a")


def test_a_node_that_has_left_the_roster_but_still_votes_counts_as_silent():
    assert decide("abcd", {name: word(name, 10, 5) for name in "bcd"}) == Wait("waiting for a")


def test_a_node_that_was_declared_lost_ranks_below_those_that_went_on():
    heard = {name: word(name, 12, 5, marks="x") for name in "bcde"}
    assert decide("abcde", {**heard, "a": word("a", 9000, 5, term=900, number=70)}) == Found("e")


def test_the_operator_chooses_between_two_forced_starts_that_know_nothing_of_each_other():
    heard = {"b": word("b", 9, marks="y"), "c": word("c", 9, marks="y")}
    assert "in two ways" in decide("abc", {**heard, "a": word("a", 99, marks="x")}).reason
    assert decide("abc", heard, lost=["a"]) == Found("c", is_forced=True)


def test_half_of_twelve_unbroken_need_only_one_more():
    heard = {name: word(name, 50, 12, is_unbroken=True) for name in "abcdef"}
    heard |= {"g": word("g", 9, 12), "h": word("h", 8, 12)}
    assert decide(NAMES, heard) == Found("f")
    del heard["a"]
    assert decide(NAMES, heard) == Wait("waiting for a, i, j, k, l")


def test_without_a_quorum_of_copies_the_best_one_is_enough():
    heard = {"a": word("a", 30, voters="ab"), "b": Word(None), "c": word("c", 20)}
    assert decide("abc", heard) == Found("a")
    # Both voters took every write, and c is between seats.
    assert decide("abc", {**heard, "c": Word(None)}) == Found("a")
    assert "more than a minority" in decide("abc", {**heard, "a": Word(None)}).reason


@pytest.mark.parametrize(("count", "steps"), [(1, 5), (2, 4), (3, 4), (4, 3), (5, 2)])
def test_every_small_case_of_lost_old_and_joining_disks(count, steps):
    _, examples = search(count, steps, extra_faults=1)
    for (faults, _, outcome), example in examples.items():
        assert outcome == "starts whole" or faults != "a minority", example
        assert outcome != "loses a write" or faults == "more, some old", example
    assert ("a minority", "many missing", "starts whole") in examples


def test_a_damaged_copy_is_named_in_place_of_advice_to_restore():
    refused = Word(None, has_remains=True, trouble="a file is damaged")
    reason = decide("abc", {"a": refused, "b": refused, "c": word("c", 9)}).reason
    assert "on a, a file is damaged" in reason
    assert "restore" not in reason


@pytest.mark.parametrize("count", [2, 3, 4, 5, 7, 12])
def test_the_founder_holds_every_acknowledged_write(count):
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
        assert isinstance(plan, Found) or (silent and isinstance(plan, Wait)), (seed, plan)
        if isinstance(plan, Found):
            started += 1
            assert index[plan.node] >= acknowledged, seed
    assert started > 500


def take(seats, step, ids):
    match step:
        case Remove(member_id):
            return [seat for seat in seats if seat.member_id != member_id]
        case Readdress(member_id, address):
            return [
                Seat(member_id, address, False) if s.member_id == member_id else s for s in seats
            ]
        case Add(address):
            return [*seats, Seat(next(ids), address, True)]


@pytest.mark.parametrize("count", [3, 4, 12])
def test_joiners_that_die_at_any_step_never_shrink_the_quorum(count):
    rng, ids, names = random.Random(count), itertools.count(1), NAMES[:count]
    seats, addresses = [Seat(next(ids), name, False) for name in names], addresses_of(names)
    for _ in range(3000):
        joiner, step = rng.choice(names), None
        while not isinstance(step, Add) and rng.random() < 0.8:
            seats = take(seats, step := admission_step(seats, addresses, joiner), ids)
            assert quorum(sum(not seat.is_learner for seat in seats)) == quorum(count)
            assert len({seat.address for seat in seats}) == len(seats) <= count | 1
        if isinstance(step, Add) and rng.random() < 0.5:
            seats = [Seat(seat.member_id, seat.address, False) for seat in seats]
        while rng.random() < 0.5 and (step := tidying_step(seats, addresses)):
            seats = take(seats, step, ids)
        assert is_durable(seats, names)


def test_a_seat_follows_its_node_to_a_new_host_and_goes_when_the_node_does():
    seats = [Seat(1, "a", False), Seat(2, "b", False), Seat(3, "c", False)]
    assert tidying_step(seats, addresses_of("abc")) is None
    assert tidying_step(seats, addresses_of("abz")) == Readdress(3, "z")
    assert tidying_step(seats, addresses_of("ab")) == Remove(3)


def test_a_spare_seat_goes_only_once_the_learner_votes():
    seats = [Seat(number, address, False) for number, address in enumerate("abcA")]
    assert tidying_step([*seats, Seat(4, "d", True)], addresses_of("abcd")) is None
    assert tidying_step([*seats, Seat(4, "d", False)], addresses_of("abcd")) == Remove(3)
