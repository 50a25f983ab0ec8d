"""A device syncs, and ten messages follow. With no minimum age, the room is cut before its next
sync. In the control it syncs first.
"""

from tests.moderation.moderating import newcomer
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("readers-fall-behind-cuts", strict=False)
def test_a_member_who_is_online_gets_them_all(cairn):
    def read():
        return str(reader.sync(filter={"room": {"timeline": {"limit": 20}}}))

    host, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := host.room())
    reader.sync()
    said = [host.say(room) for _ in range(10)]
    got = read() if CONTROL else ""
    cairn.run("compact", "--room", room, "--keep-newest", "1")
    got += read() + str(reader.ok("GET", f"/rooms/{room}/messages?dir=b&limit=20"))
    bug_if([each for each in said if each not in got])
