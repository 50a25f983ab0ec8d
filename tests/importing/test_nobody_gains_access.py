"""What Synapse kept from someone, by a setting, a flag or a kick, is still kept from them."""

import json

import pytest

from tests.importing.test_accounts_move_in import ADMIN, Gateway, become_admin
from tests.rigs.basics import need, q, until
from tests.rigs.members import Member
from tests.rigs.moving_in import OldServer, both_ways
from tests.rigs.web import call


def bodies(events):
    return [event["content"]["body"] for event in events if "body" in event["content"]]


@pytest.mark.parametrize("pages", ["all", "one"])
def test_a_kicked_member_reads_nothing_that_was_backfilled_after_the_kick(world, pages):
    synapse, peer = world.gated(OldServer(world)), world.synapse()
    world.start()
    ada, bob, pat = Member(synapse, "ada"), Member(synapse, "bob"), Member(peer, "pat")
    room = pat.room("private_chat", invite=[ada.id, bob.id])
    for member in (ada, bob):
        member.join(room, peer)
        member.state(room)
    need(until(lambda: pat.membership(room, bob.id) == "join"), "Bob's join")
    hello = pat.say(room, "hello")
    need(until(lambda: bob.sees(room, hello)), "federation")
    synapse.gate.rule = lambda request: (
        200 if request.is_send and b"secret" in request.body else None
    )
    pat.ok("POST", f"/rooms/{q(room)}/kick", {"user_id": bob.id, "reason": "secret"})
    kick = pat.state_ids(room)["m.room.member", bob.id]
    later = [pat.say(room, "secret")]
    pat.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": bob.id, "reason": "secret"})
    later += [pat.say(room, f"secret {number}") for number in range(14)]
    need(until(lambda: any(b"secret 13" in each.body for each in synapse.gate.sends(0))), "sends")
    newest = pat.say(room, "newest")
    need(until(lambda: ada.sees(room, newest)), "the newest event")
    need(until(lambda: len(bodies(ada.history(room))) == 17), "the backfill")
    if pages == "one":  # As if the backfill had stopped short of the kick.
        synapse.sql("UPDATE events SET outlier = true WHERE event_id = %s", kick)

    synapse.move()
    assert all(ada.sees(room, each) for each in later)
    assert bob.sees(room, hello)
    assert [each for each in later if bob.sees(room, each)] == []
    assert not any("secret" in body for body in bodies(bob.history(room)))


@both_ways
def test_names_that_synapse_reserved_cannot_be_registered(world, way):
    bridge = {"id": "chat", "url": None, "as_token": "as", "hs_token": "hs"}
    ghosts = {"users": [{"regex": "@chat_.*", "exclusive": True}]}
    (file := world.root / "bridge.yaml").write_text(
        json.dumps(bridge | {"sender_localpart": "bot", "namespaces": ghosts})
    )
    notices = {"system_mxid_localpart": "server"}
    synapse = OldServer(world, app_service_config_files=[str(file)], server_notices=notices).start()
    ada, name = become_admin(synapse, "ada"), synapse.server_name
    synapse.copy_so_far(way)
    room = ada.room("private_chat", invite=[f"@{n}:{name}" for n in ("bot", "chat_1", "newhire")])
    assert call(synapse.port, "POST", f"/join/{q(room)}", {}, "as")[0] == 200
    shutdown = {"new_room_user_id": f"@warden:{name}", "purge": False}
    ada.ok("DELETE", f"{ADMIN}/rooms/{q(ada.room())}", shutdown)

    cairn = synapse.move()

    def register(username):
        wish = {"username": username, "password": "mine", "auth": {"type": "m.login.dummy"}}
        return call(cairn.port, "POST", "/register", wish)[0]

    assert [register(each) for each in ("bot", "server", "chat_1", "warden")] == [400] * 4
    assert register("newhire") == 200


@pytest.mark.parametrize(
    ("setting", "losses"),
    [
        ("enable_registration: false", ()),
        ("registrations_require_3pid: [email]", ("--accept=registration-tokens",)),
    ],
    ids=["closed", "with email"],
)
def test_a_token_that_was_not_enough_on_synapse_admits_nobody(world, setting, losses):
    ada = become_admin(synapse := OldServer(world).start(), "ada")
    ada.ok("POST", f"{ADMIN}/registration_tokens/new", {"token": "old"})
    synapse.retire()
    (last := world.root / "last.yaml").write_text(setting)
    cairn = synapse.standby(settings={"registration.open": None})
    cairn.must("move", "start", "--from-synapse", synapse.config_file, "--from-synapse", last)
    if losses:
        assert "--accept registration-tokens" in cairn.attempt("move", "cutover")[1]
    cairn.must("move", "cutover", *losses)

    validity = "/_matrix/client/v1/register/m.login.registration_token/validity?token=old"
    assert not call(cairn.port, "GET", validity)[1].get("valid")
    ada.ok("PUT", f"{ADMIN}/registration_tokens/old", {"expiry_time": None})
    assert call(cairn.port, "GET", validity)[1]["valid"]


@both_ways
def test_a_sanctioned_account_is_pushed_nothing(world, way):
    synapse = OldServer(world, account_validity={"enabled": True, "period": "6w"}).start()
    room, gateways = (ada := Member(synapse, "ada")).room(), {}
    for name in ("expired", "banned", "bob"):
        (member := Member(synapse, name)).join(room)
        gateways[name] = Gateway(world)
        pusher = dict.fromkeys(("app_id", "pushkey", "app_display_name", "lang"), name)
        data = {"url": f"http://{gateways[name].name}/_matrix/push/v1/notify"}
        pusher |= {"kind": "http", "device_display_name": name, "data": data}
        member.ok("POST", "/pushers/set", pusher)
    synapse.copy_so_far(way)
    synapse.sql("UPDATE account_validity SET expiration_ts_ms = 1 WHERE user_id ~ '^@expired'")
    synapse.sql("UPDATE users SET shadow_banned = true WHERE name ~ '^@banned'")

    synapse.move("sanctions")
    for _ in range(3):
        said = ada.say(room)
        assert until(lambda said=said: said in gateways["bob"].event_ids)
    assert gateways["expired"].event_ids == gateways["banned"].event_ids == []
