"""A node that dies during /createRoom leaves the alias on a room that nobody can enter, and the
repeat is refused.
"""

import itertools
import threading
import time

from tests.known_bugs.rigs.basics import NAME, later, parallel, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster


def attempt(c, ada, number):
    victim, other = c.nodes[number % 3], c.nodes[(number + 1) % 3]
    stop, unanswered = threading.Event(), []

    def create(lane):
        for index in itertools.count():
            wish = {"preset": "public_chat", "room_alias_name": f"a{number}-{lane}-{index}"}
            if stop.is_set():
                return None
            if ada.once("POST", "/createRoom", wish, victim)[0] != 200:
                return unanswered.append(wish)
        return None

    running = later(parallel, create, range(12), 12)
    time.sleep(0.7)
    if not CONTROL:
        victim.kill()
    stop.set()
    running.result()
    if not CONTROL:
        victim.start()
    c.wait()
    ada.server = other

    def is_stuck(wish):
        status, reply = ada.answered("POST", "/createRoom", wish)
        if status == 200:
            return None
        alias = f"#{wish['room_alias_name']}:{NAME}"
        joined = ada.answered("POST", f"/join/{q(alias)}", {})
        return (
            joined[0] != 200
            and f"{alias}: the repeat gave {status} {reply.get('errcode')}, and its maker's join "
            f"{joined}"
        )

    stuck = [wish for wish in unanswered if is_stuck(wish)]
    until(lambda: not any(map(is_stuck, stuck)), 30, 3)
    stuck = [text for text in map(is_stuck, stuck) if text]
    print(
        f"attempt {number}: {len(unanswered)} requests lost their reply. Expected 0 aliases "
        f"held by a room that nobody can enter, got {len(stuck)}",
        *stuck[:2],
        sep="\n  ",
    )
    return bool(stuck)


@known_bug("repeated-requests", strict=False, root=True)
def test_half_made_room_keeps_alias(world):
    c = WiredCluster(world)
    ada = User(c.nodes[0], "ada")
    bug_if(any(attempt(c, ada, number) for number in range(1 if CONTROL else 4)))
