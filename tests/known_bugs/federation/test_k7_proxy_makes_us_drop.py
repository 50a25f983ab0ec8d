"""While a peer's proxy answers 413 to all but empty transactions, acknowledged to-device
messages are dropped for good.

While a peer's proxy answers 413 to all but empty transactions, acknowledged to-device messages are
dropped for good. In the control: the proxy answers 503 instead.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("to-device-dropped", strict=False, slow=True)
def test_k7_proxy_makes_us_drop(world):
    home, away = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    alice, bob = Member(home, "alice"), Member(away, "bob")
    room = bob.room()
    alice.join(room, away)
    away.gate.rule = lambda request: (503 if CONTROL else 413) if len(request.body) > 200 else None
    for number in range(5):
        need(alice.to_device(bob.id, {"n": number}, "m.room.encrypted")[0] == 200, "the key")
    time.sleep(30)
    away.gate.open()
    alice.say(room, "after")
    need(until(lambda: "after" in bob.bodies(room), 60), "a message after the fault")

    def seen():
        return [
            event["content"]["n"]
            for event in bob.sync_since().get("to_device", {}).get("events", [])
        ]

    until(lambda: len(seen()) == 5, 30, 1)
    verdict([0, 1, 2, 3, 4], got := seen(), sorted(got) == [0, 1, 2, 3, 4])
