"""A repeated redaction gets its 200 while a cut-off front still serves the text.

A front is cut off from a room's owner. A repeat of a redaction gets its 200 at once, and that front
still serves the text.
"""

import json
import time

from tests.known_bugs.rigs.basics import count, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.namespaces import User, WiredCluster

SECRET = "the text to take back"


def attempt(c, number):
    owner_of = c.owners()
    ada = User(c.nodes[0], f"ada{number}")
    room = ada.room()
    ada.server = owner = owner_of(room)
    bob = next(
        u
        for u in (User(owner, f"bob{next(count)}") for _ in range(60))
        if owner_of(u.id) is not owner
    )
    bob.server = front = owner_of(bob.id)
    bob.ok("POST", f"/join/{q(room)}", {})

    def sync(since):
        return bob.ok(
            "GET",
            f"/sync?timeout=100&filter={q(json.dumps({'room': {'timeline': {'limit': 1}}}))}"
            + (f"&since={since}" if since else ""),
        )

    since, secret = sync(None)["next_batch"], ada.say(room, SECRET)
    ada.say(room)
    time.sleep(0.3)
    page = f"/rooms/{q(room)}/messages?dir=b&to={q(since)}&from=" + q(
        sync(since)["rooms"]["join"][room]["timeline"]["prev_batch"]
    )
    if SECRET not in json.dumps(bob.ok("GET", page)):
        raise RuntimeError("the page lacks the message")
    owner.ignore(front)
    front.ignore(owner)
    request = "PUT", f"/rooms/{q(room)}/redact/{q(secret)}/r", {}
    if not CONTROL:
        ada.once(*request, timeout=0.2)  # The connection is lost.
    ada.ok(*request)
    is_served = SECRET in json.dumps(bob.ok("GET", page))
    owner.ignore()
    front.ignore()
    print(
        f"attempt {number}: a page asked for after the redaction's 200: expected no text, got "
        f"{'the text' if is_served else 'none'}"
    )
    c.wait()
    return is_served


@known_bug("redacted-text-served", strict=False, root=True)
def test_repeated_redaction_answers_early(world):
    c = WiredCluster(world)
    bug_if(any(attempt(c, number) for number in range(3)))
