"""A member leaves an encrypted room after a device's last sync on Synapse, and before the move.
In the control, they leave after the device's first sync on Cairn.
"""

from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer


@known_bug("synapse-token-misses-departures")
def test_the_device_is_told(world):
    ada, bob = Member(synapse := OldServer(world).start(), "ada"), Member(synapse, "bob")
    ada.put_state(room := ada.room(), "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
    bob.join(room)
    if CONTROL:
        synapse.move()
    ada.sync()
    bob.do(room, "leave")
    if not CONTROL:
        synapse.move()
    bug_unless(bob.id in ada.sync(timeout=10_000).get("device_lists", {}).get("left", ()))
