"""Members keep their sessions, passwords, keys, settings and files."""

import json
import os

import pymacaroons
from nacl.signing import SigningKey

from cairn.protocol.canonical import encode_canonical
from tests.move.moving_rig import tracebacks
from tests.operations.watching import operator_token
from tests.rigs.basics import b64, q, until
from tests.rigs.members import PASSWORD, Member, section, sign_in
from tests.rigs.moving_in import OldServer, both_ways
from tests.rigs.web import JSON, Listener, call, raw

ADMIN = "/_synapse/admin/v1"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
ONCE = "signed_curve25519"


def become_admin(synapse, name):
    member = Member(synapse, name)
    synapse.sql("UPDATE users SET admin = 1 WHERE name = %s", member.id)
    return member


def whoami(server, token):
    status, reply = call(server.port, "GET", "/account/whoami", auth=token)
    return reply["user_id"] if status == 200 else (status, reply["soft_logout"])


@both_ways
def test_sessions_and_passwords_work_and_sanctions_hold(world, way):
    synapse = OldServer(world, allow_guest_access=True).start()
    long_password = "\N{LATIN SMALL LIGATURE FI}ne " + "x" * 60
    ada, bob = Member(synapse, "ada", long_password), Member(synapse, "bob", refresh_token=True)
    gone = bob.another_device()
    synapse.copy_so_far(way)
    gone.ok("POST", "/logout", {})
    # Bob never gets this answer, so he still holds the refresh token from before.
    bob.ok("POST", "/refresh", {"refresh_token": bob.login["refresh_token"]})
    again = ada.ok("POST", "/login", ada.proof | {"device_id": ada.device})["access_token"]
    locked, closed = Member(synapse, "locked"), Member(synapse, "closed")
    room = closed.room()
    ada.token = again
    ada.join(room)
    secret = closed.say(room, "forget me")
    closed.ok("POST", "/account/deactivate", {"auth": closed.proof, "erase": True})
    synapse.await_no_rows("users_pending_deactivation")
    guest = call(synapse.port, "POST", "/register?kind=guest", {})[1]
    newcomer = Member(synapse, "newcomer")
    newcomer.join(room)
    synapse.sql("UPDATE users SET locked = true WHERE name = %s", locked.id)
    suspended, banned = Member(synapse, "suspended"), Member(synapse, "banned")
    synapse.sql("UPDATE users SET suspended = true WHERE name = %s", suspended.id)
    synapse.sql("UPDATE users SET shadow_banned = true WHERE name = %s", banned.id)
    # An account from before user IDs had to be in lower case, with a token of that time.
    elder = f"@Elder:{synapse.server_name}"
    macaroon = pymacaroons.Macaroon(synapse.server_name, "key", "a secret")
    for caveat in ("gen = 1", f"user_id = {elder}", "type = access"):
        macaroon.add_first_party_caveat(caveat)
    synapse.sql(
        "INSERT INTO users SELECT %s, password_hash FROM users WHERE name = %s",
        elder,
        bob.id,
    )
    synapse.sql("INSERT INTO devices (user_id, device_id) VALUES (%s, 'OLD')", elder)
    synapse.sql(
        "INSERT INTO access_tokens VALUES (999, %s, 'OLD', %s)", elder, macaroon.serialize()
    )

    cairn = synapse.move("guests", "sanctions")

    assert whoami(cairn, again) == ada.id
    assert whoami(cairn, macaroon.serialize()) == elder
    assert whoami(cairn, ada.login["access_token"]) == whoami(cairn, banned.token) == (401, True)
    assert whoami(cairn, locked.token) == (401, True)
    assert sign_in(cairn, "locked", PASSWORD)[1]["errcode"] == "M_USER_LOCKED"
    assert suspended.ask("POST", "/createRoom", {})[1]["errcode"] == "M_USER_SUSPENDED"
    unlock = f"/_synapse/admin/v2/users/{q(locked.id)}", {"locked": False}
    ada.ok("PUT", *unlock, token=operator_token(cairn))
    assert whoami(cairn, locked.token) == sign_in(cairn, "locked", PASSWORD)[1]["user_id"]
    for token in (gone.token, closed.token, guest["access_token"], again[:-1], "syt_", "MD"):
        assert whoami(cairn, token) == (401, False)
    refreshed = bob.ok("POST", "/refresh", {"refresh_token": bob.login["refresh_token"]})
    assert whoami(cairn, refreshed["access_token"]) == bob.id

    assert sign_in(cairn, "ada", long_password)[0] == 200
    assert sign_in(cairn, "eLDER", PASSWORD)[1]["user_id"] == elder
    for name, password in (("ada", PASSWORD), ("banned", PASSWORD), ("closed", PASSWORD)):
        assert sign_in(cairn, name, password)[0] == 403
    for name in ("elder", "closed"):
        assert call(cairn.port, "GET", f"/register/available?username={name}")[0] == 400
    assert cairn.attempt("user", "add", "elder")[0] == 1
    ada.ok("POST", "/account/password", {"auth": ada.proof, "new_password": "a new one"})
    assert [sign_in(cairn, "ada", each)[0] for each in ("a new one", long_password)] == [200, 403]

    path = f"/rooms/{q(room)}/event/{q(secret)}"
    assert ada.ok("GET", path)["content"]["body"] == "forget me"
    assert newcomer.ok("GET", path)["content"] == {}
    assert not tracebacks(cairn)


