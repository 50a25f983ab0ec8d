"""A request either does what it asks, or is refused and leaves nothing."""

import pytest

from sim.servers.ports import free_port
from tests.accounts.members import fresh_name, register


@pytest.mark.parametrize("flaw", ["mistyped", "oneself", "no power"])
def test_a_refused_room_leaves_nothing(cairn, flaw):
    ada, bob = register(cairn), register(cairn)
    wish = {"room_alias_name": fresh_name(), "invite": [bob.user_id], "room_version": "11"}
    flaws = {
        "mistyped": {"invite": [bob.user_id, f"@nobody:{cairn.server_name}"]},
        "oneself": {"invite": [ada.user_id]},
        "no power": {"power_level_content_override": {"invite": 101}},
    }
    assert ada.refusal("POST", "/createRoom", wish | flaws[flaw])[0] in (400, 403, 404)
    assert ada.ok("GET", "/joined_rooms") == {"joined_rooms": []}
    ada.ok("POST", "/createRoom", wish)


def test_an_invitee_whose_server_is_down_costs_only_their_invite(cairn):
    ada, bob = register(cairn), register(cairn)
    invite = [f"@away:127.0.0.1:{free_port()}", bob.user_id]
    room = ada.ok("POST", "/createRoom", {"invite": invite})["room_id"]
    invited = ada.ok("GET", f"/rooms/{room}/members?membership=invite")["chunk"]
    assert [event["state_key"] for event in invited] == [bob.user_id]


def test_what_is_not_supported_is_not_taken_for_something_else(cairn):
    ada, refused = register(cairn), (400, "M_UNRECOGNIZED")
    room = ada.ok("POST", "/createRoom", {})["room_id"]
    for path in ("state/org.example/key", "send/org.example/1"):
        assert ada.refusal("PUT", f"/rooms/{room}/{path}?org.matrix.msc4140.delay=9", {}) == refused
    as_bridge = {"type": "m.login.application_service"}
    assert ada.refusal("POST", "/register", as_bridge) == (401, "M_UNKNOWN_TOKEN")
