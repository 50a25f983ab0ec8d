"""The application service API, on one server with its rate limits on."""

import json
import secrets
import time

import pytest

from tests.bridges.scripted import BY_BRIDGE, Puppet, ScriptedBridge
from tests.operations.watching import operator_token
from tests.rigs.basics import b64, q, until
from tests.rigs.members import Member, text
from tests.rigs.servers import World
from tests.rigs.web import call

ADMIN = "/_cairn/admin/v1"


@pytest.fixture(scope="module")
def server(tmp_path_factory, authority):
    world = World(tmp_path_factory.mktemp("bridges"), authority)
    with world.cleanups:
        yield world.cairn({"limits.rate": "true", "processes.fronts": "2"}).start()


@pytest.fixture(scope="module")
def ada(server):
    return Member(server, "ada")


@pytest.fixture
def add(server):
    added, token = [], operator_token(server)

    def add_bridge(**fields):
        added.append(bridge := ScriptedBridge(server.world, server, **fields))
        assert call(server.port, "POST", f"{ADMIN}/bridges", bridge.fields, token)[0] == 200
        return bridge

    yield add_bridge
    for bridge in added:
        call(server.port, "DELETE", f"{ADMIN}/bridges/{bridge.id}", None, token)


def code(answer):
    return answer[0], answer[1].get("errcode")


def test_the_commands_add_replace_list_and_remove(server):
    bridge = ScriptedBridge(server.world, server)
    assert code(bridge.bot.ask("GET", "/account/whoami")) == (401, "M_UNKNOWN_TOKEN")
    assert server.must("bridge", "add", bridge.file).startswith("Added")
    assert bridge.bot.ok("GET", "/account/whoami") == {"user_id": bridge.bot.id, "is_guest": False}
    assert bridge.id in (listed := server.must("bridge", "list")) and bridge.token not in listed

    bridge.file.write_text(json.dumps(bridge.fields | {"id": "twin"}))
    status, said = server.attempt("bridge", "add", bridge.file)
    assert status == 1 and "the same id or as_token" in said
    bridge.file.write_text(json.dumps(bridge.fields | {"as_token": "newer"}))
    assert server.must("bridge", "add", bridge.file).startswith("Replaced")
    assert bridge.bot.ask("GET", "/account/whoami")[0] == 401
    bridge.token = "newer"
    assert bridge.bot.ask("GET", "/account/whoami")[0] == 200

    server.must("bridge", "remove", bridge.id)
    assert bridge.bot.ask("GET", "/account/whoami")[0] == 401
    assert "No bridge has the ID" in server.attempt("bridge", "remove", bridge.id)[1]


def test_a_bridge_acts_only_as_its_registered_users(server, ada, add):
    bridge = add()
    assert bridge.puppet("Bob").ok("GET", "/account/whoami")["user_id"] == bridge.name_of("Bob")
    for user_id in (ada.id, bridge.name_of("nobody"), f"@{bridge.id}_x:elsewhere.test", "junk"):
        assert code(Puppet(bridge, user_id).ask("GET", "/account/whoami")) == (403, "M_FORBIDDEN")
    assert bridge.bot.ask("GET", f"{ADMIN}/bridges")[0] == 403

    def log_in(name, token=bridge.token):
        body = {"type": BY_BRIDGE, "identifier": {"type": "m.id.user", "user": name}}
        return call(server.port, "POST", "/login", body, token)

    token = log_in(f"{bridge.id}_Bob")[1]["access_token"]
    assert ada.ok("GET", "/account/whoami", token=token)["user_id"] == bridge.name_of("Bob")
    assert code(log_in("ada")) == (400, "M_EXCLUSIVE")
    assert code(log_in(bridge.id, None)) == (401, "M_MISSING_TOKEN")
    assert code(log_in(bridge.id, ada.token)) == (401, "M_UNKNOWN_TOKEN")
    assert {"type": BY_BRIDGE} in ada.ok("GET", "/login")["flows"]


def test_a_token_works_only_from_the_listed_networks(add):
    assert add(ip_range_whitelist=["192.0.2.0/24"]).bot.ask("GET", "/account/whoami")[0] == 403
    assert add(ip_range_whitelist=["127.0.0.1"]).bot.ask("GET", "/account/whoami")[0] == 200


