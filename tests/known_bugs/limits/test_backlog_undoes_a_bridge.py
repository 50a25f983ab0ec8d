"""Our message and ban follow a third server's messages, which a cut drops while a Synapse is away.
That one takes a bridge, and then gets those messages from the third. The control has no cut.
"""

from tests.federation.test_twins_cut_and_uncut import LEVELS, Story, Wordy
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member


@known_bug("full-share-resets-synapse", strict=False)
def test_the_ban_stays(world):
    home = world.cairn({"shares.outbound": "0.0003"}, shards=1, budget="1GB")
    third, away = world.cairn(), world.synapse()
    world.start()
    names = {"alice": home, "dave": home, "bob": away, "admin": third}
    alice, _, bob, admin = members = [Member(server, name) for name, server in names.items()]
    story = Story([*members, wordy := Wordy(third, "moderator")], 2, is_cut=False)
    room, levels = story.room, admin.state_content(story.room, LEVELS)
    promoted = levels | {"users": levels["users"] | {alice.id: 50}}
    story.reaches(admin.put_state(room, LEVELS, promoted), alice, bob)
    away.stop()
    story.reaches(last := [wordy.say(room) for _ in range(5)][-1], alice)
    alice.say(room)
    story.reaches(story.set_membership(alice, f"@spammer:{home.server_name}", "ban"), admin)
    admin.put_state(room, LEVELS, levels)
    story.reaches(admin.say(room), alice)
    story.wanted = alice.state_ids(room)
    if not CONTROL:
        home.must("compact", "--room", room, "--keep-newest", 0)
    third.stop()
    away.start()
    bob.ask("GET", f"/profile/{q(alice.id)}")
    story.reaches(alice.say(room), bob)
    need(until(lambda: bob.state_ids(room) == story.wanted, 120), "the bridge")
    third.start()
    bob.ask("GET", f"/profile/{q(admin.id)}")
    story.reaches(last, bob)
    verdict([True, True], got := story.resume(), all(got))
