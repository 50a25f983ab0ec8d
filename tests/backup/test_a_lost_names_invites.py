"""A limit: no room shows that an account which was only invited had an owner.

So after a restore that lost it, only closed registration or a new account keeps a stranger out.
"""

import pytest

from tests.rigs.basics import need, until
from tests.rigs.members import PASSWORD, Member


@pytest.mark.parametrize("is_made_again", [False, True])
def test_reopening_gives_away_a_lost_names_invites_unless_it_is_made_again(world, is_made_again):
    old, peer = world.blank().create(), world.cairn().start()
    ada, bob = Member(old, "ada"), Member(peer, "bob")
    room = bob.room("private_chat")
    old.must("backup", "--to", world.backups)
    carol = Member(old, "carol")
    bob.do(room, "invite", carol.id)
    need(until(lambda: room in str(carol.ok("GET", "/sync"))), "the invite")

    def refusal():
        wish = {"username": "carol", "password": "a stranger's", "auth": {"type": "m.login.dummy"}}
        return ada.patiently("POST", "/register", wish, seconds=30)[1]

    new = world.restored(old)
    assert "Registration is closed" in refusal()["error"]
    if is_made_again:
        new.must("user", "add", "carol", "--password", PASSWORD)
    new.must("user", "reopen-registration")
    if is_made_again:
        assert refusal()["errcode"] == "M_USER_IN_USE"
    else:
        Member(new, "carol", "a stranger's").join(room, peer)
    assert bob.membership(room, carol.id) == ("invite" if is_made_again else "join")
