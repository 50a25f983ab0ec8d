"""Synapse takes an invite, but its proxy answers 502. Our withdrawal then reaches it together with
the next invite, and is stored on top of that. In the control the withdrawal has a head start.
"""

import threading

from tests.known_bugs.rigs.basics import count, need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("late-invites", slow=True, strict=False)
def test_the_next_invite_is_shown(world):
    home, peer = world.cairn(), world.gated(world.synapse())
    world.start()
    ada, dan = Member(home, "ada"), Member(peer, "dan")
    failed, withdrawing, inviting = set(), threading.Event(), threading.Event()

    def invites():
        """With a new filter each time, as Synapse caches a first sync."""
        reply = dan.sync_since(filter={"room": {"timeline": {"not_types": [str(next(count))]}}})
        return list(reply.get("rooms", {}).get("invite", {}))

    def rule(request):
        if "/send/withdrawal-" in request.path:
            withdrawing.set()
            inviting.wait(0 if CONTROL else 20)
        elif "/v2/invite/" in request.path and room not in failed:
            failed.add(room)
            peer.gate.respond(request)
            inviting.clear()
            return 502
        elif "/v2/invite/" in request.path:
            inviting.set()
        return None

    peer.gate.rule, rooms = rule, [ada.room("private_chat") for _ in range(6)]
    for room in rooms:
        withdrawing.clear()
        path, body = f"/rooms/{q(room)}/invite", {"user_id": dan.id}
        need(ada.once("POST", path, body)[0] == 502, "the failure")
        need(withdrawing.wait(30), "the withdrawal")
        if CONTROL:
            need(until(lambda room=room: room not in invites()), "its effect")
        ada.ok("POST", path, body)
    is_whole = until(lambda: set(rooms) == set(invites()), 10)
    verdict("six invites", len(invites()), is_whole)
