"""A receipt for a compacted message replaces the member's newer receipt, so others see them as
not having read.

A device that was away sends a receipt for an old message, after another device has read further.
"""

from tests.known_bugs.rigs.basics import q
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member, section


@known_bug("unread-counts")
def test_receipt_moves_back_to_compacted(world):
    server = world.cairn().start()
    alice, phone = Member(server, "alice"), Member(server, "bob")
    laptop, room = Member(server, "bob", login=True), alice.room()
    phone.join(room)
    old = alice.say(room, "old")
    for _ in range(40):
        alice.say(room)
    if not CONTROL:
        server.run("compact", "--room", room, "--keep-newest", "0")
    new = alice.say(room, "new")
    phone.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(new)}", {})
    laptop.ask("POST", f"/rooms/{q(room)}/receipt/m.read/{q(old)}", {})
    receipts = [
        e["content"]
        for e in section(alice.sync(), "join", room)["ephemeral"]["events"]
        if e["type"] == "m.receipt"
    ]
    at = [
        {old: "old", new: "new"}[event_id]
        for each in receipts
        for event_id, kinds in each.items()
        if phone.id in kinds.get("m.read", {})
    ]
    verdict("Alice sees Bob's receipt at ['new']", at, at == ["new"])
