"""A stranger takes a lost account's name and stores account data. The account is locked, and its
owner, who gets it back, finds that data. In the control the stranger stores nothing.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import PASSWORD, Member


@known_bug("restored-accounts", slow=True)
def test_locked_name_keeps_account_data(world):
    old, peer = world.blank().create(), world.cairn().start()
    bob = Member(peer, "bob")
    old.must("backup", "--to", world.backups)
    Member(old, "carol").join(room := bob.room(), peer)

    new = world.restored(old)
    stranger = Member(new, "carol", "a stranger's")
    if not CONTROL:
        stranger.ignore(bob)
    stranger.try_join(room, peer)
    need(until(lambda: stranger.ask("GET", "/account/whoami")[0] == 401), "the lock")
    new.admin(
        "POST", f"/_synapse/admin/v1/reset_password/{q(stranger.id)}", {"new_password": PASSWORD}
    )
    owner = Member(new, "carol", login=True)
    status, data = owner.ask("GET", f"/user/{q(owner.id)}/account_data/m.ignored_user_list")
    verdict("nobody is ignored", data, status == 404)
