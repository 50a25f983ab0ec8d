"""One idle device makes a member "unavailable" to everyone, while another of their devices goes
on syncing as online.
"""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("stale-presence")
def test_idle_device_hides_active_one(world):
    server = world.cairn().start()
    alice, phone = Member(server, "alice"), Member(server, "bob")
    laptop = Member(server, "bob", login=True)
    phone.join(alice.room())

    def presence():
        return alice.ok("GET", f"/presence/{q(phone.id)}/status")["presence"]

    phone.sync()
    assert until(lambda: presence() == "online", 10)
    laptop.sync(set_presence="online" if CONTROL else "unavailable")
    seen = []
    for _ in range(10):
        phone.sync(1000, set_presence="online")
        time.sleep(0.5)
        seen.append(presence())
    verdict(
        "online, after each of the phone's 10 syncs with set_presence=online",
        {s: seen.count(s) for s in seen},
        set(seen[2:]) == {"online"},
    )
