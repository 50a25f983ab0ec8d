"""No order of foundings loses a write, and the search notices when a rule is taken out."""

import pytest
from msgspec.structs import replace

from cairn.node.etcd import recovery
from tests.node import generation_search
from tests.node.generation_search import Scenario, Search, Violation

SCENARIOS = {
    "old disk": (Scenario(3, foundings=1, crashes=2), {"0 silent", "1 silent", "waits"}),
    "repeated": (Scenario(3, foundings=2, crashes=0), {"1 silent"}),
    "forced": (Scenario(3, 2, 1, may_force=True, is_all_suspect=True), {"given up", "two ways"}),
    "overlapping": (Scenario(3, foundings=1, crashes=0, has_slow_founder=True), {"1 silent"}),
    "outdated": (Scenario(3, 1, 1, is_all_suspect=True, has_slow_founder=True), {"0 silent"}),
    "even": (Scenario(4, foundings=1, crashes=1, is_all_suspect=True), {"1 silent"}),
    "two old disks": (Scenario(5, 1, 2, may_force=True), {"2 silent", "given up"}),
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_a_generation_that_serves_has_every_write_that_was_not_given_up(name):
    scenario, expected = SCENARIOS[name]
    search = Search(scenario)
    print(search.run(), "states")
    assert search.seen >= expected


def without_marks(*arguments, real=recovery.next_generation):
    return replace(real(*arguments), marks=frozenset({arguments[1]} if arguments[2] else ()))


def blind_to_marks(nodes, heard, lost, real=recovery.decide):
    def blinded(word):
        generation = replace(word.copy.generation, marks=frozenset())
        return replace(word, copy=replace(word.copy, generation=generation))

    return real(nodes, {name: blinded(word) for name, word in heard.items()}, lost)


@pytest.mark.parametrize(
    ("name", "module", "rule", "fault"),
    [
        ("old disk", recovery, "_holds_every_write", lambda *_: True),
        ("repeated", generation_search, "stored_at_begin", lambda known, _: known),
        ("outdated", generation_search, "may_load", lambda _: True),
        ("forced", recovery, "decide", blind_to_marks),
        ("forced", recovery, "next_generation", without_marks),
    ],
    ids=["any majority", "numbers unstored", "a ticket unspent", "no marks", "marks not inherited"],
)
def test_a_planted_fault_is_found(name, module, rule, fault, monkeypatch):
    monkeypatch.setattr(module, rule, fault)
    with pytest.raises(Violation, match="is lost"):
        Search(SCENARIOS[name][0]).run()
