"""A Synapse has taken a bridge. A second one, whose member joined meanwhile, then hears first from
it, and fetches every span. In the control, the second hears first from us.
"""

from tests.federation.test_twins_cut_and_uncut import bridge_beside_a_late_join
from tests.rigs.basics import q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("full-share-resets-synapse", slow=True)
def test_it_stays_in_the_room(world):
    story, late = bridge_beside_a_late_join(world)
    first, second = (story.alice, story.bob) if CONTROL else (story.bob, story.alice)
    second.server.stop()
    late.server.start()
    late.ask("GET", f"/profile/{q(first.id)}")
    said = first.say(story.room)
    bug_unless(until(lambda: late.sees(story.room, said), 30))