def test_a_suspended_puppet_cannot_speak(server, add):
    room = (puppet := add().puppet("spam")).room()
    path = f"/_synapse/admin/v1/suspend/{q(puppet.id)}"
    assert call(server.port, "PUT", path, {"suspend": True}, operator_token(server))[0] == 200
    answer = puppet.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/1", text("hi"))
    assert code(answer) == (403, "M_USER_SUSPENDED")


def test_exclusive_names_are_the_bridges_alone(server, ada, add):
    bridge, refused = add(), (400, "M_EXCLUSIVE")
    everything = [{"regex": ".*", "exclusive": False}]
    other = add(namespaces={"users": everything, "aliases": everything})
    name, alias = f"{bridge.id}_x", f"#{bridge.id}_x:{server.server_name}"
    wish = {"username": name, "password": "a password", "auth": {"type": "m.login.dummy"}}
    assert code(call(server.port, "POST", "/register", wish)) == refused
    assert code(ada.ask("GET", f"/register/available?username={name}")) == refused
    assert "reserved for a bridge" in server.attempt("user", "add", name)[1]
    as_bridge = {"type": BY_BRIDGE, "username": name}
    assert code(other.bot.ask("POST", "/register", as_bridge)) == refused
    assert code(bridge.bot.ask("POST", "/register", as_bridge | {"username": "out"})) == refused
    assert bridge.bot.ok("POST", "/register", as_bridge)["access_token"]
    assert code(bridge.bot.ask("POST", "/register", as_bridge)) == (400, "M_USER_IN_USE")

    path, target = f"/directory/room/{q(alias)}", {"room_id": ada.room()}
    assert code(ada.ask("POST", "/createRoom", {"room_alias_name": name})) == refused
    assert code(ada.ask("PUT", path, target)) == code(other.bot.ask("PUT", path, target)) == refused
    assert code(bridge.bot.ask("POST", "/createRoom", {"room_alias_name": "out"})) == refused
    bridge.bot.ok("PUT", path, target)
    assert code(ada.ask("DELETE", path)) == refused
    bridge.bot.ok("DELETE", path)


def test_it_hears_of_its_rooms_and_of_no_others(server, ada, add):
    room, by_alias, by_id = ada.room(name="Lounge"), ada.room(), ada.room()
    bridge = add()
    watcher = add(namespaces={"rooms": [{"regex": by_id, "exclusive": False}]})
    ada.say(room, "before")
    ada.do(room, "invite", bridge.name_of("bob"))
    ada.say(room, "only invited")
    (bob := bridge.puppet("bob")).join(room)
    (cy := bridge.puppet("cy")).join(room)
    bob.do(room, "leave")
    ada.say(room, "cy is here")
    ada.do(room, "kick", cy.id)
    ada.say(room, "all gone")
    path = f"/directory/room/{q(f'#{bridge.id}_a:{server.server_name}')}"
    ada.say(by_alias, "no alias yet")
    bridge.bot.ok("PUT", path, {"room_id": by_alias})
    ada.say(by_id, "by ID")
    ada.say(by_alias, "by alias")

    bridge.awaits("by alias")
    watcher.awaits("by ID")
    assert (bridge.lines(), watcher.lines()) == (["cy is here", "by alias"], ["by ID"])
    members = [each for each in bridge.got() if each["type"] == "m.room.member"]
    assert [m["content"]["membership"] for m in members] == [
        "invite",
        *["join"] * 2,
        *["leave"] * 2,
    ]
    assert {"name": "Lounge"} in [e["content"] for e in members[0]["unsigned"]["invite_room_state"]]
    assert members[-1]["unsigned"]["prev_content"]["membership"] == "join"


def test_a_message_that_is_redacted_while_it_waits_comes_empty(ada, add):
    (bridge := add()).bot.join(room := ada.room())
    bridge.stop_taking()
    secret = ada.say(room, "secret")
    ada.ok("PUT", f"/rooms/{q(room)}/redact/{q(secret)}/1", {})
    ada.say(room, "end")
    tried = len(bridge.tries)
    assert until(lambda: len(bridge.tries) > tried + 1)
    bridge.take_again()
    bridge.awaits("end")
    assert bridge.lines() == ["end"] and not bridge.repeats_differ()
    assert [each["redacts"] for each in bridge.got() if "redacts" in each] == [secret]


