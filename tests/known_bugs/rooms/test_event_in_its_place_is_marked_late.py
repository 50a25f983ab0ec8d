"""A server's backlog comes after a gap. The second event descends from the first, so it cannot lie
in that gap, and yet it is marked as late. In the control it was written after the gap opened.
"""

from cairn.runtime.clock import now_ms
from tests.client.test_late_marks import marks
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_closing_gaps import EVE, across, peopled


@known_bug("late-ancestor")
def test_event_in_its_place_is_marked_late(on_shard):  # noqa: F811
    found = {}

    def check(shard):
        room = peopled(shard)
        branch, since = Branch(room), shard.position
        branch.clock -= 60_000
        branch.say(EVE, "withheld")
        across(room, branch.say(EVE, "first"), room.current)
        branch.clock = now_ms() + 1000 if CONTROL else branch.clock
        receive(room, branch.say(EVE, "second"))
        found.update(marks(room, since))

    on_shard(check)
    bug_if(found["second"])
