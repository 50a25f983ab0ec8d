"""A first sync that needs over 50 s gets a 429, and each retry starts from nothing.

The shard worker gets a fortieth of a core, so that 3,000 rooms are enough. The control: all of it.
"""

from tests.known_bugs.rigs.basics import need, parallel
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.starving import starved

ROOMS, TRIES = 3000, 4


@known_bug("heavy-requests", slow=True, strict=False)
def test_slow_first_sync_starts_over(world):
    server = world.serve(shards=4)
    alice, bob = Member(server), Member(server, "bob")
    rooms = set(parallel(lambda _: alice.room(), range(ROOMS)))
    bob.room()
    server.stop()
    server.up()
    if not CONTROL:
        world.cleanups.enter_context(starved(*server.workers("shard_worker")))
    statuses = []
    while len(statuses) < TRIES and 200 not in statuses:
        status, reply = alice.ask("GET", "/sync", timeout=300)
        statuses.append(status)
    need(bob.sync()["rooms"]["join"], "a small first sync, which shows that the server serves")
    need(status != 200 or reply["rooms"]["join"].keys() == rooms, "every room")
    verdict("a 200 in the end", statuses, status == 200)
