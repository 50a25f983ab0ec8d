"""A room gets its first topic after the backup, and a device syncs. The server is restored.
In the control the room had an older topic.
"""

from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import Member, section


@known_bug("client-keeps-lost-state")
def test_the_device_loses_the_topic_too(world):
    def follow():
        news = section(alice.sync(), "join", room)
        for event in news["state"]["events"] + news["timeline"]["events"]:
            held[event["type"]] = event["content"]

    alice, held = Member(home := world.blank().create()), {}
    room = alice.room(**({"topic": "old"} if CONTROL else {}))
    home.must("backup", "--to", world.backups)
    alice.put_state(room, "m.room.topic", {"topic": "lost"})
    follow()
    alice.server = world.restored(home, "--keep-sessions")
    follow()
    bug_if(held["m.room.topic"].get("topic") == "lost")
