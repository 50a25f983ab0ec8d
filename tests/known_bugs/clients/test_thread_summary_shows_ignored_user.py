"""A thread's summary shows an ignored user's reply as latest_event, and counts it."""

import json

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window

ABUSE = "from the ignored user"


@known_bug("ignored-users-shown")
def test_thread_summary_shows_ignored_user(world):
    c = world.serve()
    alice, bob, eve = (Member(c, name) for name in ("alice", "bob", "eve"))
    room = alice.room()
    bob.do(room, "join")
    eve.do(room, "join")
    bob.ok(
        "PUT",
        f"/user/{q(bob.id)}/account_data/m.ignored_user_list",
        {"ignored_users": {eve.id: {}}},
    )
    root = bob.say(room, "root")
    in_thread = {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}
    alice.say(room, "a reply", **in_thread)
    eve.say(room, ABUSE, **({} if CONTROL else in_thread))
    v1 = f"/_matrix/client/v1/rooms/{q(room)}"
    reads = {
        "/sync": bob.sync(),
        "sliding sync": Sliding(bob, window(10))(),
        "/messages": bob.ok("GET", f"/rooms/{q(room)}/messages?dir=b"),
        "/event": bob.ok("GET", f"/rooms/{q(room)}/event/{q(root)}"),
        "/context": bob.ok("GET", f"/rooms/{q(room)}/context/{q(root)}"),
        "/threads": bob.ok("GET", f"{v1}/threads"),
        "/relations": bob.ok("GET", f"{v1}/relations/{q(root)}"),
    }
    leaks = [name for name, reply in reads.items() if ABUSE in json.dumps(reply)]
    thread = reads["/event"]["unsigned"]["m.relations"]["m.thread"]
    print(f"expected: count 1, latest_event from {alice.id}, and eve's text in no reply to bob")
    print(
        f"got: count {thread['count']}, latest_event from {thread['latest_event']['sender']}, "
        f"and eve's text in {leaks}"
    )
    bug_if(bool(leaks) or thread["count"] != 1)
