"""A Synapse has taken a bridge. A second one, whose member joined meanwhile, then hears first from
it, and fetches every span. In the control, the second hears first from us.
Only its log shows every time that it was out of the room, as later spans may bring it back.
"""

from tests.federation.test_twins_cut_and_uncut import bridge_beside_a_late_join
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("full-share-resets-synapse", strict=False)
def test_it_stays_in_the_room(world):
    story, late = bridge_beside_a_late_join(world)
    first, second = (story.alice, story.bob) if CONTROL else (story.bob, story.alice)
    second.server.stop()
    late.server.start()
    late.ask("GET", f"/profile/{q(first.id)}")
    said = first.say(story.room)
    until(lambda: late.sees(story.room, said), 60)
    log = late.server.log.read_text
    need(until(lambda: said in log(), 60), "the message")
    bug_if(f"Server no longer in room {story.room}" in log())
