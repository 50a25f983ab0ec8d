"""What `cairn status` says of figures that it could not get afresh."""

import time

from cairn.cli.commands.status import _describe_history, _history


def described(age_s):
    budget = {"history_since_ms": None, "floor_bytes": 0, "days_until_full": None}
    return _describe_history(_history({"time_ms": (time.time() - age_s) * 1000, "budget": budget}))


def test_an_old_survey_is_not_passed_off_as_the_present():
    assert described(0) == "complete, as nothing has been compacted"
    assert described(200) == "complete, as nothing has been compacted (as of 3 minutes ago)"
