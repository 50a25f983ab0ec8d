"""If a server dies just after we acknowledged its messages, and we lack their parent, they are
never shown and no gap is marked.

A server dies just after we acknowledged its messages, whose parent we lack. They are never shown,
and no gap is marked. In the control: it lives.
"""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("missing-parent", slow=True)
def test_k4_acknowledged_event_never_shown(world):
    home = world.cairn(shards=2, budget="1GB").start()
    remote, alice = Federation(world, home), Local(home)
    founder, dying = remote.peer(), remote.peer()
    room, carol = Graph(founder), dying.user("carol")
    room.join(carol)
    alice.join(room)
    dying.send(room, first := room.say(carol, "first"))
    alice.awaits(room, first)
    since, chain = alice.sync_since()["next_batch"], []
    for body in ("never sent", "one", "two", "three"):
        chain.append(room.say(carol, body, prev=chain[-1:] or None, aside=True))
    founder.lacks.update(chain)
    dying.is_down = not CONTROL
    status, reply = dying.transaction(room.events[each] for each in chain[1:])
    taken = [each for each in chain[1:] if status == 200 and not reply["pdus"].get(each)]
    founder.send(room, later := room.say(room.admin, "the room goes on"))
    alice.awaits(room, later)
    until(lambda: all(alice.sees(room, each) for each in taken) or time.sleep(2), 130)
    shown = [each for each in taken if alice.sees(room, each)]
    is_limited = alice.sync_since(since)["rooms"]["join"][room.id]["timeline"].get("limited", False)
    print(f"expected: the {len(taken)} messages that got a plain 200 can be read within 130 s")
    print(
        f"got:      {len(shown)}; /sync is limited: {is_limited}; /event gives",
        alice.ask("GET", f"/rooms/{q(room.id)}/event/{q(chain[1])}")[0],
    )
    bug_unless(shown == taken)
