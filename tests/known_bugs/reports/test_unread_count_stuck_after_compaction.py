"""Unread messages that have been compacted are still counted, and a receipt on the last event
that the member is shown does not clear them.
"""

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member, section, timeline


@known_bug("unread-counts")
def test_unread_count_stuck_after_compaction(world):
    server = world.cairn().start()
    alice, bob = Member(server, "alice"), Member(server, "bob")
    room = alice.room()
    bob.join(room)
    for n in range(5):
        alice.say(room, f"message {n}")

    def unread(reply):
        return section(reply, "join", room)["unread_notifications"]["notification_count"]

    assert unread(bob.sync()) == 5
    if not CONTROL:
        server.run("compact", "--room", room, "--keep-newest", "0")
    laptop = Member(server, "bob", login=True)
    last = timeline(laptop.sync(), room)[-1]["event_id"]
    status, _ = laptop.ask(
        "POST", f"/rooms/{q(room)}/read_markers", {"m.fully_read": last, "m.read": last}
    )
    until(lambda: not unread(laptop.sync(fresh=True)), 10, 1)
    left = unread(laptop.sync(fresh=True))
    verdict(
        "0 unread, after a receipt on the last event of the timeline",
        f"the receipt on {last[:12]}... got {status}; {left} unread",
        left == 0,
    )
