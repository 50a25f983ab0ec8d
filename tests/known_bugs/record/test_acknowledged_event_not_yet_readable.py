"""A transaction with events and a to-device message gets its 200 before the events can be read."""

import json

from tests.known_bugs.rigs.basics import count, need, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import text
from tests.known_bugs.rigs.namespaces import HERE, User, WiredCluster
from tests.known_bugs.rigs.peers import Guest


@known_bug("early-acknowledgement", strict=False, root=True)
def test_acknowledged_event_not_yet_readable(world):
    c = WiredCluster(world)
    peer = Guest(world, c, HERE)
    ada = User(c.nodes[0], "ada")
    room = ada.room(room_version="11")
    peer.handshake(room)
    draft, _ = peer.draft(room, "m.room.message", text("hi"))

    def message():
        """The next in a straight line. It is not sent."""
        event_id, pdu = peer.finish(draft, 11)
        draft.update(prev_events=[event_id], depth=draft["depth"] + 1)
        return event_id, pdu

    def transact(node, size):
        events = [message() for _ in range(size)]
        key = {
            "sender": peer.user,
            "type": "m.room.encrypted",
            "message_id": str(next(count)),
            "messages": {ada.id: {ada.device: {"k": 1}}},
        }
        edus = [] if CONTROL else [{"edu_type": "m.direct_to_device", "content": key}]
        status, reply = peer.transaction([pdu for _, pdu in events], edus, at=node)
        need(status == 200 and not any(reply["pdus"].values()), reply)
        return events[-1][0]

    reads = {
        "/event": lambda event, node: (
            ada.answered("GET", f"/rooms/{q(room)}/event/{q(event)}", at=node)[0] == 200
        ),
        "/sync?timeout=0": lambda event, node: (
            event in json.dumps(ada.ok("GET", "/sync?timeout=0", at=node)["rooms"])
        ),
    }

    def misses(event, node, name):
        is_missed = not reads[name](event, node)
        if not until(lambda: reads["/event"](event, node), 30, 0.05):
            raise RuntimeError("the event never showed")
        return is_missed

    for node in c.nodes:  # Every front gets the peer's key.
        misses(transact(node, 1), node, "/event")
    missed = 0
    for size in (1, 50):
        for name in reads:
            got = sum(
                misses(transact(c.nodes[n % 3], size), c.nodes[n // 3 % 3], name) for n in range(30)
            )
            print(
                f"No fault, {size} events a transaction, {name} straight after the 200: "
                f"expected 0 of 30 without the last event, got {got}"
            )
            missed += got
    for name in reads:
        victim = c.owners()(room)
        event = transact(victim, 1)
        victim.kill()
        got = misses(event, next(node for node in c.nodes if node is not victim), name)
        print(
            f"One event, and the room's node is killed after the 200, {name}: expected it "
            f"shown, got it {'missing' if got else 'shown'}"
        )
        missed += got
        victim.start()
        c.wait()
    bug_if(missed)
