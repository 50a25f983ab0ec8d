"""A join that overlaps a deactivation leaves the closed account in the room, and one that
overlaps a change of name keeps the old name.
"""

import time

from tests.known_bugs.rigs.basics import later, parallel, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

ROOMS = 12


def overlap(c, user, rooms, change, delay):
    """The joins start `delay` seconds after the change, 2 ms apart. In the control they
    have ended before it.
    """

    def join(index):
        time.sleep(max(0, delay) + index * 0.002)
        return user.once("POST", f"/join/{q(rooms[index])}", {}, c.nodes[index % 3])[0]

    joining = later(parallel, join, range(len(rooms)), len(rooms))
    if CONTROL:
        joining.result()
    time.sleep(max(0, -delay))
    began = time.monotonic()
    user.ok(*change)
    took = time.monotonic() - began
    joining.result()
    return took


@known_bug("join-races", strict=False, root=True)
def test_join_races_account_change(world):
    c = WiredCluster(world)
    host = User(c.nodes[0], "host")
    rooms = [host.room() for _ in range(ROOMS)]
    renamed, closed, took = [], [], 0.05
    for number in range(10):
        renamed.append(user := User(c.nodes[number % 3], f"old{number}"))
        overlap(
            c,
            user,
            rooms,
            ("PUT", f"/profile/{q(user.id)}/displayname", {"displayname": "new"}),
            -0.01,
        )
        closed.append(user := User(c.nodes[number % 3], f"gone{number}"))
        took = overlap(
            c, user, rooms, ("POST", "/account/deactivate", {"auth": user.proof}), took - 0.03
        )

    def look():
        members = [host.ok("GET", f"/rooms/{q(room)}/joined_members")["joined"] for room in rooms]
        return (
            sum(
                user.id in each and each[user.id].get("display_name") != "new"
                for user in renamed
                for each in members
            ),
            sum(user.id in each for user in closed for each in members),
        )

    until(lambda: look() == (0, 0), 30, 1)
    stale, ghosts = look()
    print(f"Of {10 * ROOMS} joins of each kind, 30 s later:")
    print(f"  showing the name from before an acknowledged change: expected 0, got {stale}")
    print(f"  still joined after an acknowledged deactivation: expected 0, got {ghosts}")
    bug_if(stale or ghosts)
