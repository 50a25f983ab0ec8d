"""After a failover, members on other nodes are never told that a user stopped typing."""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


def attempt(world):
    c = world.serve(nodes=3)
    nodes = c.nodes()
    doomed, front = nodes[2].name, c.address_of(nodes[0])
    alice, bob = Member(front, "alice"), Member(front, "bob")
    time.sleep(3)
    owner, rooms = c.owners(), []
    while len(rooms) < 16:
        if owner(room := alice.room()) == doomed:
            bob.do(room, "join")
            rooms.append(room)
    typing = {}

    def read(timeout):
        for room, news in bob.sync(timeout).get("rooms", {}).get("join", {}).items():
            for event in news.get("ephemeral", {}).get("events", []):
                if event["type"] == "m.typing":
                    typing[room] = event["content"]["user_ids"]

    def poll_until_quiet(seconds):
        until(lambda: read(2000) or not any(typing.values()), seconds, 0)

    read(0)
    for room in rooms:
        alice.ok(
            "PUT", f"/rooms/{q(room)}/typing/{q(alice.id)}", {"typing": True, "timeout": 10000}
        )
    assert until(lambda: read(1000) or all(typing.get(room) for room in rooms), 5, 0)
    if not CONTROL:
        c.kill(nodes[2])
    poll_until_quiet(20)
    for room in rooms:  # She stops, and sends what she typed.
        alice.ok("PUT", f"/rooms/{q(room)}/typing/{q(alice.id)}", {"typing": False})
        alice.say(room)
    poll_until_quiet(20)
    read(0)
    stuck = sum(bool(users) for users in typing.values())
    print(
        "expected: bob is sent an empty m.typing for each room: at the failover, at the 10 s "
        "timeout, or when alice stops"
    )
    print(f"got: alice is still typing in {stuck} of {len(rooms)} rooms")
    c.power_off()
    return stuck > 0


@known_bug("sync-misses-news", strict=False, slow=True)
def test_typing_stuck_after_failover(world):
    # The front must reach the new owner before that has run its first jobs, so one failover may not
    # show it.
    bug_if(any(attempt(world) for _ in range(1 if CONTROL else 4)))
