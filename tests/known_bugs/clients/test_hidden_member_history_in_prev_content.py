"""In a room whose history is hidden from newcomers, they read earlier display names and ban
reasons in the state's prev_content.

In a room whose history is for those who were joined, a newcomer reads earlier member events in
prev_content.
"""

import json

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member, Sliding, window

OLD_NAME, REASON, TOPIC = "A name that alice gave up", "why carol was banned", "an earlier topic"


@known_bug("hidden-content-leaks")
def test_hidden_member_history_in_prev_content(world):
    c = world.serve()
    alice, bob, carol = (Member(c, name) for name in ("alice", "bob", "carol"))
    room = alice.room(
        initial_state=[
            {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
        ]
    )

    def state(kind, key, content):
        return alice.ok("PUT", f"/rooms/{q(room)}/state/{kind}/{q(key)}", content)["event_id"]

    hidden = [state("m.room.topic", "", {"topic": TOPIC})]
    state("m.room.topic", "", {"topic": "now"})
    # The control has only the topic's past, which is kept from newcomers as it should be.
    if not CONTROL:
        hidden.append(
            state("m.room.member", alice.id, {"membership": "join", "displayname": OLD_NAME})
        )
        state("m.room.member", alice.id, {"membership": "join", "displayname": "Alice"})
        carol.do(room, "join")
        hidden.append(state("m.room.member", carol.id, {"membership": "ban", "reason": REASON}))
        alice.do(room, "unban", carol.id)
    bob.do(room, "join")
    alice.say(room)
    everything = window(10)
    everything["lists"]["all"]["required_state"] = [["*", "*"]]
    reads = {
        "/sync": bob.sync(),
        "lazy /sync": bob.sync(fresh=True, filter={"room": {"state": {"lazy_load_members": True}}}),
        "sliding sync": Sliding(bob, everything)(),
        "/state": bob.ok("GET", f"/rooms/{q(room)}/state"),
        "/members": bob.ok("GET", f"/rooms/{q(room)}/members"),
    }
    leaks = {
        name: found
        for name, reply in reads.items()
        if (found := [s for s in (OLD_NAME, REASON, TOPIC) if s in json.dumps(reply)])
    }
    print(
        "bob's /event for the replaced events:",
        [bob.ask("GET", f"/rooms/{q(room)}/event/{q(e)}")[0] for e in hidden],
    )
    print("expected: no reply to bob has content that was replaced before he joined")
    print(f"got: {leaks}")
    bug_if(leaks)
