"""The comparison of rooms across a move must see what it is there to see."""

import pytest

from sim.moving.census import Entry, differences

ALICE, BOB = ("m.room.member", "@alice:a"), ("m.room.member", "@bob:b")
BEFORE = {"!r": Entry({ALICE: ("$joined", 50)}, [{"number": 1}])}
TAKEN_MS = 100


def test_newer_events_and_checkpoints_are_no_difference():
    later = Entry({ALICE: ("$left", 101), BOB: ("$came", 150)}, [{"number": 1}, {"number": 2}])
    assert list(differences(BEFORE, {"!r": later, "!new": later}, TAKEN_MS)) == []


@pytest.mark.parametrize(
    "after",
    [
        {},
        {"!r": Entry({}, [{"number": 1}])},
        {"!r": Entry({ALICE: ("$invited", 40)}, [{"number": 1}])},
        {"!r": Entry({ALICE: ("$joined", 50), BOB: ("$revived", 60)}, [{"number": 1}])},
        {"!r": Entry({ALICE: ("$joined", 50)}, [])},
        {"!r": Entry({ALICE: ("$joined", 50)}, [{"number": 1, "previous": "x"}])},
    ],
)
def test_anything_lost_revived_or_rewritten_is_one(after):
    assert len(list(differences(BEFORE, after, TAKEN_MS))) == 1
