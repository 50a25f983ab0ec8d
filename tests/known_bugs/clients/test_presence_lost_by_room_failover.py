"""After a room's shard fails over, members who go on syncing are missing from the presence of
first syncs, long past the promised two minutes.
"""

import itertools
import time

from tests.known_bugs.rigs.basics import NAME, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("stale-presence", strict=False, slow=True)
def test_presence_lost_by_room_failover(world):
    c = world.serve(nodes=3)
    nodes = c.nodes()
    doomed, front = nodes[2].name, c.address_of(nodes[0])
    time.sleep(3)
    owner = c.owners()
    name = next(f"alice{n}" for n in itertools.count() if owner(f"@alice{n}:{NAME}") != doomed)
    alice, bob = Member(front, name), Member(front, "bob")
    while owner(room := bob.room()) != doomed:
        pass
    alice.do(room, "join")

    def shown():
        alice.sync()
        found = [
            e["content"]
            for e in bob.sync(fresh=True).get("presence", {}).get("events", [])
            if e["sender"] == alice.id
        ]
        return found[-1]["presence"] if found else None

    assert until(lambda: shown() == "online", 15, 0.5)
    if not CONTROL:
        c.kill(nodes[2])
    time.sleep(10)
    until(lambda: shown() == "online", 140, 2)
    got = shown()
    print(
        "expected: alice, who syncs every 2 s, is online in bob's first sync again within two "
        "minutes of the failover"
    )
    print(
        f"got: {got or 'no presence for her after 150 s'}, while /presence says "
        f"{bob('GET', f'/presence/{q(alice.id)}/status')['presence']}"
    )
    bug_if(got != "online")
