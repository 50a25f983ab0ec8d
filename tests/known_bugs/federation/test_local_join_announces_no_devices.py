"""A member who joins a room that we are already in is not announced to its servers, so a Synapse
keeps a signed-out device and misses the new one.

A member who joins a room that Cairn is already in is not announced to its servers, so a Synapse
keeps old devices. In the control: the member stays in the room.
"""

import json
import time

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("join-races", strict=False, slow=True)
def test_local_join_announces_no_devices(world):
    # The default of 60 s only takes longer.
    home, away = (
        world.gated(world.cairn(settings={"federation.patience": "3s"})),
        world.gated(world.synapse()),
    )
    world.start()
    alice, carol, bob = (
        Member(home, "alice"),
        Member(home, "carol").upload_keys(),
        Member(away, "bob"),
    )
    room = alice.room(
        initial_state=[
            {
                "type": "m.room.encryption",
                "state_key": "",
                "content": {"algorithm": "m.megolm.v1.aes-sha2"},
            }
        ]
    )
    carol.join(room)
    bob.join(room, home)
    bob.ok("GET", f"/rooms/{q(room)}/members")  # Returns once Synapse has the whole state.
    time.sleep(2)
    need(bob.devices_of(carol.id) == [carol.device], "carol's first device")
    away.gate.rule = lambda request: 502  # Synapse is down.
    if not CONTROL:
        carol.do(room, "leave")
    time.sleep(1)
    new = Member(home, "carol", login=True).upload_keys()
    carol.ok("POST", "/logout", {})
    time.sleep(2)
    new.join(room)
    for number in range(30):
        alice.say(room, f"message {number}")
    need(
        until(lambda: away.gate.sends() and time.time() - away.gate.sends()[-1].at > 6.5, 60),
        "a rest between tries",
    )
    away.gate.open()

    # Synapse caches a repeated /sync.
    def newest():
        return json.dumps(bob.ok("GET", f"/rooms/{q(room)}/messages?dir=b&limit=5"))

    need(until(lambda: "message 29" in newest(), 90, 1), "the catch-up")
    need(bob.membership(room, carol.id) == "join", "carol's membership")
    until(lambda: bob.devices_of(carol.id) == [new.device], 40, 1)
    got = bob.devices_of(carol.id)
    verdict(
        f"bob's /keys/query gives {[new.device]}",
        f"{got}, where {carol.device} has signed out",
        got == [new.device],
    )
