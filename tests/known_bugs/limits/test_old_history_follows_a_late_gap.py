"""No server fills the gap before our join, and a later gap leads to the same old history.
In the control the first gap is filled.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.hosted import found_room, say, set_membership
from tests.federation.scenes import bodies, text
from tests.federation.test_whom_scrollback_asks import OLD, edit_history
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("old-history-in-late-gap")
async def test_old_history_comes_before_our_join(cairn, peers, new_user):  # noqa: F811
    peer, alice = await peers.add_server(), await new_user(cairn)
    set_membership(room := found_room(peers, peer), peer, "bob")
    old = [say(room, peer, "admin", body) for body in OLD]
    if not CONTROL:
        edit_history(peers, peer, lambda pdus: [] if pdus[0]["content"] == text(OLD[-1]) else pdus)
    await alice.join(room.id)
    sent = [say(room, peer, "admin", "new"), say(room, peer, "bob", "late", [old[-2]])]
    await peers.link(peer).send(sent)
    await alice.wait_for_event(room.id, sent[-1].id, 60)
    got = await bodies(alice, room.id)
    verdict("new and late come last", got, got[-2:] == ["new", "late"])
