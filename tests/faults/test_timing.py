"""A wait that meets several faults has one minute for all, beyond their time without a majority."""

from collections import defaultdict

import pytest

from sim.promises.judge.timing import time_faults


@pytest.mark.parametrize(
    ("began", "ended", "is_in_time"),
    [(5, 95, True), (5, 96, False), (30, 100, True), (30, 101, False), (45, 106, False)],
)
def test_only_the_time_without_a_majority_is_excused(began, ended, is_in_time):
    record = defaultdict(
        list,
        load_began=[{"at": 0}],
        load_ended=[{"at": 200}],
        fault=[
            {"name": "all, for 30 s", "began": 10, "limit_s": 90, "majority_away_s": 30},
            {"name": "clock jumps", "began": 50, "limit_s": 75, "majority_away_s": 0},
            {"name": "a minority", "began": 70, "limit_s": 60},
        ],
        sent=[{"room": "!", "at": at, "began": at, "ended": at, "due": at} for at in range(200)],
        waited=[{"began": began, "ended": ended}],
    )
    last = time_faults(record)[-1]
    assert last["outage_s"] == ended - began
    assert (last["outage_s"] <= last["limit_s"]) == is_in_time
