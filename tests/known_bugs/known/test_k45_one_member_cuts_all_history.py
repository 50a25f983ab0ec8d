"""One member's large messages in a room of their own, within the default rate limits, cost the
other members their history.

One member's large messages in a room of their own, within the rate limits, cut other members'
history. In the control: as many short ones.
"""

import os
import time

from tests.known_bugs.rigs.basics import b64, need
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("one-member-fills-budget", strict=False, slow=True)
def test_k45_one_member_cuts_all_history(world):
    home = world.cairn(budget="30MB", settings={"limits.rate": "true"}, shards=2).start()
    alice, mallory = Local(home), Local(home, "mallory")
    private, own = alice.own_room(preset="private_chat"), mallory.own_room()

    def post(user, room, size):
        while (answer := user.try_say(room, b64(os.urandom(size))))[
            0
        ] == 429 and time.monotonic() < deadline:
            time.sleep(0.2)
        return answer[1].get("event_id")

    deadline = time.monotonic() + 130
    kept = [need(post(alice, private, 3000), "a send") for _ in range(45)]
    time.sleep(3)
    taken = 0
    while taken < 600 and time.monotonic() < deadline and alice.sees(private, kept[0]):
        taken += bool(post(mallory, own, 9 if CONTROL else 45_000))
    time.sleep(15)
    left = sum(alice.sees(private, each) for each in kept)
    print(
        f"expected: alice's 45 messages (0.2 MB) stay, whatever one other member sends\n"
        f"got:      {left} stay, after {taken} of mallory's"
    )
    bug_unless(left == 45)
