"""Sliding sync does not send the new unread counts when a room is read.

A room is read on another device. A sliding-sync connection is never sent the new count.
"""

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, section, window


@known_bug("unread-counts")
def test_sliding_count_not_cleared(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    laptop = Member(c, "bob", login=True)
    room = alice.room()
    bob.do(room, "join")
    sliding, told = Sliding(bob, window(10, extensions={"receipts": {"enabled": True}})), {}

    def read(timeout=0):
        told.update(
            {
                k: v
                for k, v in sliding(timeout)["rooms"].get(room, {}).items()
                if k.endswith("_count")
            }
        )
        return told["notification_count"], told["highlight_count"]

    read()
    alice.say(room)
    alice.say(room)
    last = alice.say(room, "bob?", **{"m.mentions": {"user_ids": [bob.id]}})
    assert read() == (3, 1), told
    laptop.sync()
    if CONTROL:
        laptop.say(room, "read, by answering")
    else:
        laptop.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(last)}", {})
    read(2000)
    read(2000)
    got, classic = read(), section(laptop.sync(), "join", room)["unread_notifications"]
    print(f"expected: the connection is sent (0, 0), as /sync is: {classic}")
    print(
        f"got: after two long-polls and a sync with timeout=0, its last (notifications, "
        f"highlights) are {got}"
    )
    bug_if(got != (0, 0))
