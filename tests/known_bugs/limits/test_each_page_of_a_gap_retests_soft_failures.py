"""A gap is filled page by page, and a banned user's messages lie after it. With four times the
pages and messages, the steps should be about four times as many. The control has one page.
"""
# ruff: noqa: F811

from unittest.mock import patch

from cairn.cluster.shard.shard import Shard
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_closing_gaps import EVE, TROLL, across, ban, fill, peopled
from tests.rooms.test_lifts_keep_users_silenced import state_of


def steps_for(shard, count):
    branch = Branch(room := peopled(shard, name=str(count)))
    ban(room)
    state, missed = state_of(room, branch), [branch.say(EVE) for _ in range(count)]
    across(room, branch.say(EVE), state)
    receive(room, *(branch.say(TROLL) for _ in range(5 * count)))
    with patch.object(Shard, "pause", autospec=True, side_effect=Shard.pause) as pause:
        for page in [missed] if CONTROL else ([each] for each in reversed(missed)):
            states = dict.fromkeys(room.missing_for(page[:1]).parents, state)
            fill(room, "scrollback", *page, states=states)
    return pause.call_count


@known_bug("gaps-retest-soft-failures")
def test_each_page_of_a_gap_retests_soft_failures(on_shard):
    steps = []
    on_shard(lambda shard: steps.extend(steps_for(shard, count) for count in (8, 32)))
    verdict(f"at most {5 * steps[0]} steps", steps[1], steps[1] <= 5 * steps[0])
