from tests.accounts.members import PASSWORD, Device, eventually, fresh_name, register, signed_in

WHOAMI = "/account/whoami"
GONE = (401, "M_UNKNOWN_TOKEN")


def refreshable(server):
    ada = register(server)
    return ada.ok("POST", "/login", ada.credentials() | {"refresh_token": True})


def refresh(server, tokens):
    body = {"refresh_token": tokens["refresh_token"]}
    return Device(server.client_url).request("POST", "/refresh", body)


def holder(server, tokens):
    return Device(server.client_url, tokens["access_token"])


def test_only_a_client_that_asks_gets_a_token_that_expires(cairn):
    ada = register(cairn)
    assert not {"refresh_token", "expires_in_ms"} & set(ada.ok("POST", "/login", ada.credentials()))
    body = {"username": fresh_name(), "password": PASSWORD, "refresh_token": True}
    tokens = ada.ok("POST", "/register", body | {"auth": {"type": "m.login.dummy"}})
    assert tokens["expires_in_ms"] == 3_600_000
    assert refresh(cairn, tokens).status_code == 200


def test_a_refresh_keeps_the_device_and_ends_the_old_access_token(cairn):
    first = refreshable(cairn)
    second = refresh(cairn, first).json()
    assert holder(cairn, second).ok("GET", WHOAMI)["device_id"] == first["device_id"]
    assert {holder(cairn, first).refusal("GET", WHOAMI) for _ in range(8)} == {GONE}


def test_a_refresh_whose_reply_was_lost_can_be_repeated(cairn):
    first = refreshable(cairn)
    lost, second = refresh(cairn, first).json(), refresh(cairn, first).json()
    assert refresh(cairn, lost).status_code == 401
    assert refresh(cairn, second).status_code == 200
    assert refresh(cairn, first).status_code == 401


def test_a_token_whose_refresh_was_not_heard_of_gets_a_soft_logout(cairn):
    def is_soft():
        return holder(cairn, first).request("GET", WHOAMI).json()["soft_logout"]

    first = refreshable(cairn)
    for _ in range(3):
        last = refresh(cairn, first).json()
        assert is_soft()
    holder(cairn, last).ok("POST", "/logout", {})
    assert not is_soft()


def test_such_a_token_can_sign_its_device_out(cairn):
    lost = refresh(cairn, first := refreshable(cairn)).json()
    holder(cairn, first).ok("POST", "/logout", {})
    assert refresh(cairn, lost).status_code == 401


def test_using_the_new_access_token_revokes_the_old_refresh_token(cairn):
    first = refreshable(cairn)

    def is_revoked():
        if (reply := refresh(cairn, first)).status_code == 200:
            holder(cairn, reply.json()).ok("GET", "/devices")
        return reply.status_code == 401

    eventually(is_revoked)


def test_neither_kind_of_token_stands_in_for_the_other_or_outlives_a_logout(cairn):
    tokens = refreshable(cairn)
    assert Device(cairn.client_url, tokens["refresh_token"]).refusal("GET", WHOAMI) == GONE
    for wrong in (tokens["access_token"], "", "nonsense"):
        assert refresh(cairn, {"refresh_token": wrong}).status_code == 401
    signed_in(cairn.client_url, tokens).ok("POST", "/logout", {})
    assert refresh(cairn, tokens).status_code == 401


def test_an_expired_token_is_a_soft_logout_that_a_refresh_mends(start_cairn):
    server = start_cairn(settings={"sessions.refresh_after": "3s"})
    tokens = refreshable(server)
    eventually(lambda: holder(server, tokens).refusal("GET", WHOAMI) == GONE)
    assert holder(server, tokens).request("GET", WHOAMI).json()["soft_logout"] is True
    renewed = refresh(server, tokens).json()
    assert holder(server, renewed).ok("GET", WHOAMI)["user_id"] == tokens["user_id"]


def test_an_expired_token_can_still_sign_its_device_out(start_cairn):
    server = start_cairn(settings={"sessions.refresh_after": "1s"})
    tokens = refreshable(server)
    eventually(lambda: holder(server, tokens).request("GET", WHOAMI).status_code == 401)
    holder(server, tokens).ok("POST", "/logout", {})
    assert refresh(server, tokens).status_code == 401
