"""A room leaves a sliding window, and a message that the device holds is redacted and compacted.

The room returns with no word of that. In the control it stays in the window.
"""

from tests.known_bugs.rigs.basics import need, q
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member, Sliding, window


@known_bug("horizon-redactions")
def test_returning_room_lacks_a_redaction(world):
    home = world.cairn(shards=2).start()
    ada = Member(home)
    other, room = ada.room(), ada.room()
    secret, connection = ada.say(room, "my address"), Sliding(ada, window(2 if CONTROL else 1))
    need(connection()["rooms"][room]["timeline"][-1]["event_id"] == secret, "the message")
    ada.say(other)
    need(other in connection()["rooms"], "the window's move")
    ada.ok("PUT", f"/rooms/{q(room)}/redact/{q(secret)}/1", {})
    for body in "abc":
        ada.say(room, body)
    home.run("compact", "--room", room, "--keep-newest", "0")
    told = [e["redacts"] for e in connection()["rooms"][room]["timeline"] if "redacts" in e]
    verdict([secret], told, told == [secret])
