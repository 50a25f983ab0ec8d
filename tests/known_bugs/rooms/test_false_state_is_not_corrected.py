"""A false state lacks a ban, and its gap closes behind a cut, or too many events later. The state
at the event after the gap stays false. The 100,000 events are made none. In the control the gap
closes at once.
"""

import pytest

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.write import restating
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import Branch, facts, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, across, ban, peopled


@known_bug("false-state-in-gap")
@pytest.mark.parametrize("obstacle", ["a cut", "many events"])
def test_false_state_is_not_corrected(on_shard, monkeypatch, obstacle):  # noqa: F811
    outcomes = []

    def check(shard):
        room = peopled(shard)
        false = room.current
        ban(room)
        branch, true = Branch(room), state_ids(room)
        parent, child = branch.say(EVE), branch.say(EVE)
        across(room, child, false)
        receive(room, branch.say(EVE))
        if obstacle == "a cut" and not CONTROL:
            compact_room(shard, room.room_id, 0)
        elif not CONTROL:
            monkeypatch.setattr(restating, "MAX_EVENTS", 0)
        receive(room, parent)
        outcomes.append(facts(room, child.event_id)[1] == true)

    on_shard(check)
    bug_unless(outcomes[0])
