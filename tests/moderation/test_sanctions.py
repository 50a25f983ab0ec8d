"""Suspending and locking members."""

import http.client
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.moderation.moderating import ADMIN, Operator, new_admin, newcomer, refusal
from tests.rigs.basics import q
from tests.rigs.members import PASSWORD, Member, proof, sign_in, text

SPEC = "/_matrix/client/v1/admin"
SUSPENDED, LOCKED = (403, "M_USER_SUSPENDED"), (401, "M_USER_LOCKED")


def test_a_suspended_member_reads_leaves_and_takes_back_but_says_nothing(cairn):
    admin, spammer, other = new_admin(cairn), newcomer(cairn), newcomer(cairn)
    room, elsewhere = spammer.room(), other.room()
    other.join(room)
    own, theirs, path = spammer.say(room), other.say(room), f"/rooms/{q(room)}"
    admin.ok("PUT", f"{ADMIN}/v1/suspend/{spammer.id}", {"suspend": True})
    assert admin.ok("GET", f"{SPEC}/suspend/{spammer.id}") == {"suspended": True}
    assert admin.ok("GET", f"{ADMIN}/v2/users/{spammer.id}")["suspended"] is True
    for device in spammer, spammer.another_device():
        for request in [
            ("PUT", f"{path}/send/m.room.message/a", text("buy")),
            ("PUT", f"{path}/state/m.room.topic", {"topic": "buy"}),
            ("PUT", f"{path}/redact/{q(theirs)}/b", {}),
            ("PUT", f"{path}/send/m.room.redaction/c", {"redacts": theirs}),
            ("PUT", f"{path}/typing/{spammer.id}", {"typing": True}),
            ("POST", f"{path}/invite", {"user_id": admin.id}),
            ("POST", f"{path}/kick", {"user_id": other.id}),
            ("POST", f"{path}/upgrade", {"new_version": "11"}),
            ("POST", f"/join/{q(elsewhere)}", {}),
            ("POST", f"/knock/{q(elsewhere)}", {}),
            ("POST", "/createRoom", {}),
            ("POST", "/_matrix/media/v3/upload", {}),
            ("PUT", f"/profile/{spammer.id}/displayname", {"displayname": "buy"}),
            ("PUT", f"/directory/room/{q('#buy:' + cairn.server_name)}", {"room_id": room}),
        ]:
            assert refusal(device.ask(*request)) == SUSPENDED, request
    assert spammer.sees(room, theirs)
    spammer.ok("PUT", f"{path}/redact/{q(own)}/d", {"reason": "buy"})
    spammer.ok("POST", f"{path}/leave", {"reason": "buy"})
    contents = [event["content"] for event in other.history(room)[-2:]]
    assert contents == [{"redacts": own}, {"membership": "leave"}]
    admin.ok("PUT", f"{SPEC}/suspend/{spammer.id}", {"suspended": False})
    spammer.join(elsewhere)


def test_a_request_whose_body_comes_after_the_suspension_is_refused(cairn):
    spammer = newcomer(cairn)
    room, body = spammer.room(), json.dumps(text("buy")).encode()
    slow = http.client.HTTPConnection("127.0.0.1", cairn.port)
    path = f"/_matrix/client/v3/rooms/{q(room)}/send/m.room.message/slow"
    slow.request("PUT", path, body[:1], spammer.headers | {"Content-Length": str(len(body))})
    Operator(cairn).ok("PUT", f"{ADMIN}/v1/suspend/{spammer.id}", {"suspend": True})
    slow.send(body[1:])
    assert json.load(slow.getresponse())["errcode"] == "M_USER_SUSPENDED"
    slow.close()


def test_a_redaction_whose_body_comes_after_the_suspension_reaches_no_one_else(cairn):
    moderator, other = newcomer(cairn), newcomer(cairn)
    other.join(room := moderator.room())
    slow = http.client.HTTPConnection("127.0.0.1", cairn.port)
    path = f"/_matrix/client/v3/rooms/{q(room)}/redact/{q(other.say(room))}/slow"
    body = b" " * 100_000 + b"{}"  # A small body is awaited before its request is looked at.
    slow.request("PUT", path, body[:-1], moderator.headers | {"Content-Length": str(len(body))})
    moderator.say(room)
    Operator(cairn).ok("PUT", f"{ADMIN}/v1/suspend/{moderator.id}", {"suspend": True})
    slow.send(body[-1:])
    assert json.load(slow.getresponse()).get("errcode") == "M_USER_SUSPENDED"
    slow.close()


def test_a_lock_ends_waiting_syncs_and_keeps_the_tokens(cairn):
    admin, member = new_admin(cairn), newcomer(cairn, refresh_token=True)
    spare, renewal = member.another_device(), {"refresh_token": member.login["refresh_token"]}
    member.sync()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(member.ask, "GET", f"/sync?timeout=80000&since={member.since}")
        admin.room()
        assert admin.ok("PUT", f"{ADMIN}/v2/users/{member.id}", {"locked": True})["locked"]
        assert refusal(waiting.result(30)) == LOCKED
    assert member.ask("GET", "/account/whoami")[1]["soft_logout"] is True
    assert refusal(member.ask("POST", "/refresh", renewal)) == LOCKED
    assert refusal(sign_in(cairn, member.name, PASSWORD)) == LOCKED
    assert refusal(sign_in(cairn, member.name, "a wrong guess")) == (403, "M_FORBIDDEN")
    spare.ok("POST", "/logout", {})
    assert refusal(member.ask("GET", "/joined_rooms")) == LOCKED
    admin.ok("PUT", f"{SPEC}/lock/{member.id}", {"locked": False})
    member.sync()
    member.ok("POST", "/refresh", renewal)
    assert refusal(spare.ask("GET", "/joined_rooms")) == (401, "M_UNKNOWN_TOKEN")


