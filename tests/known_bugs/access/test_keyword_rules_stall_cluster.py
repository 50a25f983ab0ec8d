"""One member's keyword rules and one long message make a single `/sync` stop every member's
sends on a three-node cluster for about a minute or more.

One member, within every documented limit, sets keyword rules full of `?` and syncs a room of long
messages.
"""

import time

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Bystander, Member
from tests.known_bugs.rigs.servers import RATE_LIMITS

LIMIT_S = 5


@known_bug("costly-patterns", strict=False, slow=True)
def test_keyword_rules_stall_cluster(world):
    cairn = world.serve(RATE_LIMITS, nodes=3, shards=12)
    mallory, friend = Member(cairn, "mallory"), Member(cairn, "friend")
    room = friend.room()
    mallory.ok("POST", f"/rooms/{q(room)}/join", {})
    for n in range(200):
        pattern = f"word{n}" if CONTROL else "*" + "a?" * 900 + f"b{n}"
        status, reply = mallory.ask(
            "PUT", f"/pushrules/global/content/k{n}", {"pattern": pattern, "actions": ["notify"]}
        )
        if status != 200:
            print(f"Rule {n} is refused: {status} {reply}")
            break
    friend.say(room, "a" * 60_000)
    others = [Bystander(world, Member(cairn, f"other{n}")) for n in range(6)]
    time.sleep(2)
    began = time.time()
    try:
        status = mallory.ask("GET", "/sync", timeout=60)[0]
    except OSError as error:
        status = repr(error)
    print(f"Mallory's one /sync: {status} after {time.time() - began:.1f} s")
    print("cairn status:", cairn.attempt("status")[1].splitlines()[:3])
    waits, failures = (
        [round(o.finish(), 1) for o in others],
        [f for o in others for f in o.failures],
    )
    print(
        f"Six other members' longest sends, in rooms of their own: expected under {LIMIT_S} s "
        f"and no failure, got {waits}, failures {failures}"
    )
    bug_if(
        ["one member's /sync held up or failed other members' sends"]
        if max(waits) > LIMIT_S or failures
        else []
    )
