"""Under 0.4.0 our member's message cited a stale extremity, which reset the topic on every server.

The upgrade prevents such a reset. One that has happened stands until the state is set again.
"""

import pytest

from cairn.rooms.gaps import closing
from cairn.rooms.write import provisional
from tests.rooms.room_rig import ADA, Branch, full_resolution, receive, say, state_ids
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, TOPIC, across, fill, peopled
from tests.rooms.test_repairing_extremities import upgrade


@pytest.mark.parametrize("is_signed", [False, True])
def test_only_a_signed_reset_outlives_the_upgrade(on_shard, monkeypatch, is_signed):
    def check(shard):
        room = peopled(shard)
        branch = Branch(room)
        missed = branch.say(EVE)
        with monkeypatch.context() as format_4:
            format_4.setattr(provisional, "save", lambda *_: None)
            format_4.setattr(provisional, "list_behind", lambda *_: None)
            format_4.setattr(closing, "check_next", closing.skip_next)
            across(room, branch.say(EVE), room.current)
            fill(room, "scrollback", missed)
        receive(room, topic := branch.event(MOD, TOPIC, {}, ""))
        receive(room, branch.event(ADA, LEVELS, {"users": {ADA: 100}}, ""))
        if is_signed:
            say(room)
        upgrade(shard)
        assert (state_ids(room)[TOPIC, ""] == topic.event_id) != is_signed
        assert state_ids(room) == full_resolution(room)
        with room.writing():
            again = room.send(ADA, TOPIC, {"topic": "again"}, "")
        assert state_ids(room)[TOPIC, ""] == again.event.event_id

    on_shard(check)