@pytest.mark.parametrize("is_locked", [True, False], ids=["lock", "logout"])
def test_an_idle_sliding_sync_ends_with_its_session(cairn, is_locked):
    admin, member = new_admin(cairn), newcomer(cairn)
    path = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
    body = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 1, "required_state": []}}}
    pos = member.ok("POST", path, body)["pos"]
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(member.ask, "POST", f"{path}?timeout=40000&pos={q(pos)}", body)
        admin.room()
        assert not waiting.done()
        if is_locked:
            admin.ok("PUT", f"{SPEC}/lock/{member.id}", {"locked": True})
        else:
            member.ok("POST", "/logout", {})
        assert refusal(waiting.result(20)) == (LOCKED if is_locked else (401, "M_UNKNOWN_TOKEN"))
    if is_locked:
        admin.ok("PUT", f"{SPEC}/lock/{member.id}", {"locked": False})
        room = member.room()
        assert room in member.ok("POST", f"{path}?pos={q(pos)}", body)["rooms"]


def test_locked_members_are_listed_only_on_request(cairn):
    operator, free, locked = Operator(cairn), Member(cairn, "listed1"), Member(cairn, "listed2")
    operator.ok("PUT", f"{SPEC}/lock/{locked.id}", {"locked": True})
    for query, expected in [
        ("", [free.id]),
        ("&locked=false", [free.id]),
        ("&locked=true", [free.id, locked.id]),
    ]:
        page = operator.ok("GET", f"{ADMIN}/v2/users?name=listed{query}")
        assert [user["name"] for user in page["users"]] == expected
        assert page["total"] == len(expected)
    assert operator.ask("GET", f"{ADMIN}/v2/users?locked=maybe")[0] == 400


def test_who_may_be_sanctioned_and_by_whom(cairn):
    admin, colleague, member = new_admin(cairn), new_admin(cairn), newcomer(cairn)
    for verb, wish in ("lock", {"locked": True}), ("suspend", {"suspended": True}):
        for asker, target, status in [
            (member, f"@nobody:{cairn.server_name}", 403),
            (admin, f"@nobody:{cairn.server_name}", 404),
            (admin, "@far:elsewhere.example", 400),
            (admin, admin.id, 403),
            (admin, colleague.id, 403),
        ]:
            assert asker.ask("PUT", f"{SPEC}/{verb}/{target}", wish)[0] == status
        assert admin.ask("PUT", f"{SPEC}/{verb}/{member.id}", {})[0] == 400
    assert admin.ask("PUT", f"{ADMIN}/v2/users/{admin.id}", {"locked": True})[0] == 400
    assert "m.account_moderation" in admin.ok("GET", "/capabilities")["capabilities"]
    assert "m.account_moderation" not in member.ok("GET", "/capabilities")["capabilities"]


def test_sanctions_outlive_the_node_that_owned_the_account(world):
    server = world.cairn(nodes=3)
    world.start()
    member, operator = newcomer(server), Operator(server)
    operator.ok("PUT", f"{SPEC}/suspend/{member.id}", {"suspended": True})
    operator.ok("PUT", f"{SPEC}/lock/{member.id}", {"locked": True})
    owner, nodes = server.owners()(member.id), server.nodes()
    others = [server.address_of(node) for node in nodes if node.name != owner]
    server.kill(*(node for node in nodes if node.name == owner))
    for address in others:
        assert refusal(member.answered("GET", "/joined_rooms", at=address)) == LOCKED
    operator.ok("PUT", f"{SPEC}/lock/{member.id}", {"locked": False}, at=others[0])
    for address in others:
        assert refusal(member.answered("POST", "/createRoom", {}, at=address)) == SUSPENDED


def test_an_openid_token_does_not_return_with_its_devices_id(cairn):
    member = newcomer(cairn)
    device = member.ok("GET", "/account/whoami")["device_id"]
    token = member.ok("POST", f"/user/{member.id}/openid/request_token", {})["access_token"]
    member.ok("POST", "/logout", {})
    member.ok("POST", "/login", proof(member.id) | {"device_id": device})
    path = f"/_matrix/federation/v1/openid/userinfo?access_token={q(token)}"
    assert member.ask("GET", path)[0] == 401


@pytest.mark.parametrize("change", [{"locked": True}, {"password": "another long one"}])
def test_an_openid_token_ends_with_its_session(cairn, change):
    member = newcomer(cairn)
    token = member.ok("POST", f"/user/{member.id}/openid/request_token", {})["access_token"]
    path = f"/_matrix/federation/v1/openid/userinfo?access_token={q(token)}"
    assert member.ok("GET", path) == {"sub": member.id}
    Operator(cairn).ok("PUT", f"{ADMIN}/v2/users/{member.id}", change)
    assert member.ask("GET", path)[0] == 401
