"""A message that is compacted and then redacted is still sent in full by /sync and /messages, to
devices that never had it.
"""

import json
import time

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

SECRET = "the text to take back"


@known_bug("redacted-text-served", root=True)
def test_redacted_text_served_after_compaction(world):
    c = WiredCluster(world, nodes=1)
    ada, bob, eve = (User(c.nodes[0], name) for name in ("ada", "bob", "eve"))
    room = ada.room()
    for user in (bob, eve):
        user.ok("POST", f"/join/{q(room)}", {})

    def sync(user, since, limit=10):
        return user.ok(
            "GET",
            f"/sync?timeout=100&filter={q(json.dumps({'room': {'timeline': {'limit': limit}}}))}"
            + (f"&since={since}" if since else ""),
        )

    bob_at, eve_at = sync(bob, None, 50)["next_batch"], sync(eve, None, 2)["next_batch"]
    secret = ada.say(room, SECRET)
    for _ in range(8):
        ada.say(room)
    if not CONTROL:
        if (done := c.nodes[0].attempt("compact", "--room", room, "--keep-newest", 2, "--yes"))[0]:
            raise RuntimeError(f"compact: {done}")
        if (
            "coop.kettleworth.compacted"
            not in bob.answered("GET", f"/rooms/{q(room)}/event/{q(secret)}")[1]
        ):
            raise RuntimeError("the message was not compacted")
    ada.ok("PUT", f"/rooms/{q(room)}/redact/{q(secret)}/r", {})
    time.sleep(2)
    got = {"/sync": sync(bob, bob_at, 50)}
    before = sync(eve, eve_at, 2)["rooms"]["join"][room]["timeline"]["prev_batch"]
    got["/messages"] = eve.ok(
        "GET", f"/rooms/{q(room)}/messages?dir=b&limit=50&from={q(before)}&to={q(eve_at)}"
    )
    leaks = [name for name, reply in got.items() if SECRET in json.dumps(reply)]
    print(f"Asked 2 s after the redaction's 200. Expected the text in no reply, got it in {leaks}")
    bug_if(leaks)