def test_only_a_bridge_can_date_an_event(ada, add):
    (bot := add().bot).join(room := ada.room())
    own = bot.room()

    def date(who, room, path):
        event_id = who.ok("PUT", f"/rooms/{q(room)}/{path}?ts=1234", text("old"))["event_id"]
        return who.ok("GET", f"/rooms/{q(room)}/event/{q(event_id)}")["origin_server_ts"]

    assert date(bot, room, "send/m.room.message/1") == date(bot, own, "state/a.b/") == 1234
    assert date(ada, room, "send/m.room.message/1") > 1234
    assert [e["sender"] for e in ada.history(room)[-2:]] == [bot.id, ada.id]
    found = ada.ok("GET", f"/_matrix/client/v1/rooms/{q(room)}/timestamp_to_event?ts=1000&dir=f")
    assert found["origin_server_ts"] == 1234
    now_ms, hour_ms = int(time.time() * 1000), 3_600_000
    for bad in ("-1", "soon", 2**53, 1000 * now_ms, now_ms + 25 * hour_ms):
        assert bot.ask("PUT", f"/rooms/{q(room)}/send/a.b/2?ts={bad}", {})[0] == 400
    bot.ok("PUT", f"/rooms/{q(room)}/send/a.b/2?ts={now_ms + 14 * hour_ms}", {})  # A time zone.


def test_memberships_and_redactions_are_dated_too(ada, add):
    bridge = add()
    bob, cy, room = bridge.puppet("bob"), bridge.puppet("cy"), bridge.bot.room()
    ada.join(room)

    def date(who, path, **content):
        event_id = who.ok("PUT", f"/rooms/{q(room)}/{path}?ts=1234", content)["event_id"]
        return ada.ok("GET", f"/rooms/{q(room)}/event/{q(event_id)}")["origin_server_ts"]

    changes = (bob, bob, "join"), (bridge.bot, cy, "invite"), (bridge.bot, bob, "leave")
    for sender, target, membership in changes:
        assert date(sender, f"state/m.room.member/{q(target.id)}", membership=membership) == 1234
        assert ada.membership(room, target.id) == membership
    assert date(bridge.bot, "send/m.room.redaction/1", redacts=ada.say(room)) == 1234
    assert date(ada, f"state/m.room.member/{q(ada.id)}", membership="join", displayname="A") > 1234


def test_two_bridges_may_choose_one_transaction_id_for_one_member(ada, add):
    everyone, room = {"users": [{"regex": "@.*", "exclusive": False}]}, ada.room()
    one, two = (Puppet(add(namespaces=everyone), ada.id) for _ in range(2))
    sent = [who.say(room, txn="1") for who in (one, two, one)]
    assert sent[0] == sent[2] != sent[1]


def test_the_bot_lists_the_members_of_a_room_that_a_puppet_is_in(ada, add):
    bridge, path = add(), f"/rooms/{q(room := ada.room())}/joined_members"
    assert bridge.bot.ask("GET", path)[0] == 403
    (bob := bridge.puppet("bob")).join(room)
    assert bridge.bot.ok("GET", path)["joined"].keys() == {ada.id, bob.id}
    assert add().bot.ask("GET", path)[0] == 403
    bob.do(room, "leave")
    assert bridge.bot.ask("GET", path)[0] == 403


def test_with_no_device_it_proves_who_it_is_but_uploads_no_keys(server, add):
    bridge = add()
    assert code(bridge.bot.ask("POST", "/keys/upload", {})) == (400, "M_MISSING_PARAM")
    token = bridge.bot.ok("POST", f"/user/{q(bridge.bot.id)}/openid/request_token", {})
    path = f"/_matrix/federation/v1/openid/userinfo?access_token={q(token['access_token'])}"
    assert call(server.port, "GET", path) == (200, {"sub": bridge.bot.id})
    server.must("bridge", "remove", bridge.id)
    assert call(server.port, "GET", path)[0] == 401


def test_it_is_asked_for_unknown_aliases_and_users(server, ada, add):
    bridge = add()

    def make(request):
        if request.asked.startswith(f"rooms/#{bridge.id}_new"):
            return 200, {"made": bridge.bot.room(room_alias_name=f"{bridge.id}_new")}
        if request.asked == f"users/{bridge.name_of('new')}":
            return 200, {"made": bridge.puppet("new").id}
        return (500, {}) if "broken" in request.asked else None

    def join(name):
        return ada.ask("POST", f"/join/{q(f'#{bridge.id}_{name}:{server.server_name}')}", {})[0]

    bridge.rule = make
    assert [join("new"), join("none"), join("broken")] == [200, 404, 408]
    assert ada.ask("GET", f"/profile/{q(bridge.name_of('new'))}")[0] == 200
    assert ada.ask("GET", f"/profile/{q(bridge.name_of('none'))}")[0] == 404


