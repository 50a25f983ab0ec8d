"""A gap before a banned user's messages is filled page by page, and each page cites a known event.
With four times the pages and messages, the steps should be about four times as many. In the
control, only the last page cites one.
"""
# ruff: noqa: F811

from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.test_closing_gaps import EVE, TROLL
from tests.rooms.test_narrowing_gaps import steps_for


@known_bug("gaps-retest-soft-failures")
def test_each_page_of_a_gap_retests_soft_failures(on_shard):
    steps, shape = [], ("scrollback", EVE, TROLL, not CONTROL)
    on_shard(lambda shard: steps.extend(steps_for(shard, count, *shape) for count in (8, 32)))
    verdict(f"at most {5 * steps[0]} steps", steps[1], steps[1] <= 5 * steps[0])
