"""One `m.space.child` event with an integer past 64 bits makes `/hierarchy` fail for its space
and for the space above it.

In a room of version 5, a remote moderator sets state whose content holds an integer past 64 bits.
"""

from tests.known_bugs.rigs.basics import NAME, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest
from tests.known_bugs.rigs.servers import RATE_LIMITS

NUMBER = 2**40 if CONTROL else 2**70


@known_bug("huge-integer")
def test_huge_integer_breaks_hierarchy(world):
    cairn = world.serve(RATE_LIMITS)
    alice, carol, peer, wrong = (
        Member(cairn, "alice"),
        Member(cairn, "carol"),
        Guest(world, cairn),
        [],
    )
    space = {"creation_content": {"type": "m.space"}}
    top, inner, leaf = (
        alice.room(version="12", **space),
        alice.room(
            version="5",
            power_level_content_override={"users": {alice.id: 100, peer.user: 50}},
            **space,
        ),
        alice.room(),
    )
    alice.put_state(top, "m.space.child", {"via": [NAME]}, inner)
    peer.handshake(inner)
    child = peer.send(inner, "m.space.child", {"via": [NAME], "n": NUMBER}, state_key=leaf)
    print("The room took the event:", alice.state_ids(inner).get(("m.space.child", leaf)) == child)
    for label, ask in [
        (
            "/hierarchy of the space",
            lambda: alice.ask("GET", f"/_matrix/client/v1/rooms/{q(inner)}/hierarchy"),
        ),
        (
            "/hierarchy of its parent, of version 12",
            lambda: alice.ask("GET", f"/_matrix/client/v1/rooms/{q(top)}/hierarchy"),
        ),
        ("/room_summary", lambda: carol.ask("GET", f"/_matrix/client/v1/room_summary/{q(inner)}")),
        (
            "the federation's /hierarchy of the parent",
            lambda: peer.ask("GET", f"/v1/hierarchy/{q(top)}"),
        ),
    ]:
        status, reply = ask()
        print(f"{label}: expected 200, got {status}", "" if status == 200 else reply)
        if status != 200:
            wrong.append(f"{label} gets {status}")
    bug_if(wrong)
