"""A user whose device uses sliding sync is never online."""

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window


@known_bug("stale-presence")
def test_sliding_user_never_online(world):
    c = world.serve()
    alice, bob = Member(c, "alice"), Member(c, "bob")
    bob.do(alice.room(), "join")
    read = bob.sync if CONTROL else Sliding(bob, window(10))

    def state():
        return alice.ok("GET", f"/presence/{q(bob.id)}/status")["presence"]

    until(lambda: read(1000) and state() == "online", 10)
    print("expected: bob, who long-polls, is online")
    print(f"got: {(got := state())}")
    bug_if(got != "online")
