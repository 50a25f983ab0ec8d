from concurrent.futures import ThreadPoolExecutor

from tests.accounts.members import Key, register, share_room

SIGNING = "/keys/device_signing/upload"


def one_time(numbers):
    return {f"signed_curve25519:{n}": {"key": f"key{n}", "signatures": {}} for n in numbers}


def identity(user):
    master, own, others = (Key(user.user_id) for _ in range(3))
    body = {
        "master_key": master.published("master"),
        "self_signing_key": master.signed(own.published("self_signing")),
        "user_signing_key": master.signed(others.published("user_signing")),
    }
    return master, own, others, body


def test_one_time_keys_go_once_oldest_first_and_then_the_fallback(cairn):
    owner, other = register(cairn), register(cairn)
    owner.ok("POST", "/keys/upload", {"one_time_keys": one_time([99])})
    upload = {"one_time_keys": one_time(range(40)), "fallback_keys": one_time(["f"])}
    assert (
        owner.ok("POST", "/keys/upload", upload)["one_time_key_counts"]["signed_curve25519"] == 41
    )
    assert other.claim(owner) == one_time([99])
    assert owner.sync()["device_unused_fallback_key_types"] == ["signed_curve25519"]
    with ThreadPoolExecutor(8) as pool:
        claimed = [name for keys in pool.map(other.claim, [owner] * 45) for name in keys]
    assert sorted(claimed) == sorted([*one_time(range(40)), *["signed_curve25519:f"] * 5])
    owner.ok("POST", "/keys/upload", upload)
    reply = owner.sync()
    assert reply["device_one_time_keys_count"] == {"signed_curve25519": 0}
    assert reply["device_unused_fallback_key_types"] == []


def test_a_bad_upload_stores_nothing(cairn):
    owner = register(cairn)
    owner.ok("POST", "/keys/upload", {"one_time_keys": one_time([1])})
    for bad in ({"signed_curve25519:1": {"key": "other"}}, {"nameless": "x"}, {"a:b": {}}):
        assert (
            owner.refusal("POST", "/keys/upload", {"one_time_keys": one_time([2]) | bad})[0] == 400
        )
    assert (
        owner.refusal("POST", "/keys/upload", {"one_time_keys": one_time(range(2, 1002))})[0] == 413
    )
    assert owner.ok("POST", "/keys/upload", {})["one_time_key_counts"] == {"signed_curve25519": 1}


def test_room_mates_hear_of_new_and_removed_devices(cairn):
    user, mate, stranger = register(cairn), register(cairn), register(cairn)
    share_room(user, mate)
    phone = user.log_in(initial_device_display_name="phone")
    mate.sync(), stranger.sync(), user.sync()
    _, keys = phone.publish_keys()
    for listener in (mate, user):
        assert listener.sync()["device_lists"]["changed"] == [user.user_id]
    assert not stranger.sync().get("device_lists", {}).get("changed")
    shown = keys | {"unsigned": {"device_display_name": "phone"}}
    assert mate.keys_of(user.user_id)["device_keys"] == {user.user_id: {phone.device_id: shown}}
    phone.ok("POST", "/logout")
    assert mate.sync()["device_lists"]["changed"] == [user.user_id]
    assert mate.keys_of(user.user_id)["device_keys"] == {user.user_id: {}}


def test_replacing_an_identity_takes_the_password(cairn):
    user = register(cairn)
    first, second = identity(user)[3], identity(user)[3]
    mixed = first | {"self_signing_key": second["self_signing_key"]}
    assert user.refusal("POST", SIGNING, mixed) == (400, "M_INVALID_SIGNATURE")
    user.ok("POST", SIGNING, first)
    user.ok("POST", SIGNING, first)
    assert user.refusal("POST", SIGNING, second) == (401, None)
    user.ok("POST", SIGNING, second | {"auth": user.credentials()})
    assert user.keys_of(user.user_id)["master_keys"] == {user.user_id: second["master_key"]}


