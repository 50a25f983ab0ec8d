"""One room's events wait for a parent until their origin's share is full, and then nothing more
comes from that origin, in any room.

One room's events wait for a parent until their origin's share is full, and then nothing more comes
from that origin. In the control: it gives the parent.
"""

import os
import time

from tests.known_bugs.rigs.basics import b64, count, until
from tests.known_bugs.rigs.graphs import Federation, Graph, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("full-share-blocks-peer", slow=True)
def test_k35_stuck_room_blocks_whole_server(world):
    home = world.cairn(budget="100MB", shards=2).start()
    remote, alice = Federation(world, home), Local(home)
    peer = remote.peer()
    stuck, healthy = Graph(peer), Graph(peer)
    alice.join(stuck)
    alice.join(healthy)
    parent = stuck.say(stuck.admin, "never sent")
    if not CONTROL:
        stuck.withheld.add(parent)
        peer.lacks.add(parent)
    queue = []
    for _n in range(120):
        queue.append(event_id := stuck.say(stuck.admin, b64(os.urandom(6000))))
        if not CONTROL:
            peer.lacks.add(event_id)
            stuck.withheld.add(event_id)
    pdus = [stuck.events[each] for each in queue] + [
        healthy.events[news := healthy.say(healthy.admin, "in another room")]
    ]
    # As the specification says, a transaction is repeated until it gets a 200, and none is sent
    # before that.
    for start in range(0, len(pdus), 5):
        number, statuses = next(count), []
        is_taken = until(
            lambda: (
                statuses.append(peer.transaction(pdus[start : start + 5], number=number)[0])
                or statuses[-1] == 200
                or time.sleep(5)
            ),
            120,
        )
        if not is_taken:
            print(
                f"after {start} events, one transaction got {len(statuses)} times "
                f"{set(statuses)} in 120 s"
            )
            break
    is_shown = bool(until(lambda: alice.sees(healthy, news), 5))
    print("expected: the message in the other room arrives\ngot:      it arrived:", is_shown)
    bug_unless(is_shown)
