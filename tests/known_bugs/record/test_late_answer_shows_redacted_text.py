"""A sync gives a redacted message's text to a device that never had it, from a shard's answer
that the front kept since before the redaction.

A shard answers a sync too late for its reply, and the front keeps the answer. The next sync gets
it, though a message in it was redacted since.
"""

import json
import threading
import time

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

SECRET = "the text to take back"


def attempt(c, number):
    owner_of = c.owners()
    ada = User(c.nodes[0], f"ada{number}")
    room = ada.room()
    owner = owner_of(room)
    bob = next(
        u
        for u in (User(owner, f"bob{next(count)}") for _ in range(60))
        if owner_of(u.id) is not owner
    )
    bob.server = owner_of(bob.id)
    bob.ok("POST", f"/join/{q(room)}", {})

    def sync(since):
        return bob.ok("GET", "/sync?timeout=100" + (f"&since={since}" if since else ""))

    since = sync(sync(None)["next_batch"])["next_batch"]

    def redact(event):
        return ada.ok("PUT", f"/rooms/{q(room)}/redact/{q(event)}/r", {})

    secret = ada.say(room, SECRET)
    redact(ada.say(room))  # This sends Bob's next sync to the room's shard.
    if not CONTROL:
        owner.pause()
        waking = threading.Timer(1, owner.resume)
        waking.start()
        reply = sync(since)
        waking.join()
        if SECRET in json.dumps(reply):
            return print(f"attempt {number}: Bob got the message in time")
        since = reply["next_batch"]
        time.sleep(1)
    redact(secret)
    time.sleep(3)
    got = json.dumps(sync(since))
    print(
        f"attempt {number}: a sync begun 3 s after the redaction's 200: expected no text, got "
        f"{'the text' if SECRET in got else 'none'}; it has the event: {secret in got}"
    )
    c.wait()
    return SECRET in got


@known_bug("redacted-text-served", strict=False, root=True)
def test_late_answer_shows_redacted_text(world):
    c = WiredCluster(world)
    bug_if(any(attempt(c, number) for number in range(3)))
