"""A join is refused because the room's state does not fit in the budget. The room's server has
taken it by then, and is never told. In the control the budget is large.
"""

from tests.known_bugs.rigs.basics import junk, need, parallel, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("half-joined", slow=True)
def test_refused_join_stays_on_the_resident(world):
    home, away = world.cairn(budget="10GB" if CONTROL else "20MB"), world.cairn()
    world.start()
    ada, bob = Member(home, "ada"), Member(away, "bob")

    def large_room():
        room = bob.room()
        parallel(lambda n: bob.put_state(room, "m.test", {"a": junk(60_000)}, str(n)), range(120))
        return room

    for _ in range(5):
        status, reply = ada.try_join(room := large_room(), away)
        if status != 200:
            break
    need(status == (200 if CONTROL else 429), f"the last join gave {status} {reply}")

    def is_joined():
        here = room in ada.ok("GET", "/joined_rooms")["joined_rooms"]
        return here, bob.membership(room, ada.id) == "join"

    agree = until(lambda: len(set(is_joined())) == 1, 15)
    verdict("joined on both servers or on neither", is_joined(), agree)
