"""A user who is invited to an encrypted room adds a device. The two servers share no joined room.
In the control, that user has joined.
"""

from tests.client.test_devices_of_invitees import ENCRYPTED
from tests.membership.test_servers_agree import agree, members
from tests.rigs.basics import until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("invitees-devices-can-be-missed")
def test_the_inviter_hears_of_it(world):
    home, far = world.cairn(), world.cairn()
    world.start()
    host, guest = members(home, far)
    room = host.room(initial_state=ENCRYPTED, invite=[guest.upload_keys().id])
    agree(guest, host, room, "invite")
    if CONTROL:
        guest.join(room, home)
    host.devices_of(guest.id)
    host.sync()
    host.sync(2000)
    guest.another_device().upload_keys()
    bug_unless(until(lambda: guest.id in str(host.sync(1000).get("device_lists")), 10))
