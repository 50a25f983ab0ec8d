"""A gateway takes one of a round's two notifications, and fails on the other. If the member reads
only that other before the next try succeeds, the badge goes on counting it.

In the control the gateway takes both.
"""

import json
import time

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import JSON, Gateway


class Flaky(Gateway):
    """Takes `allowance` more requests, and then gives a 502."""

    allowance = 0

    def respond(self, request):
        if not self.allowance:
            self.refused.append(json.loads(request.body)["notification"])
            return 502, b"{}", JSON
        self.allowance -= 1
        return super().respond(request)


@known_bug("push-retries", strict=False)
def test_badge_stays_after_partial_push(world):
    server = world.cairn({"push.allow_networks": "127.0.0.0/8"}).start()
    ada, bob, gateway = Member(server, "ada"), Member(server, "bob"), Flaky(world)
    rooms = [ada.room(), ada.room()]
    for room in rooms:
        bob.join(room)
    bob.pusher(gateway.url)
    sent = {ada.say(room): room for room in rooms}
    need(until(lambda: {each["event_id"] for each in gateway.refused} == set(sent)), "two tries")
    gateway.allowance = 2 if CONTROL else 1
    need(until(lambda: gateway.taken and not gateway.allowance, 90), "the gateway's return")
    other = next(each for each in sent if each != gateway.taken[0]["event_id"])
    bob.ok("POST", f"/rooms/{q(sent[other])}/receipt/m.read/{q(other)}", {})
    time.sleep(2)
    gateway.allowance = 100

    def badge():
        return gateway.taken[-1]["counts"]["unread"]

    has_fallen = until(lambda: badge() == 1, 25)
    verdict(1, badge(), has_fallen)
