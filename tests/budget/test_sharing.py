"""Who pays when space runs out, in a model of rooms."""

import random

import pytest

from cairn.rooms.compaction.surveying import Ages
from cairn.services.budget.policy import Gauge
from cairn.services.budget.sharing import Sharing

MB = 10**6
SPACE, SHARES, ROOM = 1000 * MB, 300 * MB, 600
NOW_MS = 10**9


def room(name, old=0, young=0, floor=0, new_floor=0, **more):
    """In megabytes. A stretch has one, and the oldest ended at zero."""
    ends = [number * 100_000 for number in range(old)] + [NOW_MS + 1] * young
    sizes = len(ends) * MB, (floor + new_floor) * MB, new_floor * MB
    return Ages(name, more.get("exempt", False), MB, ends, None, *sizes, more.get("frozen", False))


def share(rooms, weights=None, room_bytes=ROOM * MB, latest_ms=NOW_MS, uploads=0):
    messages = sum(each.packed_bytes for each in rooms)
    floor = sum(each.floor_bytes for each in rooms)
    owned, outage = messages + floor + uploads * MB, ROOM * MB - room_bytes
    gauge = Gauge(SPACE, 0, owned, uploads * MB, shares=SHARES, outage=outage)
    weights = {each.room_id: 1 for each in rooms} | (weights or {})
    return Sharing(rooms, weights, gauge, messages, floor, latest_ms)


