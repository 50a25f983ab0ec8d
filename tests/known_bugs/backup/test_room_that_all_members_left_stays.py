"""After a restore, a member is still in a room that they, the last of ours, left after the backup.

The peer shows a server with no member nothing, not even that leave. In the control another of our
members stays.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("restored-rooms")
def test_room_that_all_members_left_stays(world):
    old, peer = world.blank().create(), world.cairn().start()
    ada, zoe, bob = Member(old, "ada"), Member(old, "zoe"), Member(peer, "bob")
    room = bob.room()
    for member in (ada, zoe) if CONTROL else (ada,):
        member.join(room, peer)
    old.must("backup", "--to", world.backups)
    ada.do(room, "leave")
    need(until(lambda: bob.membership(room, ada.id) == "leave"), "the leave")
    world.restored(old)

    def rooms():
        return ada.ok("GET", "/joined_rooms")["joined_rooms"]

    has_left = until(lambda: not rooms(), 60 if CONTROL else 10)
    verdict([], rooms(), has_left)
