"""Our last event is a true fork, and is dated before a gap whose state it would reset.
In the control, it is dated after the gap.
"""

from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rooms.room_rig import say
from tests.rooms.test_state_beside_open_gaps import play


@known_bug("own-event-left-beside-a-gap")
async def test_our_next_event_descends_from_our_last(tmp_path):
    def story(scene):
        ours = say(scene.room).event
        scene.line.clock = ours.origin_server_ts + (-1000 if CONTROL else 1000)
        scene.missed += scene.fragile()
        scene.cross()
        descends.append(ours.event_id in say(scene.room).event.prev_events)

    descends = []
    await play(tmp_path, story)
    bug_unless(descends[0])
