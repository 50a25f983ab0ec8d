"""Past the anchor horizon a member cannot redact their own message, which other devices still
hold.
"""

import json
from types import SimpleNamespace

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.cuts import EXPIRING, compact, squeeze
from tests.known_bugs.rigs.graphs import MESSAGE, Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import text


@known_bug("horizon-redactions")
def test_k25_own_message_cannot_be_redacted(world):
    home = world.cairn(settings=EXPIRING, shards=2, budget="1GB").start()
    alice, bob = Local(home), Local(home, "bob")
    room = SimpleNamespace(id=alice.ok("POST", "/createRoom", {"preset": "public_chat"})["room_id"])
    bob.ok("POST", f"/join/{q(room.id)}", {})
    secret = bob.ok("PUT", f"/rooms/{q(room.id)}/send/{MESSAGE}/1", text("my address"))["event_id"]
    need(until(lambda: secret in json.dumps(alice.sync_since())), "the message")
    # The trigger: the anchors expire. In the control the room is only compacted.
    (compact if CONTROL else squeeze)(home, alice, (room, secret))
    since = alice.sync_since()["next_batch"]
    status, reply = bob.ask("PUT", f"/rooms/{q(room.id)}/redact/{q(secret)}/2", {})
    is_told = until(lambda: secret in json.dumps(alice.sync_since(since)), 3)
    print("expected: 200, and the other member's device is told")
    print(f"got:      {status} {reply.get('error', '')!r}, told: {is_told}")
    bug_unless(status == 200 and is_told)
