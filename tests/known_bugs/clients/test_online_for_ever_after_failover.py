"""A user whose own shard fails over within five minutes of their last sync stays online for
everyone else.

A user stops syncing, and the node of their own shard dies within five minutes. They stay online.
Takes up to 7 minutes.
"""

import itertools
import time

from tests.known_bugs.rigs.basics import NAME, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import shard_of


@known_bug("stale-presence", strict=False, slow=True)
def test_online_for_ever_after_failover(world):
    c = world.serve(nodes=3)
    nodes = c.nodes()
    doomed, front = nodes[2].name, c.address_of(nodes[0])
    time.sleep(3)
    owner = c.owners()
    name = next(f"alice{n}" for n in itertools.count() if owner(f"@alice{n}:{NAME}") == doomed)
    alice, bob = Member(front, name), Member(front, "bob")
    while owner(room := bob.room()) == doomed:
        pass
    alice.do(room, "join")
    told = ["offline"]

    def states(reply):
        return [
            e["content"]["presence"]
            for e in reply.get("presence", {}).get("events", [])
            if e["sender"] == alice.id
        ]

    def read(timeout):
        told.extend(states(bob.sync(timeout)))
        return told[-1]

    read(0)
    alice.sync()  # Her last.
    stopped = time.monotonic()
    assert until(lambda: read(3000) == "online", 15, 0)
    if not CONTROL:
        c.kill(nodes[2])
    owners = set()

    def is_offline():
        if CONTROL and (placement := c.status().get("placement")):
            owners.add(placement[shard_of(alice.id)]["owner"])
        return read(15000) == "offline"

    until(is_offline, 380, 0)
    # On a starved machine, or when the cluster evens out its load, her shard can change hands with
    # no kill.
    assert told[-1] == "offline" or owners <= {doomed}, f"not a control: her shard was on {owners}"
    fresh = (states(bob.sync(fresh=True)) or ["offline"])[-1]
    print(
        "expected: alice is offline for bob after the failover, or at the latest 5.5 minutes "
        "after her last sync"
    )
    print(
        f"got: after {time.monotonic() - stopped:.0f} s bob's running sync has her {told[-1]}, "
        f"a first sync has her {fresh}, "
        f"and /presence says {bob('GET', f'/presence/{q(alice.id)}/status')['presence']}"
    )
    bug_if("online" in (told[-1], fresh))
