"""Anyone can write state into a private room of version 1 to 5: a local user who knows only its
ID, or a banned server, which can fill the whole budget that way.
"""

import os

from tests.known_bugs.rigs.basics import NAME, b64, canon, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest, id_of
from tests.known_bugs.rigs.servers import RATE_LIMITS


@known_bug("unchecked-aliases")
def test_outsider_writes_into_old_room(world):
    cairn = world.serve(RATE_LIMITS, budget="200MB", shards=4)
    alice, peer, wrong = Member(cairn, "alice"), Guest(world, cairn), []
    version = 6 if CONTROL else 5
    room = alice.room("private_chat", str(version))
    mallory = Member(cairn, "mallory")
    status, _ = mallory.ask(
        "PUT",
        f"/rooms/{q(room)}/state/m.room.aliases/{NAME}",
        {"aliases": [], "body": "written by an outsider"},
    )
    is_shown = any(e["sender"] == mallory.id for e in alice.messages(room))
    print(
        f"A local user who was never invited sets state: expected 403, got {status}; shown to "
        f"alice: {is_shown}"
    )
    if status == 200:
        wrong.append("a local user wrote into a private room that they were never in")
    alice.ok("POST", f"/rooms/{q(room)}/invite", {"user_id": peer.user})
    invite = peer.pdus[0]  # All that the server ever learns of the room.
    alice.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": peer.user})
    since = alice.ok("GET", "/sync")["next_batch"]
    create = alice.state_ids(room)["m.room.create", ""]
    assert create in invite["auth_events"]
    parent, depth, taken = id_of(invite, version), invite["depth"], 0
    for n in range(300):
        content = {"aliases": [b64(os.urandom(45_000))], "body": "written by an outsider"}
        depth += 1
        parent, pdu = peer.finish(
            {
                "type": "m.room.aliases",
                "state_key": peer.name,
                "sender": peer.user,
                "room_id": room,
                "content": content,
                "prev_events": [parent],
                "auth_events": [create],
                "depth": depth,
            },
            version,
        )
        status, reply = peer.transaction([pdu])
        if status != 200 or reply["pdus"].get(parent):
            print(f"Event {n} is refused: {status} {reply}")
            break
        taken += len(canon(pdu))
    print(
        f"Stored for the outsider: expected at most all strangers' share, 1% of 200 MB; got "
        f"{taken / 1e6:.1f} MB"
    )
    if taken > 2e6:
        wrong.append(
            f"{taken / 1e6:.1f} MB of an outsider's state events were taken, and counted "
            f"against no share"
        )
    timeline = (
        alice.ok("GET", f"/sync?since={q(since)}")
        .get("rooms", {})
        .get("join", {})
        .get(room, {})
        .get("timeline", {})
        .get("events", [])
    )
    shown = [e for e in timeline if e["sender"] == peer.user]
    print(f"In alice's /sync: expected no event from the banned user, got {len(shown)}")
    if shown:
        wrong.append("members are shown events from a banned user who was never in the room")
    bug_if(wrong)
