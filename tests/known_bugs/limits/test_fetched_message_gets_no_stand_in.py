"""A device fetches a message, as after a push. In the control it also syncs it."""

from tests.client.test_answers_past_limits import pair
from tests.known_bugs.steps import redact
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("fetched-message-gets-no-stand-in")
def test_it_hears_of_the_redaction(cairn):
    writer, reader, room = pair(cairn)
    reader.sync()
    reader.ok("GET", f"/rooms/{q(room)}/event/{q(said := writer.say(room))}")
    if CONTROL:
        reader.sync()
    redact(writer, room, said)
    for _ in range(4):
        writer.say(room)
    bug_unless(said in str(reader.sync(filter={"room": {"timeline": {"limit": 2}}})))
