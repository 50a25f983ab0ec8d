"""A gateway takes one of a round's two notifications, and fails on the other. If the member reads
both before the next try succeeds, the badge is never cleared.

In the control the gateway takes both.
"""

import json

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
    room = ada.room()
    bob.join(room)
    bob.pusher(gateway.url)
    sent = [ada.say(room), ada.say(room)]
    need(until(lambda: {each["event_id"] for each in gateway.refused} == set(sent)), "two tries")
    gateway.allowance = 2 if CONTROL else 1
    need(until(lambda: not gateway.allowance, 90), "the gateway's return")
    bob.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(sent[-1])}", {})
    until(lambda: False, 2)
    gateway.allowance = 100

    def badge():
        return gateway.taken[-1]["counts"]["unread"]

    is_cleared = until(lambda: badge() == 0, 30)
    verdict(0, badge(), is_cleared)
