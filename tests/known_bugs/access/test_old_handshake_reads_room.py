"""A banned server that repeats its old `send_knock` or `send_join` is told the room's current
name, topic and servers.
"""

import json
import time

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("hidden-content-leaks")
def test_old_handshake_reads_room(world):
    cairn = world.serve(RATE_LIMITS)
    alice, peer, newcomer, wrong = (
        Member(cairn, "alice"),
        Guest(world, cairn),
        Guest(world, cairn),
        [],
    )
    room = alice.room(
        "private_chat",
        "11",
        name="old name",
        initial_state=[{"type": "m.room.join_rules", "content": {"join_rule": "knock"}}],
    )
    knock = peer.handshake(room, "knock")
    alice.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": peer.user})
    join = peer.handshake(room)
    alice.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": peer.user})
    alice.put_state(room, "m.room.join_rules", {"join_rule": "invite"})
    alice.put_state(room, "m.room.name", {"name": "SECRET name"})
    alice.put_state(room, "m.room.topic", {"topic": "SECRET topic"})
    alice.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": newcomer.user})
    newcomer.handshake(room)
    if CONTROL:  # The same handshakes, but as new events.
        time.sleep(0.01)
        knock, join = peer.finish(knock[1], 11), peer.finish(join[1], 11)
    status, reply = peer.shake(room, "knock", *knock)
    leaked = [e["content"] for e in reply.get("knock_room_state", []) if "SECRET" in json.dumps(e)]
    print(f"send_knock after the ban: expected nothing set after the ban, got {status} {leaked}")
    if leaked:
        wrong.append(
            "a repeated send_knock gives a banned server the room's current name and topic"
        )
    status, reply = peer.shake(room, "join", *join, "?omit_members=true")
    print(
        f"send_join after the ban: expected no word of {newcomer.name}, got {status} "
        f"{reply.get('servers_in_room')}"
    )
    if newcomer.name in json.dumps(reply):
        wrong.append(
            "a repeated send_join gives a banned server the servers that are in the room now"
        )
    bug_if(wrong)
