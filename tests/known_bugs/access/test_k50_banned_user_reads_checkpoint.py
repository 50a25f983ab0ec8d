"""A banned user is given a checkpoint with the ID of a later event and the room's later counts."""

import json

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("checkpoint-after-ban")
def test_k50_banned_user_reads_checkpoint(world):
    cairn = world.serve(RATE_LIMITS | {"history.min_age": "0s"})
    alice, mallory = Member(cairn, "alice"), Member(cairn, "mallory")
    room = alice.room("private_chat", "11", invite=[mallory.id])
    mallory.ok("POST", f"/rooms/{q(room)}/join", {})
    for _ in range(5):
        alice.say(room, "before")
    alice.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": mallory.id})
    later = [alice.say(room, "after the ban") for _ in range(20)]
    if not CONTROL:
        code, said = cairn.attempt("compact", "--room", room, "--keep-newest", "2", "-y")
        assert code == 0, said
    wrong = []
    for name, path in [
        ("/messages", f"/rooms/{q(room)}/messages?dir=b&limit=50"),
        ("/sync", "/sync?filter=" + q('{"room":{"include_leave":true}}')),
    ]:
        status, reply = mallory.ask("GET", path)
        leaked = [i for i in later if i in json.dumps(reply)]
        print(
            f"{name} for the banned user: expected no ID of an event after the ban, got "
            f"{status} with {leaked}"
        )
        if leaked:
            wrong.append(f"{name} names events from after the ban")
            print("  ", {k: v for k, v in reply.items() if "compact" in k})
    bug_if(wrong)
