"""After a restore, a stranger registers a lost account's name, and joins a private room to which
that account had been invited.

No event that the account sent is in that room, so nothing shows that the name had an owner. In the
control the backup has the account.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("restored-accounts")
def test_lost_name_brings_its_invites(world):
    old, peer = world.blank().create(), world.cairn().start()
    ada, bob = Member(old, "ada"), Member(peer, "bob")
    room = bob.room("private_chat")
    if not CONTROL:
        old.must("backup", "--to", world.backups)
    carol = Member(old, "carol")
    bob.do(room, "invite", carol.id)
    need(until(lambda: room in carol.invites()), "the invite")
    if CONTROL:
        old.must("backup", "--to", world.backups)

    world.restored(old)
    wish = {"username": "carol", "password": "a stranger's", "auth": {"type": "m.login.dummy"}}
    status, reply = ada.patiently("POST", "/register", wish, seconds=30)
    if status == 200:
        carol.token = reply["access_token"]
        carol.try_join(room, peer)
    membership = bob.membership(room, carol.id)
    verdict("invite", membership, membership == "invite")
