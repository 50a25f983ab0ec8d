import hmac
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.accounts.members import (
    PASSWORD,
    Device,
    eventually,
    fresh_name,
    operator,
    register,
    share_room,
    signed_in,
)

WHOAMI = "/account/whoami"
GONE = (401, "M_UNKNOWN_TOKEN")
DUMMY = {"type": "m.login.dummy"}
TOKENS = "/_synapse/admin/v1/registration_tokens"


def test_a_name_is_lowered_and_taken_once(cairn):
    name, anyone = fresh_name(), Device(cairn.client_url)
    body = {"username": name.upper(), "auth": DUMMY}
    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda _: anyone.request("POST", "/register", body), range(8)))
    assert sorted(reply.status_code for reply in replies) == [200] + [400] * 7
    assert {r.json().get("user_id") for r in replies} == {None, f"@{name}:{cairn.server_name}"}
    assert anyone.refusal("GET", f"/register/available?username={name}") == (400, "M_USER_IN_USE")


@pytest.mark.parametrize("name", ["", "a b", "a:b", "é", "x" * 255])
def test_bad_names_are_refused(cairn, name):
    body = {"username": name, "auth": DUMMY}
    assert Device(cairn.client_url).refusal("POST", "/register", body) == (
        400,
        "M_INVALID_USERNAME",
    )


def test_the_session_carries_the_first_request(cairn):
    name, anyone = fresh_name(), Device(cairn.client_url)
    first = anyone.request("POST", "/register", {"username": name, "password": PASSWORD})
    assert first.status_code == 401 and "errcode" not in first.json()
    reply = anyone.ok("POST", "/register", {"auth": DUMMY | {"session": first.json()["session"]}})
    assert signed_in(cairn.client_url, reply).log_in().user_id == f"@{name}:{cairn.server_name}"


def test_an_account_with_no_password_cannot_be_signed_into(cairn):
    reply = Device(cairn.client_url).ok("POST", "/register", {"auth": DUMMY})
    user = signed_in(cairn.client_url, reply)
    assert user.refusal("POST", "/login", user.credentials("")) == (403, "M_FORBIDDEN")


def test_made_up_tokens_fail(cairn):
    user = register(cairn)
    for token in (user.token[:-1], "cairn1..x", "cairn1.____.x", "x" * 5000):
        assert Device(cairn.client_url, token).refusal("GET", WHOAMI) == GONE
    assert Device(cairn.client_url).refusal("GET", WHOAMI) == (401, "M_MISSING_TOKEN")


def test_signing_in_again_on_a_device_ends_its_old_token(cairn):
    old = register(cairn)
    old.ok("GET", WHOAMI)
    new = old.log_in(device_id=old.device_id)
    assert old.refusal("GET", WHOAMI) == GONE
    assert new.ok("GET", WHOAMI)["device_id"] == old.device_id


def test_a_new_password_signs_other_devices_out(cairn):
    first = register(cairn)
    second = first.log_in()
    change = {"new_password": "new"}
    assert first.refusal("POST", "/account/password", change) == (401, None)
    wrong = change | {"auth": first.credentials("wrong")}
    assert first.refusal("POST", "/account/password", wrong) == (401, "M_FORBIDDEN")
    first.ok("POST", "/account/password", change | {"auth": first.credentials()})
    assert second.refusal("GET", WHOAMI) == GONE
    assert first.refusal("POST", "/login", first.credentials()) == (403, "M_FORBIDDEN")
    assert first.log_in("new").user_id == first.user_id


def test_removing_a_device_takes_its_owners_password(cairn):
    owner, other = register(cairn), register(cairn)
    phone = owner.log_in(initial_device_display_name="phone")
    path = f"/devices/{phone.device_id}"
    owner.ok("PUT", path, {"display_name": "old phone"})
    assert owner.ok("GET", path)["display_name"] == "old phone"
    assert owner.refusal("DELETE", path) == (401, None)
    assert owner.refusal("DELETE", path, {"auth": other.credentials()}) == (403, "M_FORBIDDEN")
    owner.ok("DELETE", path, {"auth": owner.credentials()})
    assert phone.refusal("GET", WHOAMI) == GONE
    assert [d["device_id"] for d in owner.ok("GET", "/devices")["devices"]] == [owner.device_id]


