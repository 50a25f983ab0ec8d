"""A member reads 205 threads of a room, and makes a first sync. The control has 199."""

from tests.known_bugs.steps import in_thread
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import section


@known_bug("old-thread-receipts-vanish")
def test_it_has_all_their_receipts(cairn):
    writer, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := writer.room())
    roots = [writer.say(room) for _ in range(199 if CONTROL else 205)]
    for root in roots:
        reply = writer.say(room, **in_thread(root))
        reader.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(reply)}", {"thread_id": root})
    events = section(reader.sync(), "join", room)["ephemeral"]["events"]
    got = sum(len(event["content"]) for event in events if event["type"] == "m.receipt")
    verdict(len(roots), got, got == len(roots))
