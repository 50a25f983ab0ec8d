"""After a restore, a stranger registers a lost account's name and reads its private room, though
that room was shared before the backup.

The only member that the backup knows has since left, so the peer does not say what was missed, and
the room counts as caught up. In the control that member stays.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("restored-accounts", strict=False)
def test_lost_name_is_free_once_old_members_left(world):
    old, peer = world.blank().create(), world.cairn().start()
    ada, bob = Member(old, "ada"), Member(peer, "bob")
    room = bob.room("private_chat")
    bob.do(room, "invite", ada.id)
    ada.join(room, peer)
    old.must("backup", "--to", world.backups)
    carol = Member(old, "carol")
    bob.do(room, "invite", carol.id)
    need(until(lambda: room in carol.invites()), "the invite")
    carol.join(room, peer)
    need(until(lambda: bob.membership(room, carol.id) == "join"), "the join")
    if not CONTROL:
        ada.do(room, "leave")
        need(until(lambda: bob.membership(room, ada.id) == "leave"), "the leave")

    world.restored(old)
    wish = {"username": "carol", "password": "a stranger's", "auth": {"type": "m.login.dummy"}}
    status, reply = ada.patiently("POST", "/register", wish, seconds=30)
    has_read = False
    if status == 200:
        carol.token, secret = reply["access_token"], bob.say(room, "for Carol alone")
        has_read = until(lambda: carol.sees(room, secret), 30)
    verdict("a refusal", f"{status}, and the stranger reads the room: {has_read}", not has_read)