def lost(sharing):
    return {name: before_ms // 100_000 + 1 for name, before_ms in sharing.cut().items()}


def test_the_room_with_most_for_its_weight_pays_until_it_is_level_with_the_next():
    assert lost(share([room("!a", old=300), room("!b", old=300)])) == {}
    assert lost(share([room("!a", old=510), room("!b", old=100)])) == {"!a": 28}
    assert lost(share([room("!a", old=310), room("!b", old=300)])) == {"!a": 19, "!b": 9}
    assert lost(share([room("!a", old=510), room("!b", old=100)], {"!a": 9})) == {"!b": 28}


def test_a_floor_counts_against_its_own_room():
    assert lost(share([room("!a", old=200, floor=200), room("!b", old=210)])) == {"!a": 28}


@pytest.mark.parametrize("count", [1, 10, 50])
def test_a_member_gains_nothing_by_more_rooms(count):
    names = [f"!{number}" for number in range(count)]
    weights, quiet = dict.fromkeys(names, 1 / count), room("!quiet", old=250)
    old = share([quiet, *(room(name, old=400 // count) for name in names)], weights)
    assert old.cut()
    assert "!quiet" not in old.cut()
    young = share([quiet, *(room(name, young=500 // count) for name in names)], weights)
    assert not young.cut()
    assert len(young.frozen()) > 0.8 * count


@pytest.mark.parametrize("kind", ["young", "new_floor"])
def test_a_flood_on_a_full_server_takes_only_its_share_and_then_freezes_its_room(kind):
    others = [room(f"!{number}", old=57) for number in range(10)]
    for size in range(0, 200, 10):
        sharing = share([*others, room("!flood", **{kind: size})], {"!flood": 0.5})
        assert not sharing.cut()
        assert sharing.frozen() == ({"!flood"} if size > 170 else set())


def test_new_floor_freezes_its_room_before_it_has_taken_an_empty_server_for_good():
    assert share([room("!a", old=1), room("!flood", new_floor=470)]).frozen() == {"!flood"}
    assert not share([room("!a", old=1), room("!flood", young=590)]).frozen()


def test_no_room_is_frozen_for_its_size_or_because_all_have_grown():
    large = [room(f"!{number}", floor=17, young=1) for number in range(40)]
    assert not share([*large, room("!quiet")], {"!quiet": 1000}).frozen()
    busy = [room(f"!{number}", young=80) for number in range(10)]
    assert not share([*busy, room("!quiet")]).frozen()


def test_a_room_that_can_pay_is_cut_and_not_frozen():
    sharing = share([room("!a", old=100), room("!busy", old=500, young=300)], {"!a": 9})
    assert (set(sharing.cut()), sharing.frozen()) == ({"!busy"}, set())


def test_a_member_who_fills_one_room_after_another_pays_with_the_older_ones():
    rooms = [room("!new", young=170), *(room(f"!{number}", old=170) for number in range(3))]
    sharing = share([*rooms, room("!quiet", old=10)], {"!quiet": 100})
    assert (set(sharing.cut()), sharing.frozen()) == ({"!0", "!1", "!2"}, set())


def test_an_overshoot_of_any_size_leaves_a_small_room_whole():
    assert not share([room("!a", old=60), room("!flood", new_floor=880)]).cut()


def test_a_room_thaws_when_its_messages_come_of_age_or_the_budget_is_raised():
    def is_frozen(room_bytes=ROOM * MB, **sizes):
        rooms = [room("!a", old=200), room("!flood", frozen=True, **sizes)]
        return bool(share(rooms, room_bytes=room_bytes).frozen())

    assert is_frozen(young=460)
    assert not is_frozen(old=200, young=260)
    assert is_frozen(new_floor=400)
    assert not is_frozen(2000 * MB, new_floor=400)


def test_a_cut_through_a_burst_takes_about_what_is_wanted():
    overshoots, size = [], 6_400_000
    for seed in range(200):
        rng = random.Random(seed)
        arrivals = {f"!{n}": sorted(rng.randrange(3) * 1000 for _ in range(160)) for n in range(7)}
        rooms = [Ages(n, False, size // 10, at[15::16], None, size) for n, at in arrivals.items()]
        excess = rng.uniform(0.1, 0.8)
        cut = share(rooms, room_bytes=int(7 * size * (1 - excess) / 0.97)).cut()
        taken = sum(at < before for name, before in cut.items() for at in arrivals[name])
        overshoots.append(taken / (7 * 160) - min(excess, (excess + 0.2) / 2))
    assert max(overshoots) < 0.04
    assert abs(sum(overshoots) / len(overshoots)) < 0.02


def test_a_cut_spares_what_is_exempt_young_or_too_small_and_always_takes_one_step():
    rooms = [
        Ages("!exempt", True, 100_000, [0], None, 100_000),
        Ages("!young", False, 100_000, [9500], None, 100_000),
        Ages("!small", False, 1000, [0], None, 1000),
        Ages("!old", False, 100_000, [1000, 5000], None, 200_000),
    ]
    weights = {"!young": 10}
    assert share(rooms, weights, 0, latest_ms=10_000).cut() == {"!old": 6000}
    assert share(rooms, weights, 400_000, latest_ms=10_000).cut() == {"!old": 2000}


@pytest.mark.parametrize("uploads", [0, 200])
@pytest.mark.parametrize(("count", "weight"), [(1, 1), (1, 0.01), (1, 40), (8, 1 / 8)])
def test_state_that_creeps_up_in_a_room_or_a_members_rooms_costs_no_other_room(
    count, weight, uploads
):
    """The others hold nearly all of their shares. The rooms grow in turn, each until frozen."""
    others = [room(f"!{n}", old=int(0.97 * ROOM / (10 + count * weight))) for n in range(10)]
    sizes, frozen = dict.fromkeys((f"!slow{n}" for n in range(count)), 0), set()
    for name in sizes:
        while name not in frozen:
            sizes[name] += 1
            slow = [room(n, new_floor=size, frozen=n in frozen) for n, size in sizes.items()]
            sharing = share(others + slow, dict.fromkeys(sizes, weight), uploads=uploads)
            assert not sharing.cut()
            assert frozen <= sharing.frozen() <= sizes.keys()
            frozen = sharing.frozen()
        assert sizes[name] > ROOM * weight / (10 + count * weight)


def test_the_only_room_is_frozen_before_its_state_stops_every_other_write():
    assert not share([room("!only", new_floor=740)]).frozen()
    assert share([room("!only", new_floor=760)]).frozen()


def test_the_large_rooms_of_many_members_may_together_grow_further_than_one():
    large = [room(f"!{number}", new_floor=8) for number in range(40)]
    assert not share([*large, room("!quiet")], {"!quiet": 160}, uploads=200).frozen()


@pytest.mark.parametrize("uploads", [0, 200])
@pytest.mark.parametrize(("count", "weight"), [(1, 0.01), (1, 1), (1, 400), (8, 1 / 8), (40, 0.2)])
def test_a_room_is_named_well_before_its_state_freezes_it(count, weight, uploads):
    names = [f"!{number}" for number in range(count)]

    def at(size):
        rooms = [room("!quiet", old=1), *(room(name, new_floor=size / count) for name in names)]
        return share(rooms, dict.fromkeys(names, weight) | {"!quiet": 40}, uploads=uploads)

    size = next(size for size in range(1, 1000) if at(size).frozen())
    assert all(at(earlier).nearly_frozen() for earlier in range(int(0.85 * size), size))
    assert at(size).frozen() <= at(size - 1).nearly_frozen()
    assert not at(size // 2).nearly_frozen()