def test_signatures_are_checked_and_shown_to_the_right_people(cairn):
    ada, bob = register(cairn), register(cairn)
    (master, own, others, ada_keys), (bob_master, _, _, bob_keys) = identity(ada), identity(bob)
    ada.ok("POST", SIGNING, ada_keys), bob.ok("POST", SIGNING, bob_keys)
    device_key, device = ada.publish_keys()

    def sign(user, name, key):
        return ada.ok("POST", "/keys/signatures/upload", {user.user_id: {name: key}})["failures"]

    assert sign(ada, ada.device_id, others.signed(device))
    assert sign(ada, ada.device_id, own.signed(device | {"algorithms": []}))
    assert not sign(ada, ada.device_id, own.signed(device))
    assert not sign(ada, master.public, device_key.signed(ada_keys["master_key"]))
    assert not sign(bob, bob_master.public, others.signed(bob_keys["master_key"]))
    ada.ok("POST", "/keys/upload", {"device_keys": device})

    seen = bob.keys_of(ada.user_id)
    signatures = seen["device_keys"][ada.user_id][ada.device_id]["signatures"][ada.user_id]
    assert signatures.keys() == {device_key.key_id, own.key_id}
    assert seen["master_keys"][ada.user_id] == device_key.signed(ada_keys["master_key"])
    assert seen["user_signing_keys"] == {}
    vouched = others.signed(bob_keys["master_key"])
    assert ada.keys_of(bob.user_id)["master_keys"][bob.user_id] == vouched
    assert bob.keys_of(bob.user_id)["master_keys"][bob.user_id] == bob_keys["master_key"]


def session(index=0, verified=False, data="x"):
    quality = {"first_message_index": index, "forwarded_count": 0, "is_verified": verified}
    return quality | {"session_data": {"ciphertext": data}}


def new_backup(user):
    return user.ok("POST", "/room_keys/version", {"algorithm": "a", "auth_data": {}})["version"]


def test_a_backup_keeps_the_better_key(cairn):
    user = register(cairn)
    path = f"/room_keys/keys/!r:x/s?version={new_backup(user)}"
    offers = [
        session(5),
        session(6),
        session(4),
        session(9, True),
        session(0),
        session(9, True, "y"),
    ]
    for offer, kept in zip(offers, [0, 0, 2, 3, 3, 3], strict=True):
        assert user.ok("PUT", path, offer)["count"] == 1
        assert user.ok("GET", path) == offers[kept]
    new_backup(user)
    assert user.refusal("PUT", path, session()) == (403, "M_WRONG_ROOM_KEYS_VERSION")


def test_a_backup_of_several_pages_comes_back_whole(cairn):
    user = register(cairn)
    version = new_backup(user)
    query = f"?version={version}"
    assert user.ok("GET", "/room_keys/keys" + query) == {"rooms": {}}
    sessions = {f's/"{n}': session(n, data="x" * 700) for n in range(1200)}
    rooms = {f"!{n}:x": {"sessions": sessions} for n in range(3)}
    assert user.ok("PUT", "/room_keys/keys" + query, {"rooms": rooms})["count"] == 3600
    assert user.ok("GET", "/room_keys/keys" + query) == {"rooms": rooms}
    assert user.ok("GET", "/room_keys/keys/!1:x" + query) == rooms.pop("!1:x")
    assert user.ok("DELETE", "/room_keys/keys/!1:x" + query)["count"] == 2400
    assert user.ok("GET", "/room_keys/keys" + query) == {"rooms": rooms}
    user.ok("DELETE", f"/room_keys/version/{version}")
    assert user.refusal("GET", "/room_keys/version") == (404, "M_NOT_FOUND")
    assert new_backup(user) != version


def test_a_key_that_is_signed_again_is_the_same_key(cairn):
    owner, other = register(cairn), register(cairn)

    def upload(numbers, signature):
        def signed(keys):
            return {
                name: key | {"signatures": {owner.user_id: {"ed25519:D": signature}}}
                for name, key in keys.items()
            }

        body = {"one_time_keys": signed(one_time(numbers)), "fallback_keys": signed(one_time("f"))}
        return owner.ok("POST", "/keys/upload", body)["one_time_key_counts"]["signed_curve25519"]

    assert [upload([1], "a"), upload([1, 2], "b")] == [1, 2]
    assert [name for _ in range(3) for name in other.claim(owner)] == list(one_time([1, 2, "f"]))
    assert upload([1, 2], "c") == 0
    assert owner.sync()["device_unused_fallback_key_types"] == []
