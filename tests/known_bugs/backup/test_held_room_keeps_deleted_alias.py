"""While a restored room holds sends, deleting its alias gets a 200, but the room goes on
advertising that alias, which anyone can then take.

The room's peer is away, so the hold lasts a minute. In the control the room has no peer.
"""

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest


@known_bug("restore-hold", strict=False, slow=True)
def test_held_room_keeps_deleted_alias(world):
    old = world.blank().create()
    ada, peer = Member(old, "ada"), Guest(world, old)
    room = ada.room(room_alias_name="club")
    if not CONTROL:
        peer.handshake(room)
    old.must("backup", "--to", world.backups)
    peer.is_down = True
    world.restored(old)
    ada.ok("DELETE", "/directory/room/" + q(f"#club:{old.server_name}"))
    ada.say(room, "once the hold is over")

    def advertised():
        return ada.state_content(room, "m.room.canonical_alias").get("alias")

    is_gone = until(lambda: not advertised(), 5)
    verdict(None, advertised(), is_gone)
