"""Under 0.4.0 our member's message cited a stale extremity, which reset the topic on every server.

The upgrade neither mends that nor names the room. In the control it comes before the message.
"""

from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.write import closing, provisional
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, receive, say, state_ids
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, TOPIC, across, fill, peopled
from tests.rooms.test_repairing_extremities import upgrade


@known_bug("unrepaired-rooms")
def test_signed_reset_outlives_the_upgrade(on_shard, monkeypatch):  # noqa: F811
    outcomes = []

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
        if not CONTROL:
            say(room)
        upgrade(shard)
        is_named = bool(verify_room(shard, room.room_id).problems)
        outcomes.append(is_named or state_ids(room)[TOPIC, ""] == topic.event_id)

    on_shard(check)
    bug_unless(outcomes[0])
