"""A room has an open invite to a server that has gone, and ours is restored.
In the control, that server runs.
"""

from tests.rigs.basics import until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member
from tests.rigs.web import call


@known_bug("dead-invitee-closes-registration")
def test_registration_works_once_it_is_reopened(world):
    far = world.cairn()
    world.start()
    home = world.blank().create()
    Member(home).room("private_chat", invite=[Member(far, "bob").id])
    home.must("backup", "--to", world.backups)
    if not CONTROL:
        far.stop()
    (new := world.restored(home)).must("user", "reopen-registration")
    wish = {"username": "newcomer", "auth": {"type": "m.login.dummy"}}
    bug_unless(until(lambda: call(new.port, "POST", "/register", wish)[0] == 200, 25, 2))
