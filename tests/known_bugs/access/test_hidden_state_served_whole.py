"""The federation's `/state` gives a server the whole of state events that history visibility
hides from it.

A server joins a room whose history is for those who were joined, and asks /state at an event from
before its join.
"""

import json

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest, id_of
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("hidden-content-leaks")
def test_hidden_state_served_whole(world):
    cairn = world.serve(RATE_LIMITS)
    alice, peer = Member(cairn, "alice"), Guest(world, cairn)
    room = alice.room(
        "private_chat",
        "11",
        initial_state=[
            {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
        ],
    )
    topic = alice.put_state(room, "m.room.topic", {"topic": "SECRET topic"})
    alice.put_state(room, "org.example.note", {"note": "SECRET note"})
    old = alice.say(room, "SECRET message")
    alice.put_state(room, "m.room.topic", {"topic": "welcome"})
    alice.put_state(room, "org.example.note", {})
    alice.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": peer.user})
    join, _ = peer.handshake(room)
    status, history = peer.ask("GET", f"/v1/backfill/{q(room)}?v={q(join)}&limit=100")
    assert status == 200 and old in [id_of(p, 11) for p in history["pdus"]], (
        "the server learns the old IDs from /backfill"
    )
    answers = {
        "/backfill": history,
        "/event of the old topic": peer.ask("GET", f"/v1/event/{q(topic)}")[1],
        "/state": peer.ask("GET", f"/v1/state/{q(room)}?event_id={q(join if CONTROL else old)}")[1],
    }
    wrong = []
    for name, answer in answers.items():
        leaked = [
            p["content"]
            for p in answer.get("pdus", []) + answer.get("auth_chain", [])
            if "SECRET" in json.dumps(p)
        ]
        print(f"{name}: expected nothing that was replaced before the join, got {leaked}")
        if leaked:
            wrong.append(f"{name} serves hidden state whole")
    bug_if(wrong)
