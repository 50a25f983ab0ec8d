"""One member's `/sync` with a filter full of stars stops its front for everyone, for tens of
seconds.

One member, within every documented limit, stores many account data types and syncs with a filter
full of stars.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Bystander, Member
from tests.known_bugs.rigs.servers import RATE_LIMITS

LIMIT_S = 3


@known_bug("costly-patterns", strict=False, slow=True)
def test_filter_patterns_stall_front(world):
    cairn = world.serve(RATE_LIMITS)
    mallory = Member(cairn, "mallory")

    def put(n):
        return mallory.ask("PUT", f"/user/{q(mallory.id)}/account_data/t{n}", {})[0]

    statuses = list(ThreadPoolExecutor(8).map(put, range(5000)))
    print("Account data stored:", statuses.count(200))
    patterns = [("x" if CONTROL else "*") * 250 + f"z{n}" for n in range(200)]
    status, reply = mallory.ask(
        "POST", f"/user/{q(mallory.id)}/filter", {"account_data": {"types": patterns}}
    )
    if 400 <= status < 500:
        print("The filter is refused:", reply)
        bug_if([])
        return
    other = Bystander(world, Member(cairn, "other"))
    time.sleep(2)
    began = time.time()
    status = mallory.ask("GET", f"/sync?filter={reply['filter_id']}", timeout=150)[0]
    print(f"Mallory's one /sync: {status} after {time.time() - began:.1f} s")
    time.sleep(2)
    wait = other.finish()
    print(
        f"Another member's longest send: expected under {LIMIT_S} s and no failure, got "
        f"{wait:.1f} s, failures {other.failures}"
    )
    bug_if(
        ["one member's /sync held up another's sends"] if wait > LIMIT_S or other.failures else []
    )
