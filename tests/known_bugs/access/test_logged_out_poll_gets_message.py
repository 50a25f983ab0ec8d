"""A sliding sync that waits when its device is signed out is given messages that are sent after
the logout.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import SLIDING, Member
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("requests-outlive-logout")
def test_logged_out_poll_gets_message(world):
    cairn = world.serve(RATE_LIMITS)
    alice, carol = Member(cairn, "alice", "a password"), Member(cairn, "carol")
    room = carol.room(preset="private_chat", invite=[alice.id])
    alice.ok("POST", f"/rooms/{q(room)}/join", {})
    first, second = (Member(cairn, "alice", "a password", login=True) for _ in range(2))
    window = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 5, "required_state": []}}}
    since, pos = (
        first.ok("GET", "/sync?set_presence=offline")["next_batch"],
        second.ok("POST", SLIDING, window)["pos"],
    )
    time.sleep(3)
    since, pos = (
        first.ok("GET", f"/sync?set_presence=offline&since={q(since)}")["next_batch"],
        second.ok("POST", f"{SLIDING}?pos={q(pos)}", window)["pos"],
    )
    requests = {
        "/sync": lambda: first.ask(
            "GET", f"/sync?set_presence=offline&timeout=60000&since={q(since)}"
        ),
        "sliding sync": lambda: second.ask("POST", f"{SLIDING}?pos={q(pos)}&timeout=60000", window),
    }
    pool, polls = ThreadPoolExecutor(), {}
    if not CONTROL:
        polls = {name: pool.submit(request) for name, request in requests.items()}
    time.sleep(1)
    assert not any(poll.done() for poll in polls.values()), "a poll did not wait"
    alice.ok("POST", "/logout/all", {})
    assert first.ask("GET", "/account/whoami")[0] == second.ask("GET", "/account/whoami")[0] == 401
    time.sleep(5)
    carol.say(room, "SECRET after the logout")
    polls, wrong = polls or {name: pool.submit(request) for name, request in requests.items()}, []
    for name, poll in polls.items():
        status, reply = poll.result()
        is_leaked = "SECRET" in json.dumps(reply)
        print(
            f"{name}: expected a 401 or a reply without the message, got {status}, with the "
            f"message: {is_leaked}"
        )
        if is_leaked:
            wrong.append(f"{name} gave a signed-out device a message sent 5 s after the logout")
    bug_if(wrong)
