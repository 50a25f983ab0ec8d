"""One remote member with no power makes the server cut an unrelated private room's history, by
changing its own member event.

One remote member with no power renames itself until a private room's history is cut. In the
control: the same number of short names.
"""

import os
import time

from tests.known_bugs.rigs.basics import b64, count, until
from tests.known_bugs.rigs.graphs import MEMBER, Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("one-member-fills-budget", strict=False, slow=True)
def test_k45_remote_member_fills_the_floor(world):
    home = world.cairn(budget="60MB", shards=2).start()
    remote, alice = Federation(world, home), Local(home)
    founder, hostile = remote.peer(), remote.peer()
    room, mallory, private = (
        Graph(founder),
        hostile.user("mallory"),
        alice.own_room(preset="private_chat"),
    )
    room.join(mallory)
    alice.join(room)
    kept = [alice.post(private, b64(os.urandom(1500))) for _ in range(200)]
    time.sleep(3)
    taken, began = 0, time.monotonic()
    while taken < 1500 and time.monotonic() < began + 90:

        def content():
            return {
                "membership": "join",
                "displayname": "m",
                "org.example.more": b64(os.urandom(9 if CONTROL else 45_000)),
            }

        pdus, number = (
            [room.events[room.add(mallory, MEMBER, content(), mallory)] for _ in range(10)],
            next(count),
        )
        try:
            if not until(lambda: hostile.transaction(pdus, number=number)[0] == 200, 15):
                break
        except TimeoutError:
            break
        taken += 10
    print(f"{taken} member events were taken in {time.monotonic() - began:.0f} s")
    time.sleep(25)
    left, (status, reply) = sum(alice.sees(private, each) for each in kept), alice.try_say(private)
    print("expected: in a private room, 200 of 200 messages stay and a send gets a 200")
    print("got:     ", left, "stay, and a send gets", status, reply.get("error", ""))
    bug_unless(left == 200 and status == 200)
