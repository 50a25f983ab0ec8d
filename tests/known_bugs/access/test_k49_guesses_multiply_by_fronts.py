"""Each front counts wrong passwords by itself, so four fronts check four times as many guesses.

Each front counts wrong passwords by itself, so an account's limit is multiplied by their number.
"""

import time

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import RATE_LIMITS
from tests.known_bugs.rigs.web import call


@known_bug("password-guesses", strict=False)
def test_k49_guesses_multiply_by_fronts(world):
    cairn = world.serve(RATE_LIMITS | {"processes.fronts": "1" if CONTROL else "4"})
    Member(cairn, "alice", "the right one")
    time.sleep(3)
    began, statuses = time.time(), []
    for n in range(150):  # Each on a new connection, all from one address.
        guess = {
            "type": "m.login.password",
            "identifier": {"type": "m.id.user", "user": "alice"},
            "password": f"guess {n}",
        }
        statuses.append(call(cairn.address, "POST", "/_matrix/client/v3/login", guess)[0])
    assert set(statuses) <= {403, 429}, statuses
    allowed = 11 + int((time.time() - began) * 0.05)
    print(f"Guesses that were checked: expected at most {allowed}, got {statuses.count(403)}")
    bug_if(
        ["more guesses were checked than one account's limit"]
        if statuses.count(403) > allowed
        else []
    )
