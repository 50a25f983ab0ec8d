"""A member's updates of keys pile up for a slow server. Another's receipt waits for all of them.
In the control there are none.
"""

import time

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member

TRIP_S, UPDATES, PATIENCE_S = 1, 60, 10


@known_bug("key-update-backlog", slow=True, strict=False)
def test_receipt_waits_for_every_earlier_update(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, busy, fay = Member(home, "ada"), Member(home, "busy").upload_keys(), Member(far, "fay")
    fay.join(room := ada.room(), home)
    fay.join(busy.room(), home)
    first = fay.say(room)
    need(until(lambda: ada.sees(room, first)), "the first message")
    far.gate.rule = lambda request: time.sleep(TRIP_S) if request.is_send else None
    for number in range(0 if CONTROL else UPDATES):
        busy.ok("PUT", f"/devices/{q(busy.device)}", {"display_name": str(number)})
    began = time.time()
    ada.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(first)}", {})
    has_left = bool(
        until(lambda: any(b"m.receipt" in each.body for each in far.gate.sends(began)), PATIENCE_S)
    )
    verdict("the receipt", "it" if has_left else "nothing", has_left)
