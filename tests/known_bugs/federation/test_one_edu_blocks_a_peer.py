"""One to-device message that a stock Synapse answers with 500 stops all that Cairn sends to that
server, in every room.

One to-device message that a stock Synapse answers with 500 stops everything that Cairn sends to
that server. In the control: requesting_device_id is a string.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("blocked-peer", slow=True)
def test_one_edu_blocks_a_peer(world):
    # Short, to pass through the write-off too.
    home, away = (
        world.gated(world.cairn(settings={"federation.patience": "10s"})),
        world.gated(world.synapse()),
    )
    world.start()
    alice, carol, bob = Member(home, "alice"), Member(home, "carol"), Member(away, "bob")
    room = bob.room()
    alice.join(room, away)
    alice.say(room, "hello")
    need(until(lambda: "hello" in bob.bodies(room), 30), "the first message")
    began = time.time()
    request = {
        "action": "request",
        "request_id": "1",
        "requesting_device_id": "DEVICE" if CONTROL else ["DEVICE"],
    }
    print(
        "carol, who is in no room, sends the to-device message:",
        carol.to_device(bob.id, request, "m.room_key_request"),
    )
    time.sleep(1)
    # Synapse acts on the rest of a transaction that it fails, so the first 99 get through.
    for number in range(120):
        need(
            alice.to_device(bob.id, {"n": number}, "m.test.key")[0] == 200,
            "alice's to-device message",
        )
    keys, since = set(), None
    alice.say(room, "after")

    def look():
        nonlocal since
        bob.say(room, "anyone?")  # A request from the peer makes Cairn try at once.
        for _ in range(3):
            since = (reply := bob.sync_since(since))["next_batch"]
            keys.update(
                e["content"]["n"]
                for e in reply.get("to_device", {}).get("events", [])
                if e["type"] == "m.test.key"
            )
        return {
            "alice's message": "after" in bob.bodies(room),
            "alice's to-device messages": len(keys),
        }

    wanted = {"alice's message": True, "alice's to-device messages": 120}
    until(lambda: look() == wanted, 120, 5)
    got, statuses = look(), [each.status for each in away.gate.sends(began)]
    print(
        "Synapse's answers to transactions:",
        {status: statuses.count(status) for status in set(statuses)},
    )
    verdict(wanted, got, got == wanted)