class Identity:
    """A member's cross-signing keys."""

    def __init__(self, member):
        self.user_id, self.secrets, self.keys = member.id, {}, {}
        for usage in ("master", "self_signing", "user_signing"):
            self.secrets[usage] = SigningKey.generate()
            key = {
                "user_id": member.id,
                "usage": [usage],
                "keys": {self.key_id(usage): self.name(usage)},
            }
            self.keys[usage] = key if usage == "master" else self.sign("master", key)
        upload = {f"{usage}_key": key for usage, key in self.keys.items()}
        member.ok("POST", "/keys/device_signing/upload", upload)

    def name(self, usage):
        return b64(bytes(self.secrets[usage].verify_key))

    def key_id(self, usage):
        return f"ed25519:{self.name(usage)}"

    def sign(self, usage, key):
        bare = {k: v for k, v in key.items() if k not in ("signatures", "unsigned")}
        signature = b64(self.secrets[usage].sign(encode_canonical(bare)).signature)
        return bare | {"signatures": {self.user_id: {self.key_id(usage): signature}}}


def published_keys(member, *users):
    reply = member.ok("POST", "/keys/query", {"device_keys": {user.id: [] for user in users}})
    for devices in reply["device_keys"].values():
        for device in devices.values():
            device.pop("unsigned", None)
    return reply


def nudge(sender, receiver, kind):
    messages = {receiver.id: {receiver.device: {"n": 1}}}
    sender.ok("PUT", f"/sendToDevice/{kind}/{kind}{receiver.device}", {"messages": messages})


def kinds(to_device):
    return [event["type"] for event in to_device.get("events", ())]


@both_ways
def test_encryption_goes_on_from_old_sync_tokens(world, way):
    synapse = OldServer(world).start()
    ada, bob = Member(synapse, "ada").upload_keys(), Member(synapse, "bob").upload_keys()
    encrypted = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
    room, parted = ada.room(initial_state=[encrypted]), ada.room()
    bob.join(room)
    bob.join(parted)
    synapse.copy_so_far(way)
    ours, theirs = Identity(ada), Identity(bob)
    device = published_keys(ada, ada)["device_keys"][ada.id][ada.device]
    signed = {
        ada.id: {ada.device: ours.sign("self_signing", device)},
        bob.id: {theirs.name("master"): ours.sign("user_signing", theirs.keys["master"])},
    }
    assert not ada.ok("POST", "/keys/signatures/upload", signed)["failures"]
    for name in "cba":
        ada.ok(
            "POST",
            "/keys/upload",
            {"one_time_keys": {f"{ONCE}:{name}": {"key": name, "signatures": {}}}},
        )
    ada.ok("POST", "/keys/upload", {"fallback_keys": {f"{ONCE}:f": {"key": "f", "signatures": {}}}})

    def claim():
        reply = bob.ok("POST", "/keys/claim", {"one_time_keys": {ada.id: {ada.device: ONCE}}})
        [key] = reply["one_time_keys"][ada.id][ada.device].values()
        return key["key"]

    assert claim() == "c"
    backup = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {"a": "b"}}
    kept, deleted = (ada.ok("POST", "/room_keys/version", backup)["version"] for _ in range(2))
    ada.ok("DELETE", f"/room_keys/version/{deleted}")
    key = {"first_message_index": 1, "forwarded_count": 0, "is_verified": True}
    sessions = {f"s{n}": key | {"session_data": {"ciphertext": "x" * 300}} for n in range(1100)}
    ada.ok("PUT", f"/room_keys/keys/{q(room)}?version={kept}", {"sessions": sessions})

    phone, sliding = bob.another_device(), {"extensions": {"to_device": {"enabled": True}}}
    for each in (bob, phone):
        nudge(ada, each, "test.seen")
    assert kinds(bob.sync()["to_device"]) == ["test.seen"]
    reply = phone.ok("POST", SLIDING, sliding)
    sliding["extensions"]["to_device"]["since"] = reply["extensions"]["to_device"]["next_batch"]
    for each in (bob, phone):
        nudge(ada, each, "test.unseen")
    ada.do(parted, "kick", bob.id)
    ada.another_device().upload_keys()
    missed = ada.say(room, "while Bob was away")

    def views():
        paths = "/room_keys/version", f"/room_keys/keys?version={kept}"
        keys = [published_keys(each, ada, bob) for each in (ada, bob)]
        return keys, [ada.ok("GET", path) for path in paths]

    before = views()
    cairn = synapse.move()
    assert views() == before
    assert [claim() for _ in range(4)] == ["b", "a", "f", "f"]
    assert int(ada.ok("POST", "/room_keys/version", backup)["version"]) > int(deleted)

    for each in (bob, phone):
        nudge(ada, each, "test.new")
    news = bob.sync()
    assert kinds(news["to_device"]) == ["test.unseen", "test.new"]
    assert section(news, "join", room)["timeline"]["limited"]
    assert section(news, "join", room)["timeline"]["events"][-1]["event_id"] == missed
    assert section(news, "leave", parted)
    assert ada.id in news["device_lists"]["changed"]
    assert not kinds(bob.sync().get("to_device", {}))
    refusal = phone.ask("POST", f"{SLIDING}?pos={q(reply['pos'])}", sliding)[1]
    assert refusal["errcode"] == "M_UNKNOWN_POS"
    reply = phone.ok("POST", SLIDING, sliding)
    assert kinds(reply["extensions"]["to_device"]) == ["test.unseen", "test.new"]
    assert not tracebacks(cairn)


