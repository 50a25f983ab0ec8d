from concurrent.futures import ThreadPoolExecutor

from tests.accounts.members import Device, operator, register

NOTICE = "/_synapse/admin/v1/send_server_notice"
TEXT = {"msgtype": "m.text", "body": "The server moves tonight"}


def notice_to(user):
    return {"user_id": user.user_id, "content": TEXT}


def test_a_notice_must_be_read_before_its_room_is_left(cairn):
    ada = register(cairn)
    event_id = operator(cairn).ok("POST", NOTICE, notice_to(ada))["event_id"]
    [room] = ada.sync()["rooms"]["invite"]
    refusal = (403, "M_CANNOT_LEAVE_SERVER_NOTICE_ROOM")
    assert ada.refusal("POST", f"/rooms/{room}/leave", {}) == refusal
    ada.ok("POST", f"/join/{room}", {})
    assert ada.ok("GET", f"/rooms/{room}/event/{event_id}")["content"] == TEXT
    assert "m.server_notice" in ada.ok("GET", f"/user/{ada.user_id}/rooms/{room}/tags")["tags"]
    assert ada.refusal("PUT", f"/rooms/{room}/send/m.room.message/1", TEXT)[0] == 403
    ada.ok("POST", f"/rooms/{room}/leave", {})
    operator(cairn).ok("POST", NOTICE, notice_to(ada))
    assert list(ada.sync()["rooms"]["invite"]) == [room]


def test_notices_sent_at_once_share_a_room_and_a_transaction_makes_one(cairn):
    ada, admin = register(cairn), operator(cairn)
    with ThreadPoolExecutor(6) as pool:
        sent = pool.map(lambda n: admin.ok("PUT", f"{NOTICE}/{n % 2}", notice_to(ada)), range(6))
    assert len({reply["event_id"] for reply in sent}) == 2
    assert len(ada.sync()["rooms"]["invite"]) == 1


def test_nobody_else_can_speak_as_the_server(cairn):
    ada = register(cairn)
    assert ada.refusal("POST", NOTICE, notice_to(ada)) == (403, "M_FORBIDDEN")
    body = {"username": "_Server", "auth": {"type": "m.login.dummy"}}
    assert Device(cairn.client_url).refusal("POST", "/register", body) == (400, "M_EXCLUSIVE")


def test_a_notice_needs_a_local_user(cairn):
    body = {"user_id": "@ada:elsewhere.test", "content": TEXT}
    assert operator(cairn).refusal("POST", NOTICE, body) == (404, "M_NOT_FOUND")
