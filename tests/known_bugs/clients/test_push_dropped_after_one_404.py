"""One 404 from a push gateway drops that notification with no retry, and the rest of the round
untried.

A gateway answers 404 once, as a proxy does while its backend restarts. The whole round of
notifications is dropped.
"""

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import Gateway


@known_bug("push-dropped", slow=True)
def test_push_dropped_after_one_404(world):
    c = world.serve()
    alice, bob, gateway = Member(c, "alice"), Member(c, "bob"), Gateway(world)
    rooms = [alice.room() for _ in range(3)]
    for room in rooms:
        bob.do(room, "join")
    bob.pusher(gateway.url)
    first = alice.say(rooms[0])
    assert until(lambda: gateway.got(first), 20, 0.01)
    gateway.failures.append(503 if CONTROL else 404)
    # These fall into one round, a second after the last.
    said = [alice.say(room) for room in rooms]
    assert until(lambda: gateway.refused, 20)
    until(lambda: all(map(gateway.got, said)), 90)
    later = alice.say(rooms[0])
    assert until(lambda: gateway.got(later), 20), "the pusher has stopped"
    lost = [e for e in said if not gateway.got(e)]
    untried = [e for e in lost if all(n.get("event_id") != e for n in gateway.refused)]
    print("expected: after one failed request, it is tried again and all 3 notifications arrive")
    print(
        f"got: {len(lost)} of 3 did not arrive in 90 s, {len(untried)} of them never tried; a "
        f"later message was pushed"
    )
    bug_if(lost)