class Gateway(Listener):
    def __init__(self, world):
        super().__init__(world, tls=False)
        self.event_ids, self.counts = [], {}

    def respond(self, request):
        self.counts = json.loads(request.body)["notification"].get("counts", self.counts)
        if event_id := json.loads(request.body)["notification"].get("event_id"):
            self.event_ids.append(event_id)
        return 200, b'{"rejected":[]}', JSON


@both_ways
def test_settings_receipts_and_pushers_come_along(world, way):
    synapse, gateway = OldServer(world).start(), Gateway(world)
    ada, bob = become_admin(synapse, "ada"), Member(synapse, "bob")
    room, forgotten = ada.room(room_alias_name="hall", visibility="public"), ada.room()
    for each in (room, forgotten):
        bob.join(each)
    synapse.copy_so_far(way)
    bob.do(forgotten, "leave")
    bob.do(forgotten, "forget")
    user, rules = f"/user/{q(bob.id)}", "/pushrules/global"
    stored = {
        f"{user}/account_data/m.direct": {ada.id: [room]},
        f"{user}/account_data/test.large": {"text": "é" * 300_000, "ratio": 0.5},
        f"{user}/rooms/{q(room)}/account_data/test.colour": {"is": "blue"},
        f"/profile/{q(bob.id)}/displayname": {"displayname": "Bob Smith"},
        f"{rules}/content/older": {"pattern": "cake", "actions": ["notify"]},
        f"{rules}/content/newer": {"pattern": "pie", "actions": []},
        f"{rules}/content/older/enabled": {"enabled": False},
        f"{rules}/sender/{q('@dull:example.org')}": {"actions": []},
        f"{rules}/override/mine": {
            "conditions": [{"kind": "room_member_count", "is": "9"}],
            "actions": [],
        },
        f"{rules}/override/.m.rule.suppress_notices/enabled": {"enabled": False},
        f"{rules}/underride/.m.rule.call/actions": {"actions": []},
    }
    for path, body in stored.items():
        bob.ok("PUT", path, body)
    bob.ok("PUT", f"{user}/rooms/{q(room)}/tags/m.favourite", {"order": 0.25})
    filter_id = bob.ok("POST", f"{user}/filter", {"room": {"timeline": {"limit": 2}}})["filter_id"]
    pusher = dict.fromkeys(("app_id", "pushkey", "app_display_name", "device_display_name"), "a")
    url = f"http://{gateway.name}/_matrix/push/v1/notify"
    bob.ok("POST", "/pushers/set", pusher | {"kind": "http", "lang": "en", "data": {"url": url}})
    said = [ada.say(room, str(n), txn=f"retried{n}") for n in range(5)]
    assert until(lambda: gateway.event_ids == said)
    bob.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(said[2])}", {})
    bob.ok("POST", f"/rooms/{q(room)}/report/{q(said[0])}", {"reason": "dull"})
    ada.ok("POST", f"{ADMIN}/registration_tokens/new", {"token": "come-in", "uses_allowed": 3})
    ada.ok("PUT", f"{ADMIN}/rooms/{q('!bad:example.org')}/block", {"block": True})

    def views():
        own = [*stored, f"{user}/rooms/{q(room)}/tags", f"{user}/filter/{filter_id}"]
        own += [
            f"/directory/room/{q('#hall:' + synapse.server_name)}",
            f"/directory/list/room/{q(room)}",
        ]
        admins = [f"{ADMIN}/registration_tokens", f"{ADMIN}/rooms/{q('!bad:example.org')}/block"]
        synced = section(bob.sync(fresh=True, filter=filter_id), "join", room)
        [report] = ada.ok("GET", f"{ADMIN}/event_reports")["event_reports"]
        return {
            **{path: bob.ok("GET", path) for path in own},
            **{path: ada.ok("GET", path) for path in admins},
            "keywords": [r for r in bob.ok("GET", f"{rules}/")["content"] if not r["default"]],
            "pushers": [each["data"] for each in bob.ok("GET", "/pushers")["pushers"]],
            "timeline": [event["event_id"] for event in synced["timeline"]["events"]],
            "receipts": [
                e["content"] for e in synced["ephemeral"]["events"] if e["type"] == "m.receipt"
            ],
            "unread": synced["unread_notifications"],
            "report": [report[name] for name in ("event_id", "user_id", "sender", "received_ts")],
            "forgotten": section(
                bob.sync(fresh=True, filter={"room": {"include_leave": True}}), "leave", forgotten
            ),
        }

    before = views()
    assert before["unread"]["notification_count"] == 2
    cairn = synapse.move()
    assert views() == before
    assert ada.say(room, "4", txn="retried4") == said[4]
    ada.say(room, "pie")
    said.append(ada.say(room, "on Cairn"))
    assert until(lambda: said[-1] in gateway.event_ids)
    assert gateway.event_ids == said
    found = ada.ok("POST", "/user_directory/search", {"search_term": "smith"})["results"]
    assert [each["user_id"] for each in found] == [bob.id]
    assert not tracebacks(cairn)


