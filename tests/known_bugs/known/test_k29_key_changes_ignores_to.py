"""`/keys/changes` ignores `to`, and leaves out a user whose devices changed in the range if they
left after it.

/keys/changes ignores `to`, so it reports who left later and leaves out whose keys changed in the
range. In the control: nothing happens after `to`.
"""

import time

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("sync-misses-news")
def test_k29_key_changes_ignores_to(world):
    home = world.cairn(shards=2, budget="1GB").start()
    alice, bob, carol = (Local(home, name) for name in ("alice", "bob", "carol"))
    room = alice.own_room(
        initial_state=[
            {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
        ]
    )
    for user in bob, carol:
        user.ok("POST", f"/join/{q(room.id)}", {})
    time.sleep(1)
    start = alice.sync_since()["next_batch"]
    bob.another_device()
    time.sleep(1)
    end = alice.sync_since(start)["next_batch"]
    if not CONTROL:
        carol.another_device()
        bob.ok("POST", f"/rooms/{q(room.id)}/leave", {})
        time.sleep(1)
    reply = alice.ok("GET", f"/keys/changes?from={q(start)}&to={q(end)}")
    print(f"expected: changed has {bob.id}. That it has more is not judged\ngot:      {reply}")
    bug_unless(bob.id in reply.get("changed", []))