def test_a_ping_says_what_is_wrong(ada, add):
    def ping(bridge, who=None):
        path = f"/_matrix/client/v1/appservice/{bridge.id}/ping"
        return (who or bridge.bot).ask("POST", path, {"transaction_id": "meow"})

    bridge, silent = add(), add(url=None)
    assert "duration_ms" in ping(bridge)[1]
    assert json.loads(bridge.log[-1].body) == {"transaction_id": "meow"}
    assert code(ping(silent)) == (400, "M_URL_NOT_SET")
    assert ping(bridge, ada)[0] == ping(bridge, silent.bot)[0] == 403
    bridge.fields["hs_token"] = "another"
    assert (code(answer := ping(bridge)), answer[1]["status"]) == ((502, "M_BAD_STATUS"), 403)
    bridge.respond = lambda request: None
    assert code(ping(bridge)) == (502, "M_CONNECTION_FAILED")


def test_clients_search_its_networks(ada, add):
    assert ada.ok("GET", "/thirdparty/protocols") == {}
    bridge, place = add(protocols=["irc"]), {"alias": "#a:b", "protocol": "irc", "fields": {}}
    answers = {
        "thirdparty/protocol/irc": {"icon": "i", "instances": [{"network_id": "net"}]},
        "thirdparty/location/irc?channel=#a": [place],
        f"thirdparty/user?userid={bridge.bot.id}": [{"userid": bridge.bot.id}],
    }
    bridge.rule = lambda request: request.asked in answers and (200, answers[request.asked])
    [instance] = ada.ok("GET", "/thirdparty/protocols")["irc"]["instances"]
    assert ada.ask("GET", "/thirdparty/protocol/xmpp")[0] == 404
    assert ada.ok("GET", f"/thirdparty/location/irc?channel=%23a&access_token={ada.token}") == [
        place
    ]
    assert ada.ok("GET", f"/thirdparty/user?userid={q(bridge.bot.id)}") == [
        {"userid": bridge.bot.id}
    ]

    def listed(**wish):
        return [each["room_id"] for each in ada.ok("POST", "/publicRooms", wish)["chunk"]]

    path = f"/directory/list/appservice/net/{q(room := bridge.bot.room())}"
    assert ada.ask("PUT", path, {"visibility": "public"})[0] == 403
    bridge.bot.ok("PUT", path, {"visibility": "public"})
    assert listed(third_party_instance_id=instance["instance_id"]) == [room]
    assert (listed(), listed(include_all_networks=True)) == ([], [room])
    bridge.bot.ok("PUT", path, {"visibility": "private"})
    assert listed(include_all_networks=True) == []


def test_ephemeral_events_go_to_those_that_ask(ada, add):
    bridge, deaf, room = add(receive_ephemeral=True), add(), ada.room()
    bridge.bot.join(room)
    deaf.bot.join(room)
    said = ada.say(room)
    ada.ok("POST", f"/rooms/{q(room)}/receipt/m.read.private/{q(said)}", {})
    ada.ok("POST", f"/rooms/{q(room)}/receipt/m.read/{q(said)}", {})
    ada.ok("PUT", f"/rooms/{q(room)}/typing/{q(ada.id)}", {"typing": True, "timeout": 60000})
    status = secrets.token_hex()
    ada.ok("PUT", f"/presence/{q(ada.id)}/status", {"presence": "online", "status_msg": status})

    def got(kind):
        return [each for each in bridge.got("ephemeral") if each["type"] == kind]

    assert until(lambda: status in str(got("m.presence")) and got("m.typing") and got("m.receipt"))
    typing = {"type": "m.typing", "room_id": room, "content": {"user_ids": [ada.id]}}
    assert got("m.typing") == [typing]
    assert [list(each["content"][said]) for each in got("m.receipt")] == [["m.read"]]
    assert deaf.got("ephemeral") == []


