"""A remote receipt gets a 200 and is dropped, if its reader's join waits and the origin's inbox
share is full.

A remote receipt gets a 200 and is dropped, if its reader's join waits and the origin's inbox share
is full. One shard: with more, a lone origin is refused 1 MiB before the class is full, and its
receipts still fit. In the control: the share is not filled.
"""

import os

from tests.known_bugs.rigs.basics import b64, need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Resident


@known_bug("early-receipts")
def test_k9_early_receipt_dropped(world):
    home = world.cairn(shards=1, budget="1GB")
    peer = Resident(world, home)
    world.start()
    alice = Member(home, "alice")
    room = peer.join(alice.room())
    target = alice.say(room.id, "read me")

    def say(size):
        return room.add(peer.signer, peer.user, "m.room.message", {"body": b64(os.urandom(size))})

    withheld, readers = say(1), [f"@reader{number}:{peer.name}" for number in range(45)]
    joins = [
        room.add(peer.signer, reader, "m.room.member", {"membership": "join"}, reader)
        for reader in readers
    ]
    need(
        peer.transaction([join.pdu for join in joins])[0] == 200,
        "the joins, which wait for their parent",
    )
    tip = joins[-1]
    for size in () if CONTROL else (45_000, 4000, 300, 1):
        for _ in range(2000):
            event = room.build(
                peer.signer,
                peer.user,
                "m.room.message",
                {"body": b64(os.urandom(size))},
                parents=[tip],
            )
            if not until(lambda: peer.transaction([event.pdu])[0] == 200, 1):
                break
            tip = event
        else:
            need(False, "a full share")
    print("events that wait in the inbox:", tip.depth - withheld.depth)
    content = {
        room.id: {
            "m.read": {reader: {"event_ids": [target], "data": {"ts": 1}} for reader in readers}
        }
    }
    status, _ = peer.transaction(edus=[{"edu_type": "m.receipt", "content": content}])
    if status != 200:
        verdict("the receipts, or a refusal", status, status == 429)
        return
    need(peer.transaction([withheld.pdu])[0] == 200, "the parent")
    need(until(lambda: alice.membership(room.id, readers[-1]) == "join", 60), "the joins")

    def seen():
        events = alice.sync_since()["rooms"]["join"][room.id].get("ephemeral", {}).get("events", [])
        return {
            user
            for event in events
            if event["type"] == "m.receipt"
            for user in event["content"].get(target, {}).get("m.read", {})
        }

    until(lambda: seen() >= set(readers), 20, 1)
    verdict("45 receipts", len(got := seen() & set(readers)), len(got) == 45)
