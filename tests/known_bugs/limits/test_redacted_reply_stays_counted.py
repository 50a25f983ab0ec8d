"""The first of a thread's two replies is compacted, and then redacted. The root is pinned.
The control has no cut.
"""

from tests.known_bugs.steps import compact, in_thread, redact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("redacted-reply-stays-counted")
def test_the_thread_has_one_reply(cairn):
    writer = newcomer(cairn)
    root = writer.say(room := writer.room())
    writer.put_state(room, "m.room.pinned_events", {"pinned": [root]})
    first = writer.say(room, **in_thread(root))
    for _ in range(8):
        writer.say(room)
    writer.say(room, **in_thread(root))
    if not CONTROL:
        compact(cairn, room, 3)
    redact(writer, room, first)
    event = writer.ok("GET", f"/rooms/{q(room)}/event/{q(root)}")
    verdict(1, got := event["unsigned"]["m.relations"]["m.thread"]["count"], got == 1)
