"""To-device messages that got a 200 are dropped once their device holds 32 MiB, though the class
has room.

Acknowledged to-device messages for a device that is offline are dropped once it holds 32 MiB. In
the control: 300 messages instead of 600.
"""

import os

from tests.known_bugs.rigs.basics import b64, need
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Resident


@known_bug("to-device-dropped")
def test_k2_to_device_dropped(world):
    home = world.cairn(budget="100GB")
    peer = Resident(world, home)
    world.start()
    alice = Member(home, "alice")
    peer.join(alice.room())
    taken = []
    for number in range(300 if CONTROL else 600):
        content = {
            "sender": peer.user,
            "type": "m.room.encrypted",
            "message_id": str(number),
            "messages": {
                alice.id: {alice.device: {"n": number, "ciphertext": b64(os.urandom(45_000))}}
            },
        }
        status, _ = peer.transaction(edus=[{"edu_type": "m.direct_to_device", "content": content}])
        if status != 200:
            print(f"message {number} was refused with {status}, which is right")
            break
        taken.append(number)
    seen, since = set(), None
    while events := (reply := alice.sync_since(since)).get("to_device", {}).get("events"):
        seen.update(event["content"]["n"] for event in events)
        since = reply["next_batch"]
    lost = [number for number in need(taken, "a 200") if number not in seen]
    verdict(
        f"all {len(taken)} acknowledged messages",
        f"{len(seen)}; lost: {lost[:3]}..{lost[-1:]}",
        not lost,
    )
