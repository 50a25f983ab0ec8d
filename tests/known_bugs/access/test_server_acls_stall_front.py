"""One member's `/createRoom` with server ACLs full of wildcards stops its front for everyone,
for seconds a request.

One member asks at once for five rooms, each with 15 server ACLs of thousands of wildcards in its
initial state.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Bystander, Member
from tests.known_bugs.rigs.servers import RATE_LIMITS

LIMIT_S = 3


@known_bug("costly-patterns", strict=False, slow=True)
def test_server_acls_stall_front(world):
    cairn = world.serve(RATE_LIMITS)
    mallory, other = Member(cairn, "mallory"), Bystander(world, Member(cairn, "other"))
    wild = "x" if CONTROL else "*"

    def create(room):
        def deny(key):
            return [f"{room}-{key}-{n}" + (wild + "a") * 120 for n in range(250)]

        acls = [
            {
                "type": "m.room.server_acl",
                "state_key": str(key),
                "content": {"allow": ["*"], "deny": deny(key)},
            }
            for key in range(15)
        ]
        return mallory.ask("POST", "/createRoom", {"initial_state": acls}, timeout=150)[0]

    time.sleep(2)
    began = time.time()
    statuses = list(ThreadPoolExecutor(5).map(create, range(5)))
    print(f"Mallory's five /createRoom: {statuses} after {time.time() - began:.1f} s")
    time.sleep(2)
    wait = other.finish()
    print(
        f"Another member's longest send: expected under {LIMIT_S} s and no failure, got "
        f"{wait:.1f} s, failures {other.failures}"
    )
    bug_if(
        ["one member's /createRoom held up another's sends"]
        if wait > LIMIT_S or other.failures
        else []
    )
