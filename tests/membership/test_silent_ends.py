"""An invite that a Synapse ends with no word is hidden, and one that still stands is not lost."""

import pytest

from tests.membership.test_servers_agree import agree, invited, members, shown
from tests.rigs.basics import q, until
from tests.rigs.servers import World

QUICK_ROUNDS = """
from cairn.services.membership.front import silent_ends

silent_ends.ROUND_S, silent_ends.FRESH_MS = 0.5, 2000
"""


@pytest.fixture(scope="module")
def servers(tmp_path_factory, authority):
    world = World(folder := tmp_path_factory.mktemp("ends"), authority)
    (folder / "sitecustomize.py").write_text(QUICK_ROUNDS)
    with world.cleanups:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PYTHONPATH", str(folder), prepend=":")
            home = world.cairn().start()
        yield home, world.gated(world.synapse()).start()


@pytest.mark.parametrize(("verb", "version"), [("ban", "1"), ("ban", "12"), ("kick", "11")])
def test_an_invite_that_another_moderator_ends_is_hidden(servers, verb, version):
    ada, fay, gus = members(*servers, servers[1])
    gus.join(room := invited(fay, gus, version=version))
    gus.do(room, "invite", ada.id)
    agree(ada, fay, room, "invite")
    fay.do(room, verb, ada.id)
    assert until(lambda: shown(ada, room) == "leave", 60)
    if verb == "ban":
        fay.do(room, "unban", ada.id)
    fay.do(room, "invite", ada.id)
    agree(ada, fay, room, "invite")


def test_one_that_an_acl_hid_is_shown_again(servers):
    ada, fay = members(*servers)
    room = invited(fay, ada, version="12")
    gate = servers[1].gate
    respond, refusal = gate.respond, (403, b'{"errcode":"M_FORBIDDEN"}', "application/json")
    # Both servers have the same host, so the proxy stands in for the ACL.
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(gate, "respond", lambda r: refusal if q(room) in r.path else respond(r))
        assert until(lambda: shown(ada, room) == "leave", 60)
    agree(ada, fay, room, "invite")
    ada.do(room, "join")


def test_one_whose_server_has_left_the_room_stays(servers):
    ada, fay = members(*servers)
    fay.do(room := invited(fay, ada), "leave")
    log = servers[1].gate.log
    start = len(log)
    assert until(lambda: sum(f"/make_leave/{q(room)}" in r.path for r in log[start:]) > 1, 60)
    assert shown(ada, room) == "invite"
