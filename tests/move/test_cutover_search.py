import pytest

from cairn.move import cutover
from cairn.move.cutover import Departure, Handover, Phase, Prove
from tests.move.search import Search, Violation


@pytest.mark.parametrize(("targets", "attempts", "writes"), [("a", 2, 2), ("ab", 2, 1)])
def test_no_order_of_events_breaks_a_promise(targets, attempts, writes):
    worlds, states = Search(targets, attempts, writes).run()
    print(f"{states} states")
    assert {world.departure.phase for world in worlds if world.departure} == set(Phase)
    activated = {(a.target, w.written) for w in worlds for a in w.arrivals if not a.is_sealed}
    assert activated == {(target, count) for target in targets for count in range(writes + 1)}


def announces_before_the_swap(sighting, keys, real=cutover.next_request):
    return [
        Handover(request.target, request.heads, keys.grant) if type(request) is Prove else request
        for request in real(sighting, keys)
    ]


def takes_any_handover(arrival, request, held, real=cutover.on_request):
    if isinstance(request, Handover):
        request = Handover(arrival.target, request.heads, request.grant)
    return real(arrival, request, held)


@pytest.mark.parametrize(
    ("name", "fault", "found"),
    [
        ("_settles", lambda proof, sighting: sighting.is_quiet, "write was left behind"),
        ("_settles", lambda proof, sighting: proof.heads == sighting.heads, "Two clusters"),
        ("_answers", lambda reply, departure: True, "left behind"),
        ("next_request", announces_before_the_swap, "Two clusters"),
        ("on_request", takes_any_handover, "left behind|Two clusters"),
    ],
)
def test_the_search_catches_a_planted_fault(monkeypatch, name, fault, found):
    monkeypatch.setattr(cutover, name, fault)
    with pytest.raises(Violation, match=found):
        Search("ab", 3, 1).run()


def test_the_search_catches_reopening_without_a_compare():
    class Careless(Search):
        def apply(self, world, swap):
            if isinstance(swap.new, Departure) and swap.new.failure:
                yield world._replace(departure=swap.new)
            else:
                yield from super().apply(world, swap)

    with pytest.raises(Violation, match="Two clusters"):
        Careless("a", 1, 1).run()
