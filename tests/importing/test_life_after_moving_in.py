"""A server that has moved in can be rotated, moved on and restored like any other."""

from tests.move.moving_rig import tracebacks
from tests.rigs.basics import until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer


def test_passwords_and_rooms_outlast_a_rotation_a_move_and_a_restore(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    said = ada.say(room_id := ada.room())
    first = synapse.move()
    first.must("key", "rotate")

    second = synapse.standby("--engine", "rocksdb", "--budget", "5GB", takes_ports=False)
    first.must("move", "start", "--to", second.data)
    first.must("move", "cutover")
    assert until(lambda: ada.sees(room_id, said))
    first.stop()
    assert Member(second, "ada", login=True).sees(room_id, said)

    second.must("backup", "--to", world.backups)
    ada = Member(third := world.restored(second), "ada", login=True)
    assert ada.sees(room_id, said) and ada.say(room_id)
    third.must("verify")
    assert not any(map(tracebacks, (first, second, third)))
