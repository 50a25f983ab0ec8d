"""A deep cut is excused only by what its room held when it was made."""

from types import SimpleNamespace

import pytest

from sim.promises.judge.governor import is_governors_cut
from sim.promises.judge.graph import Graph


class Line(SimpleNamespace):
    new_ancestors = Graph.new_ancestors


def joined(member, room="!r", membership="join", at=0):
    pdu = {"type": "m.room.member", "state_key": member, "content": {"membership": membership}}
    return {"room": room, "at": at, "pdu": pdu | {"origin_server_ts": at * 1000}}


def is_excused(
    first_cut=10, cut_at=99, fields=(), others=(), sent=(0, 0), cuts=((0, 1),), **changes
):
    pdu = {"content": "x" * 1000, "origin_server_ts": 10**6} | dict(fields)
    entries = {number: {"at": number, "pdu": pdu} for number in range(100)}
    graph = Line(room="!r", entries=entries, parents={each: [each - 1] for each in range(1, 100)})
    second = {"number": 2, "created_ts": cut_at * 1000}
    chain = [{"number": 1, "extremities": [first_cut]}, second]
    record = {
        "world": [{"server_name": "home"}],
        "load_began": [{"min_age_seconds": 0}],
        "ballast": [{"sent": sent, "cuts": cuts, "size": 50_000}],
        "event": [joined("@a:home"), *others],
        "caught_up": [{"reader": "@a:home", "state": {"!r": {}}}],
        "chain": [{"room": "!r", "checkpoints": chain}],
    }
    return is_governors_cut(record | changes, graph, [first_cut + 1], second)


EXCUSED = {
    "heavy": {},
    "state is never cut": {"first_cut": 60, "fields": {"state_key": ""}},
    "a remote member": {"others": [joined("@b:far")]},
    "a later member": {"others": [joined("@b:home", at=200)]},
    "a former member": {"others": [joined("@b:home"), joined("@b:home", "!r", "leave", 1)]},
    "a member of two rooms": {"others": [joined("@b:home"), joined("@b:home", "!other")]},
    "the ballast grew afterwards": {"sent": (0, 0, 200, 200)},
}
REFUSED = {
    "mostly cut before": {"first_cut": 60},
    "mostly sent afterwards": {"cut_at": 50},
    "a member who never syncs": {"others": [joined("@b:home")]},
    "the ballast was cut afterwards": {"cuts": [(200, 1)]},
    "no ballast is left": {"cuts": [(0, 2)]},
    "no member is known": {"event": [], "caught_up": []},
}


@pytest.mark.parametrize("case", EXCUSED | REFUSED)
def test_of_100_kb_a_room_must_hold_as_much_as_the_ballasts_50(case):
    assert is_excused(**(EXCUSED | REFUSED)[case]) == (case in EXCUSED)