@both_ways
def test_uploads_keep_their_ids_dates_and_quarantine(world, way):
    synapse = OldServer(world).start()
    ada = become_admin(synapse, "ada")
    synapse.copy_so_far(way)
    contents = {name: os.urandom(100) for name in ("public", "avatar", "stale", "bad", "lost")}
    contents |= {"large": os.urandom(5 << 20), "whole chunk": os.urandom(2 << 20)}
    ids = {}
    for name, data in contents.items():
        headers = ada.headers | {"Content-Type": "text/plain"}
        reply = raw(
            synapse.port, "POST", f"/_matrix/media/v3/upload?filename={q(name)}", data, headers
        )
        ids[name] = json.loads(reply[1])["content_uri"].rpartition("/")[2]
    ids["reserved"] = ada.ok("POST", "/_matrix/media/v1/create", {})["content_uri"].rpartition("/")[
        2
    ]
    name_of = {name: f"{synapse.server_name}/{media_id}" for name, media_id in ids.items()}
    ada.ok("PUT", f"/profile/{q(ada.id)}/avatar_url", {"avatar_url": f"mxc://{name_of['avatar']}"})
    ada.ok("POST", f"{ADMIN}/media/quarantine/{name_of['bad']}", {})
    change = "UPDATE local_media_repository SET {} WHERE media_id = ANY(%s)".format
    synapse.sql(change("authenticated = false"), [ids["public"]])
    synapse.sql(change("created_ts = 1000"), [ids["avatar"], ids["stale"]])
    next(synapse.media.glob(f"local_content/*/*/{ids['lost'][4:]}")).unlink()

    cairn = synapse.move("missing-files", settings={"media.quota": "3MB"})

    def download(name, path="/_matrix/client/v1/media", headers=ada.headers):
        return raw(cairn.port, "GET", f"{path}/download/{name_of[name]}", None, headers)

    for name in ("public", "stale", "large", "whole chunk"):
        status, data, headers = download(name)
        assert (status, data == contents[name]) == (200, True)
        assert headers["Content-Type"] == "text/plain" and q(name) in headers["Content-Disposition"]
    assert [download(name)[0] for name in ("bad", "lost")] == [404, 404]
    assert [download(n, "/_matrix/media/v3", {})[0] for n in ("public", "large")] == [200, 404]
    pages = [ada.ok("GET", f"{ADMIN}/users/{q(ada.id)}/media?limit=2&from={n}") for n in (0, 2, 4)]
    listed = [each["upload_name"] for page in pages for each in page["media"]]
    assert sorted(listed) == sorted(contents.keys() - {"lost"})

    cairn.stop()
    cairn.settings |= {"media.max_age": "30 days", "media.quota": "1GB"}
    cairn.up()
    ada.ok("PUT", f"/_matrix/media/v3/upload/{name_of['reserved']}", b"late")
    assert download("reserved")[1] == b"late"
    assert until(lambda: download("stale")[0] == 404)
    assert download("avatar")[0] == download("public")[0] == 200
    ada.ok("POST", f"{ADMIN}/user/{q(ada.id)}/media/quarantine", {})
    assert {download(name)[0] for name in ids} == {404}
    assert not tracebacks(cairn)
