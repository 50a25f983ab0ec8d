"""150 unread messages count as 100 for a member with a rule that silences a sender.

In the control there are 90.
"""

import time

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("unread-counts")
def test_k29_unread_message_not_counted(world):
    home = world.cairn(shards=2, budget="1GB").start()
    alice, bob = Local(home), Local(home, "bob")
    bob.ok("PUT", "/pushrules/global/sender/" + q("@bot:far.test"), {"actions": []})
    quiet, busy = alice.own_room(), alice.own_room()
    for room in quiet, busy:
        bob.ok("POST", f"/join/{q(room.id)}", {})
    question, unread = alice.post(quiet, "who is coming?"), 90 if CONTROL else 150
    for n in range(150 if CONTROL else 210):
        alice.ok(
            "PUT",
            f"/rooms/{q(quiet.id)}/send/m.reaction/{next(count)}",
            {"m.relates_to": {"rel_type": "m.annotation", "event_id": question, "key": str(n)}},
        )
    for _ in range(unread):
        alice.post(busy)
    time.sleep(2)
    rooms = bob.ok("GET", "/sync?timeout=0")["rooms"]["join"]
    got = [rooms[room.id]["unread_notifications"]["notification_count"] for room in (quiet, busy)]
    print(f"expected: notification_count {[1, unread]}\ngot:      {got}")
    bug_unless(got == [1, unread])
