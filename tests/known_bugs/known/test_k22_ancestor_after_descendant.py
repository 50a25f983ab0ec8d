"""A sync that is not limited appends an ancestor after its descendant.

First <- withheld <- last. A sync that is not limited appends `first` after `last`. In the control:
they arrive in order.
"""

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, BugShown, bug_unless, known_bug


@known_bug("late-ancestor")
def test_k22_ancestor_after_descendant(world):
    home = world.cairn(shards=2, budget="1GB").start()
    remote, alice = Federation(world, home), Local(home)
    peer = remote.peer()
    room = Graph(peer)
    alice.join(room)
    since, shown = alice.sync_since()["next_batch"], []
    first, withheld, last = (room.say(room.admin, body) for body in ("first", "withheld", "last"))
    if not CONTROL:
        room.withheld |= {first, withheld}
    for event_id in [first, withheld, last] if CONTROL else [last, first, withheld]:
        peer.send(room, event_id)
        until(lambda: alice.sees(room, event_id), 20)
        reply = alice.sync_since(since)
        since, part = (
            reply["next_batch"],
            reply.get("rooms", {}).get("join", {}).get(room.id, {}).get("timeline", {}),
        )
        bodies = [
            each["content"].get("body")
            for each in part.get("events", [])
            if each["sender"] == room.admin
        ]
        # A client starts afresh after a limited timeline.
        shown = ([] if part.get("limited") else shown) + bodies
        print(
            f"after {room.events[event_id]['content']['body']!r} arrives: limited "
            f"{part.get('limited', False)}, the client shows {shown}"
        )
        if shown != [body for body in ("first", "withheld", "last") if body in shown]:
            print("expected: no ancestor after its descendant, or a limited sync\ngot:     ", shown)
            raise BugShown
    bug_unless(all(alice.sees(room, each) for each in (first, withheld, last)))