def test_a_puppets_device_gets_its_keys_in_transactions(ada, add):
    bridge = add(receive_ephemeral=True, **{"org.matrix.msc3202": True})
    device = Puppet(bridge, (bob := bridge.puppet("bob")).id, "PHONE")
    assert code(device.ask("GET", "/account/whoami")) == (400, "M_UNKNOWN_DEVICE")
    assert [bob.ask("PUT", "/devices/PHONE", {})[0] for _ in range(2)] == [201, 200]
    device.upload_keys().ok("POST", "/keys/upload", {"one_time_keys": {"a:1": "k", "a:2": "l"}})
    bob.join(ada.room())
    assert ada.devices_of(bob.id) == ["PHONE"]
    ada.ok("POST", "/keys/claim", {"one_time_keys": {bob.id: {"PHONE": "a"}}})
    ada.ok("PUT", "/sendToDevice/a.b/1", {"messages": {bob.id: {"*": {"n": 1}}}})
    ada.upload_keys()

    def last(name):
        bodies = list(bridge.transactions.values())
        return [b[key] for b in bodies if (key := f"org.matrix.msc3202.{name}") in b][-1:]

    assert until(lambda: ada.id in str(last("device_lists")))
    message = {"type": "a.b", "sender": ada.id, "content": {"n": 1}}
    address = {"to_user_id": bob.id, "to_device_id": "PHONE"}
    assert bridge.got("de.sorunome.msc2409.to_device") == [message | address]
    assert last("device_one_time_keys_count")[0][bob.id]["PHONE"]["a"] == 1
    assert not device.sync().get("to_device", {}).get("events")
    ada.ok("PUT", "/sendToDevice/a.b/2", {"messages": {bob.id: {"*": {"n": 1}}}})
    assert device.sync()["to_device"]["events"] == [message]  # It has shown that it syncs.
    bob.ok("DELETE", "/devices/PHONE")
    assert ada.devices_of(bob.id) == []


def test_a_member_whose_name_a_bridge_takes_still_gets_their_keys(server, ada, add):
    (eve := Member(server, f"taken{secrets.token_hex(4)}")).sync()
    taken = {"users": [{"regex": eve.id, "exclusive": True}]}
    add(namespaces=taken, receive_ephemeral=True, **{"org.matrix.msc3202": True})
    ada.ok("PUT", "/sendToDevice/a.b/eve", {"messages": {eve.id: {"*": {"n": 1}}}})
    assert [each["content"] for each in eve.sync()["to_device"]["events"]] == [{"n": 1}]


def test_it_gets_no_keys_for_a_puppet_whose_name_it_has_given_up(ada, add):
    options = {"receive_ephemeral": True, "org.matrix.msc3202": True}
    (bob := (first := add(**options)).puppet("bob")).ask("PUT", "/devices/PHONE", {})
    narrowed = add(name=first.id, namespaces={}, **options)
    ada.ok("PUT", "/sendToDevice/a.b/bob", {"messages": {bob.id: {"*": {}}}})
    narrowed.bot.say(narrowed.bot.room(), "end")
    narrowed.awaits("end")
    assert narrowed.got("de.sorunome.msc2409.to_device") == []


def test_a_bridge_replaces_cross_signing_keys_with_no_password(ada, add):
    bot = add().bot
    for key in (b64(secrets.token_bytes(32)) for _ in range(2)):
        master = {"user_id": bot.id, "usage": ["master"], "keys": {f"ed25519:{key}": key}}
        bot.ok("POST", "/keys/device_signing/upload", {"master_key": master})
        found = ada.ok("POST", "/keys/query", {"device_keys": {bot.id: []}})
        assert found["master_keys"][bot.id]["keys"] == master["keys"]


def test_rate_limits_spare_the_bot_and_an_unlimited_bridge(add):
    def first_refusal(who, tries):
        """Each of the two fronts allows a burst of 20."""
        statuses = (who.ask("POST", f"/join/{q(room)}", {})[0] for _ in range(tries))
        return next((status for status in statuses if status != 200), None)

    limited, free = add(), add(rate_limited=False)
    room = limited.bot.room()
    assert [first_refusal(who, 80) for who in (limited.bot, free.puppet("a"))] == [None, None]
    assert first_refusal(limited.puppet("a"), 1000) == 429
    wishes = ({"type": BY_BRIDGE, "username": f"{limited.id}_{n}"} for n in range(150))
    assert {limited.bot.ask("POST", "/register", wish)[0] for wish in wishes} == {200}


def test_puppets_spend_one_allowance(server, add):
    def spent(user_id):
        path = f"{ADMIN}/budget/members/{q(user_id)}"
        return call(server.port, "GET", path, None, operator_token(server))[1]["state_bytes"]

    (puppet := (bridge := add()).puppet("a")).room()
    assert spent(puppet.id) == 0 < spent(bridge.bot.id)
