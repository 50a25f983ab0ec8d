"""A deep cut is excused only by what its room held when it was made."""

from types import SimpleNamespace

import pytest

from sim.promises.judge.governor import is_governors_cut
from sim.promises.judge.graph import Graph


class Line(SimpleNamespace):
    new_ancestors = Graph.new_ancestors


@pytest.mark.parametrize(
    ("first_cut", "second_cut_at", "fields", "is_excused"),
    [
        (10, 99, {}, True),
        (60, 99, {}, False),
        (60, 99, {"state_key": ""}, True),
        (10, 50, {}, False),
    ],
    ids=["heavy", "mostly cut before", "state is never cut", "mostly sent afterwards"],
)
def test_of_100_kb_a_room_must_hold_as_much_as_the_ballasts_50(
    first_cut, second_cut_at, fields, is_excused
):
    pdu = {"content": "x" * 1000, "origin_server_ts": 10**6} | fields
    entries = {number: {"at": number, "pdu": pdu} for number in range(100)}
    graph = Line(room="!r", entries=entries, parents={each: [each - 1] for each in range(1, 100)})
    second = {"number": 2, "created_ts": second_cut_at * 1000}
    chain = [{"number": 1, "extremities": [first_cut]}, second]
    record = {
        "load_began": [{"min_age_seconds": 0}],
        "ballast": [{"cut": 1, "left_bytes": 50_000}],
        "caught_up": [{"reader": "@a", "state": {"!r": {}}}],
        "chain": [{"room": "!r", "checkpoints": chain}],
    }
    assert is_governors_cut(record, graph, [first_cut + 1], second) == is_excused
