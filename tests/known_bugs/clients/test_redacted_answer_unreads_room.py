"""When a user's message is redacted, the messages and mentions that it had cleared are unread
again, on some devices and not others.
"""

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, section


@known_bug("unread-counts")
def test_redacted_answer_unreads_room(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    room = alice.room()
    bob.do(room, "join")
    alice.say(room)
    alice.say(room)
    alice.say(room, "bob?", **{"m.mentions": {"user_ids": [bob.id]}})

    def counts(reply):
        return tuple(
            section(reply, "join", room)["unread_notifications"][k]
            for k in ("notification_count", "highlight_count")
        )

    assert counts(bob.sync()) == (3, 1)
    answer = bob.say(room, "here")
    notice = alice.say(room, "a bot's line", msgtype="m.notice")
    assert counts(bob.sync()) == (0, 0)
    alice.ok(
        "PUT", f"/rooms/{q(room)}/redact/{q(notice if CONTROL else answer)}/t{next(count)}", {}
    )
    running, first = counts(bob.sync()), counts(bob.sync(fresh=True))
    print("expected: (notifications, highlights) stay (0, 0)")
    print(f"got: {running} in the running sync, {first} in a first sync")
    bug_if((running, first) != ((0, 0), (0, 0)))
