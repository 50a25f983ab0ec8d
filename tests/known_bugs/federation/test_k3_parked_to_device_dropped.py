"""Members' acknowledged to-device messages for a written-off server are dropped when
shares.outbound fills, and no sender is ever refused.

Members' acknowledged to-device messages for a written-off server are dropped when shares.outbound
fills. In the control: 20 messages instead of 700.
"""

import os
import time

from tests.known_bugs.rigs.basics import b64, need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Resident


@known_bug("to-device-dropped", slow=True)
def test_k3_parked_to_device_dropped(world):
    # The default of 60 s only takes longer.
    home = world.cairn(budget="1GB", settings={"federation.patience": "3s"})
    peer = Resident(world, home)
    world.start()
    alice = Member(home, "alice")
    peer.join(alice.room())
    peer.status, taken = 502, []
    for number in range(20 if CONTROL else 700):
        status, _ = alice.to_device(
            peer.user, {"n": number, "ciphertext": b64(os.urandom(45_000))}, "m.room.encrypted"
        )
        if status != 200:
            print(f"message {number} was refused with {status}, which is right")
            break
        taken.append(number)
        time.sleep(8 if number == 0 else 0.02)
    time.sleep(5)
    peer.status = 200
    peer.transaction()  # It is back, and says so.

    def seen():
        return {
            edu["content"]["messages"][peer.user]["*"]["n"]
            for t in peer.taken()
            for edu in t["edus"]
            if edu["edu_type"] == "m.direct_to_device"
        }

    need(until(seen, 60, 1), "the catch-up")
    until(lambda: seen() >= set(taken), 30, 2)
    lost = sorted(set(taken) - seen())
    verdict(
        f"all {len(taken)} acknowledged messages",
        f"{len(seen())}; lost: {lost[:3]}..{lost[-1:]}",
        not lost,
    )
