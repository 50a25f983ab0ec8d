"""A device that is offline until a redaction is compacted is never told of it.

In the control: no cut.
"""

import json

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("horizon-redactions")
def test_offline_device_misses_compacted_redaction(world):
    home = world.cairn(shards=2, budget="1GB").start()
    alice, bob = Local(home), Local(home, "bob")
    room = alice.own_room()
    bob.ok("POST", f"/join/{q(room.id)}", {})
    secret = alice.post(room, "my address")
    need(until(lambda: secret in json.dumps(bob.sync_since())), "the message")
    since = bob.sync_since()["next_batch"]
    alice.ok("PUT", f"/rooms/{q(room.id)}/redact/{q(secret)}/1", {})
    for number in range(5):
        alice.post(room, f"later {number}")
    if not CONTROL:
        home.run("compact", "--keep-newest", "1")
    home.stop()
    home.start()  # A front would still have the redaction in its memory.
    told = [bob.sync_since(since), bob.ok("GET", f"/rooms/{q(room.id)}/messages?dir=b&limit=50")]
    bug_unless(secret in json.dumps(told))
