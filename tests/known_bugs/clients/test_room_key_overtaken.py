"""With over 100 to-device messages waiting, a room message reaches a device before the room key
that was acknowledged ahead of it.
"""

import time

from tests.known_bugs.rigs.basics import count
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, timeline, window


@known_bug("key-overtaken")
def test_room_key_overtaken(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    phone = Member(c, "bob", login=True)
    room = alice.room()
    bob.do(room, "join")
    sliding = Sliding(phone, window(10, extensions={"to_device": {"enabled": True}}))
    bob.sync()
    sliding()

    def to_bob(content):
        alice.ok(
            "PUT",
            f"/sendToDevice/m.room.encrypted/t{next(count)}",
            {"messages": {bob.id: {"*": content}}},
        )

    for n in range(50 if CONTROL else 150):  # What gathers while a device is away.
        to_bob({"earlier": n})
    to_bob({"the_key": True})
    message = alice.send(
        room, "m.room.encrypted", {"algorithm": "m.megolm.v1.aes-sha2", "ciphertext": "x"}
    )
    time.sleep(1)

    def classic():
        reply = bob.sync(1000)
        return reply.get("to_device", {}).get("events", []), timeline(reply, room)

    def slide():
        reply = sliding(1000)
        return reply["extensions"].get("to_device", {}).get("events", []), reply["rooms"].get(
            room, {}
        ).get("timeline", [])

    print("expected: the key comes in the same reply as the message, or an earlier one")
    showed = False
    for name, read in (("/sync", classic), ("sliding sync", slide)):
        at = {}
        for number in range(1, 8):
            to_device, events = read()
            if any(e["content"].get("the_key") for e in to_device):
                at.setdefault("key", number)
            if any(e["event_id"] == message for e in events):
                at.setdefault("message", number)
            if len(at) == 2:
                break
        print(f"got: {name}: the message in reply {at['message']}, the key in reply {at['key']}")
        showed |= at["message"] < at["key"]
    bug_if(showed)
