"""A key that is newer than the backup signs one event, of the largest size. The peer is a Cairn.
In the control, the backup has that key.
"""

from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member


@known_bug("largest-events-lose-their-key")
def test_the_restore_gets_it_back(world):
    far = world.cairn()
    world.start()
    home = world.blank().create()
    alice, bob = Member(home), Member(far, "bob")
    bob.join(room := alice.room(), home)
    steps = [("backup", "--to", world.backups), ("key", "rotate")]
    for step in steps[::-1] if CONTROL else steps:
        home.must(*step)
    path = f"/rooms/{q(room)}/state/large/"
    any(alice.ask("PUT", path, {"text": "x" * size})[0] == 200 for size in range(65_536, 0, -50))
    need(until(lambda: bob.ask("GET", path)[0] == 200, 60), "delivery")
    alice.server = world.restored(home, "--keep-sessions")
    bug_unless(until(lambda: alice.ask("GET", path)[0] == 200, 25))
