"""What `cairn status` says of figures that it could not get afresh."""

import time

from cairn.cli.commands.status import _describe_history, _history


def described(age_s, unverified_rooms=0, damaged_rooms=0):
    budget = {"floor_bytes": 0, "days_until_full": None}
    survey = {"time_ms": (time.time() - age_s) * 1000, "budget": budget}
    survey |= {"unverified": {"room_count": unverified_rooms}, "damaged": {"count": damaged_rooms}}
    outlook = {"survey": survey | {"restore": None}, "complete_since_ms": None}
    return _describe_history(_history(outlook))


def test_history_is_not_called_complete_over_damage():
    assert described(0, 0, 1) == "nothing has been compacted, but damage was found in 1 room"


def test_history_is_not_called_complete_over_unverified_state():
    assert described(0, 2) == "nothing has been compacted, but state is unverified in 2 rooms"


def test_an_old_survey_is_not_passed_off_as_the_present():
    assert described(0) == "complete, as nothing has been compacted"
    assert described(200) == "complete, as nothing has been compacted (as of 3 minutes ago)"
