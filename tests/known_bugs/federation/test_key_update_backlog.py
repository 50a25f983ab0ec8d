"""A member renames a device faster than a healthy server takes transactions. Her next message
waits for every one of those updates, and holds up another member's in that room. In the control she
says nothing there.
"""

import time

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member

TRIP_S, UPDATES, PATIENCE_S = 1, 60, 10


@known_bug("key-update-backlog", strict=False)
def test_message_waits_for_every_earlier_update(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, busy, fay = Member(home, "ada"), Member(home, "busy").upload_keys(), Member(far, "fay")
    fay.join(room := ada.room(), home)
    busy.join(room)
    first = ada.say(room)
    need(until(lambda: fay.sees(room, first)), "the first message")
    far.gate.rule = lambda request: time.sleep(TRIP_S) if request.is_send else None
    for number in range(UPDATES):
        busy.ok("PUT", f"/devices/{q(busy.device)}", {"display_name": str(number)})
    if not CONTROL:
        busy.say(room)
    said = ada.say(room)
    has_arrived = bool(until(lambda: fay.sees(room, said), PATIENCE_S))
    verdict("the message", "it" if has_arrived else "nothing", has_arrived)
