"""A member leaves an encrypted room after a device's last sync on Synapse, and before the move."""

from tests.rigs.basics import until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer


def test_the_device_is_told_of_those_who_share_no_room_now(world):
    synapse = OldServer(world).start()
    ada, gone, still = (Member(synapse, name) for name in ("ada", "gone", "still"))
    room, other = ada.room(), ada.room()
    for each in room, other:
        ada.put_state(each, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
        still.join(each)
    gone.join(room)
    ada.sync()
    for member in gone, still:
        member.do(room, "leave")
    synapse.move()
    left = until(lambda: ada.sync(timeout=1000).get("device_lists", {}).get("left"), 60)
    assert left == [gone.id]
