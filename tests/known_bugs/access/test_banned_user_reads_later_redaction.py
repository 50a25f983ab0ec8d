"""A banned user is shown the reason of a redaction, the IDs of references and the count of
replies that were all sent after the ban.
"""

import json

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("hidden-content-leaks")
def test_banned_user_reads_later_redaction(world):
    cairn = world.serve(RATE_LIMITS)
    alice, mallory = Member(cairn, "alice"), Member(cairn, "mallory")
    room = alice.room("private_chat", "11", invite=[mallory.id])
    mallory.ok("POST", f"/rooms/{q(room)}/join", {})
    rude, root = mallory.say(room, "something rude"), alice.say(room, "a thread")

    def relate(kind, target):
        return alice.ok(
            "PUT",
            f"/rooms/{q(room)}/send/m.room.message/{next(count)}",
            {
                "msgtype": "m.text",
                "body": "x",
                "m.relates_to": {"rel_type": kind, "event_id": target},
            },
        )["event_id"]

    relate("m.thread", root)
    alice.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": mallory.id})
    if CONTROL:  # The same events, but about a message from after the ban.
        rude, other = alice.say(room), alice.say(room)
    alice.ok("PUT", f"/rooms/{q(room)}/redact/{q(rude)}/t", {"reason": "SECRET reason"})
    reference = relate("m.reference", other if CONTROL else root)
    for _ in range(3):
        relate("m.thread", other if CONTROL else root)
    page, wrong = mallory.messages(room), []
    replies = next(e for e in page if e["event_id"] == root)["unsigned"]["m.relations"]["m.thread"][
        "count"
    ]
    for what, got, expected in [
        ("the reason of a later redaction", "SECRET" in json.dumps(page), False),
        ("the ID of a later reference", reference in json.dumps(page), False),
        ("the thread's count", replies, 1),
    ]:
        print(f"In the banned user's /messages, {what}: expected {expected}, got {got}")
        wrong += [f"the banned user is given {what}"] * (got != expected)
    bug_if(wrong)
