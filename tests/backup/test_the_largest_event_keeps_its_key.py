"""A key that is newer than the backup signs one event, of the largest size. The peer is a Cairn."""

from tests.rigs.basics import q, until
from tests.rigs.members import Member


def test_the_restore_gets_it_back(world):
    far = world.cairn()
    world.start()
    home = world.blank().create()
    alice, bob = Member(home), Member(far, "bob")
    bob.join(room := alice.room(), home)
    home.must("backup", "--to", world.backups)
    home.must("key", "rotate")
    path = f"/rooms/{q(room)}/state/large/"
    any(alice.ask("PUT", path, {"text": "x" * size})[0] == 200 for size in range(65_536, 0, -50))
    assert until(lambda: bob.ask("GET", path)[0] == 200, 60)
    alice.server = world.restored(home, "--keep-sessions")
    assert until(lambda: alice.ask("GET", path)[0] == 200, 60)
