import pytest
from canonicaljson import encode_canonical_json

from tests.accounts.members import Device, register
from tests.rigs.cairn import running_cairn


@pytest.fixture(scope="module")
def older(tmp_path_factory, authority):
    """A second server, whose room IDs still name it."""
    settings = {"rooms.default_version": "11"}
    with running_cairn(tmp_path_factory.mktemp("older"), authority, settings=settings) as server:
        yield server


@pytest.mark.parametrize("path", ["/register", "/login", "/createRoom", "/keys/query"])
@pytest.mark.parametrize("body", [b'{"unknown": "\x81"}', b'{"unknown": [{"\xed\xa0\x80": 1}]}'])
def test_bad_utf8_is_refused_even_in_a_field_that_is_not_read(cairn, path, body):
    assert register(cairn).refusal("POST", path, data=body) == (400, "M_NOT_JSON")


def test_the_server_keys_are_served_in_canonical_form(cairn):
    reply = Device(cairn.client_url).request("GET", "/_matrix/key/v2/server")
    assert reply.content == encode_canonical_json(reply.json())


def test_the_default_room_version_is_the_one_announced(cairn, older):
    for server, version in ((cairn, "12"), (older, "11")):
        ada = register(server)
        room = ada.ok("POST", "/createRoom", {})["room_id"]
        assert ada.ok("GET", f"/rooms/{room}/state/m.room.create")["room_version"] == version
        announced = ada.ok("GET", "/capabilities")["capabilities"]["m.room_versions"]
        assert announced["default"] == version


def test_a_join_goes_through_the_servers_named_or_else_the_one_in_the_id(cairn, older):
    room = register(older).ok("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
    bob = register(cairn)
    assert bob.refusal("POST", f"/join/{room}", {}, params={"via": cairn.server_name})[0] == 404
    assert bob.ok("POST", f"/join/{room}", {}) == {"room_id": room}


def test_a_visitor_may_read_a_remote_profile(cairn, older):
    ada = register(older)
    ada.ok("PUT", f"/profile/{ada.user_id}/displayname", {"displayname": "Ada"})
    assert Device(cairn.client_url).ok("GET", f"/profile/{ada.user_id}") == {"displayname": "Ada"}


@pytest.mark.parametrize(("version", "keeps_power"), [("12", False), ("11", True)])
def test_an_upgrade_keeps_a_creator_only_where_none_can_be_named(cairn, version, keeps_power):
    ada, bob = register(cairn), register(cairn)
    wish = {"preset": "public_chat", "power_level_content_override": {"users": {bob.user_id: 150}}}
    room = ada.ok("POST", "/createRoom", wish)["room_id"]
    bob.ok("POST", f"/join/{room}", {})
    new = bob.ok("POST", f"/rooms/{room}/upgrade", {"new_version": version})["replacement_room"]
    levels = bob.ok("GET", f"/rooms/{new}/state/m.room.power_levels")
    assert (ada.user_id in levels["users"]) == keeps_power
