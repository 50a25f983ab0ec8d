"""A mention that the user cleared by answering becomes unread again once the answer is 200
events back.
"""

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, section


@known_bug("unread-counts")
def test_answered_mention_comes_back(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    room = alice.room()
    bob.do(room, "join")
    mention = alice.say(room, "bob?", **{"m.mentions": {"user_ids": [bob.id]}})

    def look():
        unread = section(bob.sync(fresh=True), "join", room)["unread_notifications"]
        listed = [
            n["read"]
            for n in bob.ok("GET", "/notifications?only=highlight")["notifications"]
            if n["event"]["event_id"] == mention
        ]
        return unread["notification_count"], unread["highlight_count"], listed

    assert look()[:2] == (1, 1)
    bob.say(room, "here")
    cleared = look()
    assert cleared[:2] == (0, 0), cleared
    for n in range(150 if CONTROL else 210):
        alice.say(room, f"a bot's line {n}", msgtype="m.notice")  # These notify nobody.
    after = look()
    print(f"expected: (notifications, highlights, read in /notifications) stay {cleared}")
    print(f"got: {after}")
    bug_if(after[:2] != (0, 0) or False in after[2])
