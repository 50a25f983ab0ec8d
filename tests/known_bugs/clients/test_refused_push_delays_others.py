"""While a healthy gateway refuses one notification, each later one waits for the next try of that
one, which is up to 16 s away.

In the control the gateway refuses nothing.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import JSON, Gateway


class Picky(Gateway):
    def respond(self, request):
        if b"too large" in request.body and not CONTROL:
            self.refused.append(request.body)
            return 413, b"{}", JSON
        return super().respond(request)


@known_bug("push-retries", strict=False)
def test_refused_push_delays_others(world):
    server = world.cairn({"push.allow_networks": "127.0.0.0/8"}).start()
    ada, bob, gateway = Member(server, "ada"), Member(server, "bob"), Picky(world)
    room = ada.room()
    bob.join(room)
    bob.pusher(gateway.url)
    first = ada.say(room)
    need(until(lambda: gateway.got(first)), "the first push")
    ada.say(room, "too large")
    until(lambda: CONTROL or len(gateway.refused) >= 4, 40)
    began, later = time.monotonic(), ada.say(room)
    is_prompt = until(lambda: gateway.got(later), 8)
    verdict("a push within 8 s", f"{is_prompt} after {time.monotonic() - began:.0f} s", is_prompt)
