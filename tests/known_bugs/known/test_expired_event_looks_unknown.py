"""Past the anchor horizon, a server that asks for a compacted event gets the same answer as for an
ID that never existed.

In the control: the anchors stay.
"""

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.cuts import COMPACTED, EXPIRING, compact, squeeze
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("no-checkpoint")
def test_expired_event_looks_unknown(world):
    home = world.cairn(settings=EXPIRING, shards=2, budget="1GB").start()
    remote, alice = Federation(world, home), Local(home)
    peer = remote.peer()
    room = Graph(peer)
    alice.join(room)
    event_id = alice.say(room, "old")
    (compact if CONTROL else squeeze)(home, alice, (room, event_id))
    status, reply = peer.ask("GET", f"/v1/event/{q(event_id)}")
    answer, never = (
        reply.get(COMPACTED, {}),
        peer.ask("GET", f"/v1/event/{q('$' + 'x' * 43)}")[1].get(COMPACTED, {}),
    )
    print("expected: a signed answer that says that it was compacted")
    print(
        f"got:      {status}, status {answer.get('status')}, fields {sorted(answer)}; an ID "
        f"that never existed gets {never.get('status')}"
    )
    bug_unless(answer.get("status") == "compacted")