def test_deactivation_leaves_rooms_and_keeps_the_name(cairn):
    name = fresh_name()
    host, leaver = register(cairn), register(cairn, name)
    room_id = share_room(host, leaver)
    leaver.ok("POST", "/account/deactivate", {"auth": leaver.credentials(), "erase": True})
    assert leaver.refusal("GET", WHOAMI) == GONE
    assert host.refusal("POST", "/login", leaver.credentials()) == (403, "M_FORBIDDEN")
    assert host.refusal("GET", f"/register/available?username={name}") == (400, "M_USER_IN_USE")
    assert host.ok("GET", f"/profile/{leaver.user_id}") == {}
    member = f"/rooms/{room_id}/state/m.room.member/{leaver.user_id}"
    eventually(lambda: host.ok("GET", member)["membership"] == "leave")


def test_the_shared_secret_makes_an_admin_once_a_nonce(cairn):
    anyone, path = Device(cairn.client_url), "/_synapse/admin/v1/register"
    nonce = anyone.ok("GET", path)["nonce"]

    def application(secret):
        name = fresh_name()
        mac = hmac.new(secret.encode(), f"{nonce}\0{name}\0pw\0admin".encode(), "sha1").hexdigest()
        return {"nonce": nonce, "username": name, "password": "pw", "admin": True, "mac": mac}

    assert anyone.refusal("POST", path, application("guess")) == (403, "M_FORBIDDEN")
    admin = signed_in(cairn.client_url, anyone.ok("POST", path, application(cairn.shared_secret)))
    assert admin.ok("GET", f"/_synapse/admin/v2/users/{admin.user_id}")["admin"]
    assert anyone.refusal("POST", path, application(cairn.shared_secret))[0] == 400


def test_admins_manage_accounts(cairn):
    boss, user, stem = operator(cairn), register(cairn), fresh_name()
    users = "/_synapse/admin/v2/users"
    assert user.refusal("GET", users) == (403, "M_FORBIDDEN")
    boss.ok("PUT", f"{users}/{user.user_id}", {"admin": True})
    made = [f"@{stem}{number}:{cairn.server_name}" for number in range(5)]
    for user_id in made:
        user.ok("PUT", f"{users}/{user_id}", {"password": "first"})
    user.ok("POST", f"/_synapse/admin/v1/deactivate/{made[1]}")
    page = user.ok("GET", users, params={"name": stem, "from": 1, "limit": 2})
    assert ([u["name"] for u in page["users"]], page["total"]) == (made[2:4], 4)
    user.ok("POST", f"/_synapse/admin/v1/reset_password/{made[0]}", {"new_password": "second"})
    Device(cairn.client_url, user_id=made[0]).log_in("second")
    boss.ok("PUT", f"{users}/{user.user_id}", {"admin": False})
    assert user.refusal("GET", users) == (403, "M_FORBIDDEN")


def test_a_closed_server_admits_by_token_and_limits_guessing(start_cairn):
    settings = {"registration.open": "false", "limits.rate": "true", "processes.fronts": "1"}
    server = start_cairn(settings=settings)
    anyone, boss = Device(server.client_url), operator(server)
    assert anyone.refusal("POST", "/register", {"auth": DUMMY}) == (403, "M_FORBIDDEN")
    token = boss.ok("POST", TOKENS + "/new", {"uses_allowed": 2})["token"]
    assert anyone.refusal("POST", "/register", {"auth": DUMMY}) == (401, None)

    def apply(name, token=token):
        auth = {"type": "m.login.registration_token", "token": token}
        body = {"username": name, "password": PASSWORD, "auth": auth}
        return anyone.request("POST", "/register", body).status_code

    assert [apply("ada", "guess"), apply("ada"), apply("ada")] == [401, 200, 400]
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(apply, "bcde")).count(200) == 1
    assert boss.ok("GET", f"{TOKENS}/{token}")["completed"] == 2

    guess = Device(server.client_url, user_id="ada").credentials("guess")
    addresses = [{"X-Forwarded-For": f"192.0.2.{number}"} for number in range(12)]
    statuses = [anyone.refusal("POST", "/login", guess, headers=h)[0] for h in addresses]
    assert statuses == [403] * 10 + [429] * 2


def test_an_openid_token_names_its_user_and_grants_nothing(cairn):
    user = register(cairn)
    token = user.ok("POST", f"/user/{user.user_id}/openid/request_token", {})["access_token"]
    anyone, path = Device(cairn.client_url), "/_matrix/federation/v1/openid/userinfo"
    assert anyone.ok("GET", path, params={"access_token": token}) == {"sub": user.user_id}
    nonce = anyone.ok("GET", "/_synapse/admin/v1/register")["nonce"]
    assert anyone.refusal("GET", path, params={"access_token": nonce}) == GONE
    assert Device(cairn.client_url, token).refusal("GET", WHOAMI) == GONE
