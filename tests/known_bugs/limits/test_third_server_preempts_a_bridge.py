"""A Synapse has missed more events than it fetches. On its return it hears first from another
Synapse, so it never asks us and gets no bridge. In the control, it hears first from us.
"""

from tests.federation.test_twins_cut_and_uncut import Story
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member


@known_bug("full-share-resets-synapse", strict=False)
def test_its_next_message_changes_no_state(world):
    home, third, away, other = world.cairn(), world.cairn(), world.synapse(), world.synapse()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third, "moderator": third}
    alice, _, bob, *_ = members = [Member(server, name) for name, server in names.items()]
    story, tom = Story(members, 3, is_cut=False), Member(other, "tom")
    tom.join(story.room, home)
    need(until(lambda: bob.membership(story.room, tom.id), 60), "the join")
    story.reaches(tom.say(story.room), alice, bob, story.admin)
    away.stop()
    story.play(run=(14, 20))
    need(until(lambda: tom.state_ids(story.room) == story.wanted, 60), "the story")
    third.stop()
    first, second = (alice, tom) if CONTROL else (tom, alice)
    second.server.stop()
    away.start()
    bob.ask("GET", f"/profile/{q(first.id)}")
    story.reaches(first.say(story.room), bob)
    second.server.start()
    second.ask("GET", f"/profile/{q(bob.id)}")
    verdict([True, True], got := story.resume(), all(got))
