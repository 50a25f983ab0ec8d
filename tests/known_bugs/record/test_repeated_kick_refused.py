"""A kick or unban whose reply is lost in a failover takes effect, and the client's repeat gets a
403.

A node is killed during kicks and unbans. They took effect, and the client's repeat of each gets a
403.
"""

import threading
import time

from tests.known_bugs.rigs.basics import later, parallel, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster
from tests.known_bugs.rigs.web import may_retry


def attempt(c, ada, users, number):
    victim, other = c.nodes[number % 3], c.nodes[(number + 1) % 3]
    ada.server = other
    room, stop, refused = ada.room(), threading.Event(), []

    def moderate(user):
        user.server = other
        while not stop.is_set():
            for before, action in (("join", "kick"), ("ban", "unban")):
                (user if before == "join" else ada).ok(
                    "POST",
                    f"/rooms/{q(room)}/{before}",
                    {} if before == "join" else {"user_id": user.id},
                )
                request = "POST", f"/rooms/{q(room)}/{action}", {"user_id": user.id}
                first = ada.once(*request, at=victim)
                again = ada.answered(*request) if may_retry(first[0]) else first
                if again[0] != 200:
                    refused.append(
                        f"{action}: first {first[0]}, then {again}; the member is now "
                        f"{ada.state_content(room, 'm.room.member', user.id)}"
                    )

    running = later(parallel, moderate, users, len(users))
    time.sleep(1)
    if not CONTROL:
        victim.kill()
    stop.set()
    running.result()
    print(
        f"attempt {number}: expected 0 valid requests refused, got {len(refused)}",
        *refused[:3],
        sep="\n  ",
    )
    if not (CONTROL or refused):
        victim.start()
        c.wait()
    return bool(refused)


@known_bug("repeated-requests", strict=False, root=True)
def test_repeated_kick_refused(world):
    c = WiredCluster(world)
    ada, users = User(c.nodes[0], "ada"), [User(c.nodes[0], f"u{index}") for index in range(16)]
    bug_if(any(attempt(c, ada, users, number) for number in range(2 if CONTROL else 5)))
