"""A user of an unknown server joins after the backup. Ours is restored, and our member speaks.
In the control, they join before the backup.
"""

from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member


@known_bug("restored-room-ignores-new-server")
def test_the_message_reaches_them(world):
    far = world.synapse(presence={"enabled": False})  # A Cairn soon speaks by itself.
    world.start()
    home = world.blank().create()
    alice, bob = Member(home), Member(far, "bob")
    room = alice.room()
    if CONTROL:
        bob.join(room, home)
    home.must("backup", "--to", world.backups)
    bob.join(room, home)
    before = alice.say(room)
    need(until(lambda: bob.sees(room, before), 60), "delivery")
    alice.server = world.restored(home, "--keep-sessions")
    after = alice.say(room)
    bug_unless(until(lambda: bob.sees(room, after), 25))
