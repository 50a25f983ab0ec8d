"""What the operator is told of a move's length, beforehand and on the way."""

from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from cairn.importing.gauge import RATE_OVER_S, Gauge, describe_pace
from cairn.importing.synapse.forecast import forecast
from cairn.importing.synapse.sizes import Fit, SourceSize, fit_in_budget

SIZE = SourceSize(events=10**8, events_by_day=dict.fromkeys(range(100), 10**6))
ALL_FITS = Fit(0, 0, None, 10**8)


def test_the_time_left_follows_the_recent_rate_and_ignores_an_earlier_run():
    done, gauge = 5000, Gauge()
    gauge.begin(100_000, lambda: done)
    assert gauge.pace(0) == (0, None) and describe_pace(0, None) == ""
    done += 1000
    assert gauge.pace(1) == (1000, 94)
    for now_s in range(2, RATE_OVER_S + 2):
        done += 10
        pace = gauge.pace(now_s)
    assert pace == (10, (100_000 - done) / 10)
    assert "At 10 a second" in describe_pace(*pace) and "2 hours" in describe_pace(*pace)
    done = 100_001
    assert gauge.counts() == (done, done) and gauge.pace(400)[1] == 0


def test_nodes_shorten_a_copy_unless_one_room_or_the_database_limits_it():
    def hours(nodes, fit=ALL_FITS, **changes):
        return forecast(replace(SIZE, **changes), fit, nodes, False).total()

    assert hours(12) == pytest.approx(hours(1) / 12)
    assert hours(12, busiest_room_events=SIZE.events) == pytest.approx(hours(1))
    assert hours(1, reading_s=360_000) == pytest.approx(100)
    assert hours(1, Fit(0, 0, 0, 0)) == pytest.approx(2 * hours(1))


def test_a_synapse_that_outruns_the_copy_is_foreseen():
    assert 0 < forecast(SIZE, ALL_FITS, 1, True).catching_up < 1
    assert forecast(replace(SIZE, reading_s=10**7), ALL_FITS, 1, True).catching_up is None
    assert forecast(SourceSize(), ALL_FITS, 1, True).total() == 0


def test_the_messages_that_fit_do_not_depend_on_how_they_fall_into_days(monkeypatch):
    monkeypatch.setattr("cairn.importing.synapse.sizes.least_log_reserve", lambda _: 0)
    charter = MagicMock(budget_bytes=10**6, **{"roster.storage.return_value": ["node"]})

    def fit(messages_by_day):
        size = SourceSize(message_bytes=100, messages_by_day=messages_by_day)
        return fit_in_budget(size, charter, {})

    spread, at_once = fit(dict.fromkeys(range(100), 700)), fit({0: 70_000})
    assert (spread.days, at_once.days) == (12, 0)
    assert spread.messages == at_once.messages == 9000
