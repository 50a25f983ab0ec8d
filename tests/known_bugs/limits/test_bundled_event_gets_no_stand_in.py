"""Scrollback from an old token gives a root with a reply that the device has not synced.
In the control it scrolls back from the end.
"""

from tests.client.test_answers_past_limits import pair
from tests.known_bugs.steps import in_thread, redact
from tests.rigs.basics import need, q
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import section

SHORT = {"room": {"timeline": {"limit": 2}}}


@known_bug("bundled-event-gets-no-stand-in", strict=False)
def test_it_hears_of_the_replys_redaction(cairn):
    writer, reader, room = pair(cairn)
    root, *_ = [writer.say(room) for _ in range(5)]
    back = section(reader.sync(filter=SHORT), "join", room)["timeline"]["prev_batch"]
    reply = writer.say(room, **in_thread(root))
    page = f"/rooms/{q(room)}/messages?dir=b&limit=20" + ("" if CONTROL else f"&from={q(back)}")
    need(reply in str(reader.ok("GET", page)), "the bundle")
    redact(writer, room, reply)
    for _ in range(4):
        writer.say(room)
    bug_unless(reply in str(reader.sync(filter=SHORT)))
