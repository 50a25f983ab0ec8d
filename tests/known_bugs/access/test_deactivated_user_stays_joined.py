"""A user who is deactivated while their join of a remote room is under way ends up joined, and
nothing takes them out.

An account is deactivated while its join of a remote room waits for the other server.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("join-races", slow=True)
def test_deactivated_user_stays_joined(world):
    cairn = world.serve(RATE_LIMITS)
    alice, peer = Member(cairn, "alice"), Guest(world, cairn)
    room, state, asked, go = f"!room:{peer.name}", [], threading.Event(), threading.Event()
    for kind, key, content in [
        ("m.room.create", "", {"room_version": "11"}),
        ("m.room.member", peer.user, {"membership": "join"}),
        ("m.room.power_levels", "", {"users": {peer.user: 100}}),
        ("m.room.join_rules", "", {"join_rule": "public"}),
    ]:
        made = [i for i, _ in state]
        state.append(
            peer.finish(
                {
                    "type": kind,
                    "state_key": key,
                    "content": content,
                    "sender": peer.user,
                    "room_id": room,
                    "depth": len(made) + 1,
                    "prev_events": made[-1:],
                    "auth_events": made,
                },
                11,
            )
        )
    made, pdus = [i for i, _ in state], [p for _, p in state]

    def send_join(path, body):
        asked.set()
        go.wait(20)  # A large room's answer takes a while.
        return 200, {"origin": peer.name, "state": pdus, "auth_chain": pdus}

    peer.routes["/make_join/"] = lambda *_: (
        200,
        {
            "room_version": "11",
            "event": {"prev_events": made[-1:], "auth_events": [made[0], *made[2:]], "depth": 5},
        },
    )
    peer.routes["/send_join/"] = send_join
    join = ThreadPoolExecutor().submit(alice.ask, "POST", f"/join/{q(room)}?via={peer.name}", {})
    assert asked.wait(20)
    if CONTROL:
        go.set()
        assert join.result()[0] == 200
    assert cairn.admin("POST", f"/_synapse/admin/v1/deactivate/{q(alice.id)}", {})[0] == 200
    time.sleep(3)
    go.set()
    print("The join:", join.result())

    def rooms():
        return cairn.admin("GET", f"/_synapse/admin/v1/users/{q(alice.id)}/joined_rooms")[1][
            "joined_rooms"
        ]

    time.sleep(2)
    until(lambda: not rooms(), 45, 1)
    print(f"The deactivated user's rooms, 45 s later: expected [], got {rooms()}")
    wrong = ["a deactivated user is joined to a room"] if rooms() else []
    bug_if(wrong)
