"""Between two backups an account with no account data is closed, and reopened for someone else.
`--at` picks the first. The control restores the second.
"""

from tests.backup.test_an_earlier_backup_gets_newer_credentials import back_up, reopen_for_another
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import Member


@known_bug("reopened-account-inherits-rooms")
def test_the_new_holder_is_in_no_room(world):
    home = world.blank().create()
    (alice := Member(home)).room("private_chat")
    first = back_up(world, home)
    heir = reopen_for_another(home, alice, False)
    need(until(lambda: not heir.ok("GET", "/joined_rooms")["joined_rooms"], 60), "the leave")
    back_up(world, home)
    world.restored(home, "--keep-sessions", *() if CONTROL else ("--at", first.name))
    bug_if(heir.answered("GET", "/joined_rooms")[1].get("joined_rooms"))
