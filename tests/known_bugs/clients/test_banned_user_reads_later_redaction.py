"""A banned user is served redactions that were sent after the ban, with the moderator's name and
reason.
"""

import json

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window

SECRET = "said among moderators after the ban"


@known_bug("hidden-content-leaks")
def test_banned_user_reads_later_redaction(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    room = alice.room(preset="private_chat", invite=[bob.id])
    bob.do(room, "join")
    bob.sync()
    spam = bob.say(room, "spam")
    alice.do(room, "ban", bob.id)
    if CONTROL:
        later = alice.say(room, SECRET)
    else:
        later = alice.ok(
            "PUT", f"/rooms/{q(room)}/redact/{q(spam)}/t{next(count)}", {"reason": SECRET}
        )["event_id"]
    reads = {
        "/sync": bob.sync(),
        "first /sync": bob.sync(fresh=True),
        "sliding sync": Sliding(bob, window(10))(),
    }
    for path in ("messages?dir=b", f"event/{q(spam)}", f"context/{q(spam)}"):
        reads["/" + path.replace("?", "/").split("/")[0]] = bob.ask(
            "GET", f"/rooms/{q(room)}/{path}"
        )[1]
    leaks = [name for name, reply in reads.items() if SECRET in json.dumps(reply)]
    print(
        f"bob's /event for the later event itself: "
        f"{bob.ask('GET', f'/rooms/{q(room)}/event/{q(later)}')[0]}"
    )
    print("expected: no reply to bob has the text that was sent after his ban")
    print(f"got: it is in {leaks}")
    bug_if(leaks)
