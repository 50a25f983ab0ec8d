"""While a written-off server is caught up, a new room message reaches it before the room key
that was sent first.

While a written-off server is caught up, a new room message reaches it before the room key that was
sent first. In the control: the key and the message are sent just before the server returns.
"""

import json
import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Resident


@known_bug("key-overtaken", strict=False)
def test_message_overtakes_key_in_catch_up(world):
    # The default of 60 s only takes longer.
    home = world.cairn(settings={"federation.patience": "3s"})
    peer = Resident(world, home)
    world.start()
    alice = Member(home, "alice")
    room = peer.join(alice.room()).id
    peer.status = 502
    alice.say(room, "while it is away")
    for number in range(150):
        need(alice.to_device(peer.user, {"n": number})[0] == 200, "a to-device message")
    need(
        until(lambda: peer.sends() and time.time() - peer.sends()[-1].at > 6.5, 60),
        "a rest between tries",
    )

    def speak():
        need(
            alice.to_device(peer.user, {"key": "THE-KEY"}, "m.room.encrypted")[0] == 200, "the key"
        )
        alice.say(room, "THE-MESSAGE")

    if CONTROL:
        speak()
        time.sleep(2.5)
    else:  # While the peer works on its first transaction.
        once = [speak]
        peer.script = lambda request: once.pop()() if request.is_send and once else None
    peer.status = 200
    peer.transaction()  # It is back, and says so.

    def first(text):
        return next(
            (number for number, each in enumerate(peer.taken(), 1) if text in json.dumps(each)), 0
        )

    need(until(lambda: first("THE-KEY") and first("THE-MESSAGE"), 60), "the deliveries")
    key, message = first("THE-KEY"), first("THE-MESSAGE")
    verdict(
        "the key comes no later than the message",
        f"the key in transaction {key}, the message in {message}",
        key <= message,
    )
