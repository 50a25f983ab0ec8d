"""A name that is changed while a join to a remote room is under way never reaches that room."""

import threading
import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("join-races", strict=False)
def test_profile_change_misses_slow_join(world):
    home = world.serve(server_name=None)
    other = world.serve(server_name=None)
    node = other.nodes()[0]
    bob, alice = Member(home, "bob"), Member(other, "alice")

    def rename(name):
        return bob.ok("PUT", f"/profile/{q(bob.id)}/displayname", {"displayname": name})

    rename("The old name")
    own, room, joined = bob.room(), alice.room(), []

    def name_in(where):
        return bob.ok("GET", f"/rooms/{q(where)}/state/m.room.member/{q(bob.id)}").get(
            "displayname"
        )

    other.pause(node)  # The other server is slow for 3 s.
    (
        joining := threading.Thread(
            target=lambda: joined.append(
                bob.ask("POST", f"/join/{q(room)}?server_name={q(other.server_name)}", {})
            )
        )
    ).start()
    time.sleep(1)
    if not CONTROL:
        rename("The new name")
    time.sleep(2)
    other.resume(node)
    joining.join()
    assert joined[0][0] == 200, joined
    if CONTROL:
        rename("The new name")
    assert until(lambda: name_in(own) == "The new name", 20)
    until(lambda: name_in(room) == "The new name", 30, 0.5)
    print(
        "expected: the room that bob joined shows 'The new name', as his profile and his other "
        "room do"
    )
    print(f"got: {(got := name_in(room))!r}")
    bug_if(got != "The new name")
