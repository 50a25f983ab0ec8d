"""A password is changed between two backups, and `--at` picks the first.
The control restores the second.
"""

from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import PASSWORD, Member, sign_in


@known_bug("earlier-restore-revives-credentials")
def test_the_old_password_stays_dead(world):
    home = world.blank().create()
    alice = Member(home)
    home.must("backup", "--to", world.backups)
    (first,) = world.backups.glob("points/[!.]*")
    alice.ok("POST", "/account/password", {"new_password": "another long one", "auth": alice.proof})
    home.must("backup", "--to", world.backups)
    new = world.restored(home, *() if CONTROL else ("--at", first.name))
    verdict(403, got := sign_in(new, "alice", PASSWORD)[0], got == 403)
