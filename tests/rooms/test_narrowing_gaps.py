"""A gap is filled page by page, beside a banned user's messages.

With four times the pages and messages, the steps must be about four times as many.
"""

from functools import partial
from itertools import count
from unittest.mock import patch

import pytest

from cairn.cluster.shard.shard import Shard
from cairn.rooms.model import ACCEPTED
from tests.rooms.room_rig import Branch, crash_at_pause, finish_corrections, receive
from tests.rooms.test_closing_gaps import EVE, TROLL, WAYS, across, ban, fill, peopled
from tests.rooms.test_lifts_keep_users_silenced import state_of
from tests.rooms.test_link_behind_a_cut import hidden_by_a_stale_extremity, verdicts


def steps_for(shard, pages, way, missed_by, crossed_by, is_merging):
    branch = Branch(room := peopled(shard, name=str(pages)))
    ban(room)
    state, known = state_of(room, branch), list(branch.parents) * is_merging
    missed = [branch.say(missed_by, also=known if index else []) for index in range(pages)]
    across(room, branch.say(crossed_by), state)
    receive(room, *(branch.say(TROLL) for _ in range(5 * pages)))
    counting = patch.object(Shard, "pause", autospec=True, side_effect=Shard.pause)
    with room.writing(), counting as pause:  # The lock keeps the job to its one run, below.
        for event in reversed(missed):
            fill(room, way, event, states=dict.fromkeys(room.missing_for([event]).parents, state))
        finish_corrections(shard)
    return pause.call_count


@WAYS
@pytest.mark.parametrize(
    ("missed_by", "crossed_by", "is_merging"),
    [
        (EVE, EVE, False),
        (EVE, EVE, True),
        (EVE, TROLL, False),
        (EVE, TROLL, True),
        (TROLL, EVE, False),
        (TROLL, TROLL, False),
    ],
)
def test_the_work_follows_pages_plus_failures(on_shard, way, missed_by, crossed_by, is_merging):
    def check(shard):
        few, many = (steps_for(shard, n, way, missed_by, crossed_by, is_merging) for n in (8, 32))
        assert many <= 5 * few

    on_shard(check)


@WAYS
def test_what_was_hidden_is_shown_wherever_the_last_page_is_interrupted(on_shard, way):
    def check(shard):
        for pause in count():
            gap, hidden = hidden_by_a_stale_extremity(room := peopled(shard, name=str(pause)))
            has_ended = crash_at_pause(pause, partial(close, room, gap), shard)
            close(room, gap, shard)
            assert verdicts(room, *hidden) == {ACCEPTED}, pause
            if has_ended:
                break

    def close(room, gap, _):
        fill(room, way, *gap)

    on_shard(check)
