"""An invite's withdrawal gets a 200 and is lost, if its transaction also has a to-device message
and the kick of our last member.

The withdrawal of an invite is lost if its transaction also has a to-device message and our last
member's kick. In the control: no to-device message.
"""

import json
import threading
import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("crossed-invites")
def test_withdrawal_lost_beside_edu(world):
    home, away = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    alice, carol, bob = Member(home, "alice"), Member(home, "carol"), Member(away, "bob")
    room = bob.room("private_chat")
    bob.do(room, "invite", alice.id)
    alice.join(room, away)
    bob.do(room, "invite", carol.id)
    need(
        until(lambda: room in carol.invites() and alice.membership(room, carol.id) == "invite", 30),
        "the invite",
    )
    time.sleep(2)
    # One slow transaction, so that what follows shares the next.
    release, held = threading.Event(), threading.Event()
    home.gate.rule = lambda request: (
        (held.set(), release.wait(30), None)[2] if request.is_send else None
    )
    bob.say(room, "closing this room")
    need(held.wait(20), "the slow transaction")
    if not CONTROL:
        need(bob.to_device(alice.id, {"a": 1})[0] == 200, "the to-device message")
    bob.do(room, "kick", alice.id)
    bob.do(room, "kick", carol.id)
    time.sleep(2)
    release.set()

    def both():
        return [
            each
            for each in home.gate.sends()
            if each.body.count(b'"membership":"leave"') == 2 and each.status == 200
        ]

    [sent, *_] = need(until(both, 30), "one transaction with both kicks")
    print(
        "EDUs beside the kicks:",
        [edu["edu_type"] for edu in json.loads(sent.body).get("edus", [])],
        "answer:",
        sent.reply.decode(),
    )
    is_gone = until(lambda: room not in carol.invites(), 40)
    verdict(
        "carol's invite is withdrawn",
        f"the room has her as {bob.membership(room, carol.id)!r}; her /sync has invites "
        f"{carol.invites()}",
        is_gone,
    )
