"""A device reads a world-readable room before its member joins. In the control they join first."""

from tests.known_bugs.steps import redact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, q
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("outsider-misses-redaction")
def test_it_hears_of_the_redaction_once_it_has_joined(cairn):
    host, reader = newcomer(cairn), newcomer(cairn)
    room = host.room()
    host.put_state(room, "m.room.history_visibility", {"history_visibility": "world_readable"})
    reader.sync()
    if CONTROL:
        reader.join(room)
    said = host.say(room)
    need(said in str(reader.ok("GET", f"/rooms/{q(room)}/messages?dir=b")), "the preview")
    redact(host, room, said)
    reader.join(room)
    for _ in range(4):
        host.say(room)
    bug_unless(said in str(reader.sync(filter={"room": {"timeline": {"limit": 2}}})))
