"""Endpoints that neither a client library nor another test reaches."""

from hashlib import sha256
from urllib.parse import quote

from sim.matrix.signing import canonical, encode_base64
from tests.accounts.members import Device, eventually, operator, register, share_room

V1 = "/_matrix/client/v1"
BACKUP = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {"public_key": "a"}}
KEY = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True, "session_data": {}}


def test_a_server_describes_itself(older):
    anyone, name = Device(older.client_url), older.server_name
    client = anyone.ok("GET", "/.well-known/matrix/client")
    assert client == {"m.homeserver": {"base_url": "https://chat.test"}}
    assert anyone.ok("GET", "/.well-known/matrix/server") == {"m.server": "chat.test:443"}
    assert anyone.ok("GET", "/_matrix/federation/v1/version")["server"]["name"] == "Cairn"
    own = anyone.ok("GET", "/_matrix/key/v2/server")["verify_keys"]
    for reply in (
        anyone.ok("GET", f"/_matrix/key/v2/query/{name}"),
        anyone.ok("POST", "/_matrix/key/v2/query", {"server_keys": {name: {}}}),
    ):
        assert [keys["verify_keys"] for keys in reply["server_keys"]] == [own]
    assert register(older).ok("GET", V1 + "/media/config") == {"m.upload.size": 50 << 20}


def test_a_published_room_is_found_from_another_server(cairn, older):
    ada, bob = register(older), register(cairn)
    room = ada.ok("POST", "/createRoom", {"visibility": "public", "name": "Kettles"})["room_id"]
    assert ada.ok("GET", f"/directory/list/room/{room}") == {"visibility": "public"}
    path, search = f"/publicRooms?server={older.server_name}", {"generic_search_term": "kettle"}
    assert room in [listed["room_id"] for listed in bob.ok("GET", path)["chunk"]]
    assert [r["room_id"] for r in bob.ok("POST", path, {"filter": search})["chunk"]] == [room]


def test_a_registration_token_is_checked_without_being_spent(cairn):
    made = operator(cairn).ok("POST", "/_synapse/admin/v1/registration_tokens/new", {})
    path = V1 + "/register/m.login.registration_token/validity"
    for token, is_valid in ((made["token"], True), ("other", False), (made["token"], True)):
        assert Device(cairn.client_url).ok("GET", f"{path}?token={token}") == {"valid": is_valid}
    operator(cairn).ok("DELETE", f"/_synapse/admin/v1/registration_tokens/{made['token']}")


def test_devices_are_deleted_together(cairn):
    ada = register(cairn)
    others = [ada.log_in().device_id for _ in range(2)]
    ada.ok("POST", "/delete_devices", {"devices": others, "auth": ada.credentials()})
    assert [d["device_id"] for d in ada.ok("GET", "/devices")["devices"]] == [ada.device_id]
    assert ada.ok("GET", "/account/3pid") == {"threepids": []}


def test_a_key_backup_is_amended_and_emptied(cairn):
    ada = register(cairn)
    version = ada.ok("POST", "/room_keys/version", BACKUP)["version"]
    amended, query = BACKUP | {"auth_data": {"public_key": "b"}}, f"?version={version}"
    ada.ok("PUT", f"/room_keys/version/{version}", amended)
    assert ada.ok("GET", "/room_keys/version")["auth_data"] == {"public_key": "b"}
    assert ada.ok("PUT", "/room_keys/keys/!a:b" + query, {"sessions": {"x": KEY, "y": KEY}})
    assert ada.ok("GET", f"/room_keys/version/{version}")["count"] == 2
    room = ada.ok("GET", "/room_keys/keys/!a:b" + query)
    assert room == {"sessions": {"x": KEY, "y": KEY}}
    assert ada.ok("GET", "/room_keys/keys" + query) == {"rooms": {"!a:b": room}}
    assert ada.ok("DELETE", "/room_keys/keys/!a:b/x" + query)["count"] == 1
    assert ada.ok("DELETE", "/room_keys/keys" + query)["count"] == 0


def test_a_push_rule_is_read_back_and_deleted(cairn):
    ada, path = register(cairn), "/pushrules/global/content/tea"
    ada.ok("PUT", path, {"pattern": "tea", "actions": ["notify"]})
    assert ada.ok("GET", "/pushrules/global/")["content"] == [ada.ok("GET", path)]
    ada.ok("PUT", path + "/actions", {"actions": []})
    ada.ok("PUT", path + "/enabled", {"enabled": False})
    assert ada.ok("GET", path + "/actions") == {"actions": []}
    assert ada.ok("GET", path + "/enabled") == {"enabled": False}
    ada.ok("DELETE", path)
    assert ada.refusal("GET", path) == (404, "M_NOT_FOUND")


def test_a_message_is_notified_dated_and_reported(cairn):
    ada, bob = register(cairn), register(cairn)
    room = share_room(ada, bob)
    text = {"msgtype": "m.text", "body": "hi", "m.mentions": {"user_ids": [bob.user_id]}}
    event_id = ada.ok("PUT", f"/rooms/{room}/send/m.room.message/1", text)["event_id"]
    [listed] = eventually(lambda: bob.ok("GET", "/notifications")["notifications"])
    assert listed["event"]["event_id"] == event_id
    last = bob.ok("GET", f"{V1}/rooms/{room}/timestamp_to_event?dir=b&ts={2**52}")
    assert last["event_id"] == event_id
    for subject in (f"/rooms/{room}", f"/users/{ada.user_id}"):
        assert bob.ok("POST", subject + "/report", {"reason": "spam"}) == {}


async def test_a_peer_reads_the_state_and_finds_a_date(scene):
    event = await scene.alice_says("hello")
    state = (await scene.link.read("state", scene.room.id, event_id=event.id)).json()
    assert len(state["pdus"]) == len(await scene.alice.state(scene.room.id))
    dated = await scene.link.read("timestamp_to_event", scene.room.id, ts=2**52, dir="b")
    assert dated.json()["event_id"] == event.id


async def test_an_invite_comes_by_the_first_version_of_the_api(scene):
    inviter, invitee, signer = scene.bob, scene.alice.user_id, scene.peer.signer
    room_id, event_id = f"!old:{scene.peer.name}", f"$invite:{scene.peer.name}"
    invite = {
        "auth_events": [],
        "content": {"membership": "invite"},
        "depth": 5,
        "event_id": event_id,
        "origin": scene.peer.name,
        "origin_server_ts": 1,
        "prev_events": [],
        "room_id": room_id,
        "sender": inviter,
        "state_key": invitee,
        "type": "m.room.member",
    }
    invite["hashes"] = {"sha256": encode_base64(sha256(canonical(invite)).digest())}
    path = f"/v1/invite/{quote(room_id, safe='')}/{quote(event_id, safe='')}"
    status, answer = (await scene.link.request("PUT", path, signer.sign(invite))).json()
    assert (status, len(answer["event"]["signatures"])) == (200, 2)
    assert room_id in (await scene.alice.sync(0))["rooms"]["invite"]
