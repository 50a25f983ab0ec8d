from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from canonicaljson import encode_canonical_json

from sim.remote.server import RemoteServer
from sim.wire.client import Response
from tests.accounts.members import Device, fresh_name, register, share_room
from tests.federation.scenes import bodies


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
    join, speaks_no_tls = f"/join/{room}", {"via": f"127.0.0.1:{older.port}"}
    assert bob.refusal("POST", join, {}, params=speaks_no_tls)[0] == 502
    assert bob.ok("POST", join, {}) == {"room_id": room}
    bob.ok("POST", f"/rooms/{room}/leave", {})
    assert bob.refusal("POST", join, {}, params=speaks_no_tls)[0] == 502
    assert bob.ok("POST", join, {}, params={"via": cairn.server_name}) == {"room_id": room}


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


async def test_a_peer_that_cannot_list_missing_events_is_asked_for_each(scene, monkeypatch):
    working = RemoteServer._read

    def broken(server, endpoint, *rest):
        is_broken = endpoint == "get_missing_events"
        return Response(500, b"{}") if is_broken else working(server, endpoint, *rest)

    monkeypatch.setattr(RemoteServer, "_read", broken)
    events = [scene.say(n) for n in range(5)]
    assert await scene.link.send(events[-1:]) == {}
    await scene.alice.wait_for_event(scene.room.id, events[-1].id)
    assert await bodies(scene.alice, scene.room.id) == list("01234")


def test_the_directory_finds_a_remote_user_only_for_those_who_share_a_room(cairn, older):
    ada, bob, eve, name = register(older), register(cairn), register(cairn), fresh_name()
    ada.ok("PUT", f"/profile/{ada.user_id}/displayname", {"displayname": f"Ada {name}"})
    rooms = [share_room(ada, bob) for _ in range(2)]

    def found(searcher, term):
        return searcher.ok("POST", "/user_directory/search", {"search_term": term})["results"]

    for term in (name[:-2].upper(), ada.user_id):
        assert found(bob, term) == [{"user_id": ada.user_id, "display_name": f"Ada {name}"}]
        assert found(eve, term) == []
    for room in rooms:
        bob.ok("POST", f"/rooms/{room}/leave", {})
    assert found(bob, name) == []


def test_a_rejoin_waits_until_the_resident_has_heard_of_the_leave(cairn, older):
    ada, bob = register(older), register(cairn)
    room = share_room(ada, bob)
    for turn in range(10):
        # The leave must queue behind these.
        text = {"msgtype": "m.text", "body": "x" * 60_000}
        paths = [f"/rooms/{room}/send/m.room.message/{turn}.{n}" for n in range(16)]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(partial(bob.ok, "PUT", body=text), paths))
        bob.ok("POST", f"/rooms/{room}/leave", {})
        bob.ok("POST", f"/join/{room}", {})
        newest = ada.ok("GET", f"/rooms/{room}/messages?dir=b&limit=2")["chunk"]
        assert [event["content"].get("membership") for event in newest] == ["join", "leave"]


def test_joined_members_holds_only_what_the_schema_allows(cairn):
    ada = register(cairn)
    room = ada.ok("POST", "/createRoom", {})["room_id"]
    shown = {"display_name": "Ada", "avatar_url": "mxc://a.test/b"}
    for name, avatar, expected in (("Ada", "mxc://a.test/b", shown), (None, "https://a.test", {})):
        content = {"membership": "join", "displayname": name, "avatar_url": avatar}
        ada.ok("PUT", f"/rooms/{room}/state/m.room.member/{ada.user_id}", content)
        assert ada.ok("GET", f"/rooms/{room}/joined_members")["joined"] == {ada.user_id: expected}


def test_the_members_at_a_rooms_start_are_its_creator(cairn):
    ada, bob = register(cairn), register(cairn)
    room = ada.ok("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
    start = ada.ok("GET", "/sync")["rooms"]["join"][room]["timeline"]["prev_batch"]
    bob.ok("POST", f"/join/{room}", {})
    members = ada.ok("GET", f"/rooms/{room}/members?at={start}")["chunk"]
    assert [event["state_key"] for event in members] == [ada.user_id]


def test_the_predefined_push_rules_are_those_of_the_last_version_claimed(cairn):
    ada = register(cairn)
    assert ada.request("GET", "/_matrix/client/versions").json()["versions"][-1] == "v1.17"
    rules = {r["rule_id"] for kind in ada.ok("GET", "/pushrules/global/").values() for r in kind}
    assert ".m.rule.is_user_mention" in rules
    assert rules.isdisjoint({".m.rule.contains_display_name", ".m.rule.contains_user_name"})
