"""A restored server cannot send to one that joined after the backup, until that one speaks."""

import shutil

from tests.rigs.basics import until
from tests.rigs.members import Member


def test_cairn_mends_that_when_it_speaks_and_synapse_does_no_better_before(world):
    far, other = (world.synapse(presence={"enabled": False}) for _ in range(2))
    world.start()
    home = world.blank().create()
    alice, ada, bob = Member(home), Member(other, "ada"), Member(far, "bob")
    rooms = {member: member.room() for member in (alice, ada)}
    home.must("backup", "--to", world.backups)
    other.stop()
    copy = shutil.copytree(data := other.directory / "data", world.root / "copy")
    other.start()
    for member, room in rooms.items():
        bob.join(room, member.server)
        lost = member.say(room)
        assert until(lambda room=room, lost=lost: bob.sees(room, lost), 60)
    other.stop()
    shutil.rmtree(data)
    copy.rename(data)
    other.start()
    alice.server = world.restored(home, "--keep-sessions")

    said = {member: member.say(room) for member, room in rooms.items()}
    bob.join(elsewhere := ada.room(), other)
    later = ada.say(elsewhere)
    assert until(lambda: bob.sees(elsewhere, later), 60)
    assert not bob.sees(rooms[ada], said[ada])

    bob.say(rooms[alice])
    assert until(lambda: bob.sees(rooms[alice], said[alice]), 90)
