"""A cut must drop the path of a Synapse that is away, as `shares.outbound` is too small for it.
No member of ours may send a dummy event. In the control, they may.
"""

from tests.federation.test_twins_cut_and_uncut import Story, Wordy
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member


@known_bug("full-share-resets-synapse")
def test_a_cut_changes_no_state_though_the_share_is_full(world):
    home = world.cairn({"shares.outbound": "0.0003"}, shards=1, budget="1GB")
    third, away = world.cairn(), world.synapse()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third}
    alice, _, bob, _ = members = [Member(server, name) for name, server in names.items()]
    story = Story([*members, Wordy(third, "moderator")], 3, is_cut=True)
    story.levels["events"]["org.matrix.dummy_event"] = 0 if CONTROL else 50
    story.reaches(story.rank_moderator(50), alice, bob)
    away.stop()
    story.play()
    third.stop()
    away.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")
    verdict([True, True], got := story.resume(), all(got))
