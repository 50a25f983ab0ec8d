"""The copy is compared with Synapse. What differs is copied again, or else named."""

import json

from tests.importing.test_accounts_move_in import ADMIN, become_admin, nudge
from tests.importing.test_commands_for_moving_in import refusal
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import q, until
from tests.rigs.members import PASSWORD, Member, section, sign_in
from tests.rigs.moving_in import PEPPER, OldServer, both_ways
from tests.rigs.web import raw


def upload(member, data):
    """Gives its name, and its file in Synapse's folder."""
    medium = member.ok("POST", "/_matrix/media/v3/upload", data)["content_uri"][len("mxc://") :]
    [file] = member.server.media.glob(f"local_content/*/*/{medium.partition('/')[2][4:]}")
    return medium, file


def download(member, medium):
    path = f"/_matrix/client/v1/media/download/{medium}"
    return raw(member.address, "GET", path, None, member.headers)[:2]


def begin(synapse, way, *argv):
    """A standby that has copied everything once."""
    if way == "stopped":
        synapse.retire()
    else:
        synapse.await_no_rows("background_updates")
        argv += "--synapse-url", synapse.client_url
    cairn = synapse.standby(takes_ports=False)
    cairn.must("move", "start", "--from-synapse", synapse.config_file, *argv)
    return cairn


@both_ways
def test_uploads_that_are_fetched_after_the_first_copy_come_along(world, way):
    ada = become_admin(synapse := OldServer(world).start(), "ada")
    uploads = {data: upload(ada, data) for data in (b"late", b"half fetched", b"quarantined")}
    ada.ok("POST", f"{ADMIN}/media/quarantine/{uploads[b'quarantined'][0]}", {})
    for _, file in uploads.values():
        file.unlink()
    uploads[b"half fetched"][1].write_bytes(b"half")
    ada.server = cairn = begin(synapse, way)
    assert "missing-files" in refusal(cairn, "cutover")

    for data, (_, file) in uploads.items():
        file.write_bytes(data)
    cairn.must("move", "cutover")
    assert download(ada, uploads[b"quarantined"][0])[0] == 404
    ada.ok("POST", f"{ADMIN}/media/unquarantine/{uploads[b'quarantined'][0]}", {})
    for data, (medium, _) in uploads.items():
        assert download(ada, medium) == (200, data)


def test_accepting_one_missing_file_does_not_accept_the_next(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    upload(ada, b"first")[1].unlink()
    cairn = begin(synapse, "live", "--accept", "missing-files")
    cairn.must("move", "cutover", "--rehearse")
    medium, file = upload(ada, b"second")
    file.unlink()
    assert medium.partition("/")[2] in refusal(cairn, "cutover")


@both_ways
def test_settings_that_are_corrected_after_the_first_copy_take_effect(world, way):
    ada = Member(synapse := OldServer(world).start(), "ada")
    medium, _ = upload(ada, b"on a web page")
    (last := world.root / "last.yaml").write_text("password_config: {enabled: false}")
    cairn = begin(synapse, way, "--from-synapse", last)
    assert "--accept passwords" in refusal(cairn, "cutover")
    last.write_text("password_config: {pepper: mistyped}")
    cairn.must("move", "start")
    last.write_text(f"password_config: {{pepper: {PEPPER}}}\nenable_authenticated_media: false")
    cairn.must("move", "cutover")
    assert sign_in(cairn, "ada", PASSWORD)[0] == 200
    assert raw(cairn.port, "GET", f"/_matrix/media/v3/download/{medium}")[0] == 200


def test_changes_that_no_trigger_saw_are_found_and_copied(world):
    ada = Member(synapse := OldServer(world).start(), "ada")
    phone, path = ada.another_device(), f"/user/{q(ada.id)}/account_data/test.note"
    ada.ok("PUT", path, {"is": "old"})
    cairn = begin(synapse, "live")
    ada.ok("PUT", path, {"is": "new"})
    phone.ok("POST", "/logout", {})
    Member(synapse, "bob")
    synapse.sql("DELETE FROM cairn_move_changes")

    cairn.must("move", "cutover")
    ada.server = phone.server = cairn
    assert ada.ok("GET", path) == {"is": "new"}
    assert phone.ask("GET", "/account/whoami")[0] == 401
    assert sign_in(cairn, "bob", PASSWORD)[0] == 200


@both_ways
def test_what_is_too_large_is_named_and_stops_nothing(world, way):
    synapse = OldServer(world).start()
    ada, odd, huge = Member(synapse, "ada"), Member(synapse, "odd"), "x" * 9_000_000
    cairn = begin(synapse, way) if way == "live" else None
    kept = {
        f"/user/{q(ada.id)}/account_data/test.notes": {"text": "\N{EURO SIGN}" * 600_000},
        f"/profile/{q(ada.id)}/org.numbers": {"org.numbers": [1e308] * 300},
    }
    for path, body in kept.items():
        ada.ok("PUT", path, json.dumps(body).encode())
    version = odd.ok("POST", "/room_keys/version", {"algorithm": "a", "auth_data": {}})["version"]
    key = {"first_message_index": 1, "forwarded_count": 1, "is_verified": False}
    sessions = {name: key | {"session_data": {"is": name}} for name in ("small", "huge")}
    sessions["huge"]["session_data"]["is"] = huge
    odd.ok("PUT", keys := f"/room_keys/keys/!a:b?version={version}", {"sessions": sessions})
    odd.ok("PUT", f"/user/{q(odd.id)}/account_data/test.huge", {"is": huge})
    odd.ok("POST", f"/user/{q(odd.id)}/filter", {"room": {"timeline": {"types": [huge]}}})
    odd.ok("POST", "/keys/upload", {"one_time_keys": {"a:huge": huge, "a:small": "key"}})
    odd.ok("PUT", "/pushrules/global/content/huge", {"pattern": "a", "actions": []})
    synapse.sql("UPDATE push_rules SET actions = %s", json.dumps([huge]))
    odd.ok("POST", f"/rooms/{q(room := odd.room())}/report/{q(odd.say(room))}", {"reason": huge})

    ada.server = odd.server = cairn = cairn or begin(synapse, way)
    said = refusal(cairn, "cutover")
    assert f"{odd.id} (account data and filters: 3 in Synapse, 0 in the copy)" in said
    assert f"{odd.id} (push rules: 1 in Synapse, 0 in the copy)" in said
    assert "uncopied-data: 4 " in said and ada.id not in said
    cairn.must("move", "cutover", "--accept", "uncopied-data")
    assert {path: ada.ok("GET", path) for path in kept} == kept
    assert list(odd.ok("GET", keys)["sessions"]) == ["small"]
    assert not tracebacks(cairn)


HELD_BEFORE_HISTORY = """
import sys
if "move" in sys.orig_argv:
    import pathlib, time
    from cairn.importing import copying
    async def plan_history(*args, plan=copying.plan_history):
        (pathlib.Path(__file__).parent / "copying").touch()
        while (pathlib.Path(__file__).parent / "copying").exists():
            time.sleep(0.01)
        return await plan(*args)
    copying.plan_history = plan_history
"""


def test_a_token_from_during_the_copy_brings_later_account_data(world, monkeypatch):
    synapse = OldServer(world).start()
    ada, bob = Member(synapse, "ada"), Member(synapse, "bob")
    (world.root / "sitecustomize.py").write_text(HELD_BEFORE_HISTORY)
    monkeypatch.setenv("PYTHONPATH", str(world.root))
    cairn = synapse.standby(takes_ports=False)
    synapse.await_no_rows("background_updates")
    source = "--from-synapse", synapse.config_file, "--synapse-url", synapse.client_url
    copy = cairn.begin("move", "start", *source)
    assert until((world.root / "copying").exists, 120)
    synapse.sql("SELECT setval('device_inbox_sequence', 100000)")  # As other members' traffic does.
    nudge(bob, bob, "test.traffic")
    ada.sync()
    ada.ok("PUT", f"/user/{q(ada.id)}/account_data/m.direct", {})
    (world.root / "copying").unlink()
    copy.communicate(timeout=200)

    cairn.must("move", "cutover")
    ada.server = cairn
    assert "m.direct" in [
        each["type"] for each in ada.sync().get("account_data", {}).get("events", ())
    ]


@both_ways
def test_what_synapse_had_only_just_confirmed_is_carried_on(world, way):
    ada = Member(synapse := OldServer(world).start(), "ada")
    room = ada.room()
    synapse.copy_so_far(way)
    ada.sync()
    sent = ada.say(room, txn="mine")
    synapse.sql("UPDATE profiles SET displayname = 'New name'")
    synapse.sql(
        """INSERT INTO scheduled_tasks (id, action, status, timestamp, resource_id)
        VALUES ('a', 'update_join_states', 'scheduled', 1e15, %s)""",
        ada.id,
    )
    synapse.move()
    timeline = section(ada.sync(), "join", room)["timeline"]["events"]
    assert [e["unsigned"].get("transaction_id") for e in timeline if e["event_id"] == sent] == [
        "mine"
    ]
    assert until(
        lambda: ada.state_content(room, "m.room.member", ada.id)["displayname"] == "New name"
    )


LATE_CHANGES = """
import sys
if "cutover" in sys.orig_argv:
    from cairn.importing.shard.inventory import Tally
    from cairn.importing.taking_over import Takeover
    async def hold_writes(self, hold=Takeover.hold_writes, add=Tally.add):
        async with self.copier.database.writing():
            await self.copier.database.rows(
                '''UPDATE e2e_room_keys SET forwarded_count = 1 WHERE session_id = '0';
                DELETE FROM device_inbox WHERE stream_id = 2'''
            )
        def add_few(tally, item):
            assert tally.count < 10, "All of a member's rows were read while writes waited"
            add(tally, item)
        Tally.add = add_few
        await hold(self)
    Takeover.hold_writes = hold_writes
"""


def test_the_pause_does_not_grow_with_what_an_active_member_has_stored(world, monkeypatch):
    ada = Member(synapse := OldServer(world).start(), "ada")
    version = ada.ok("POST", "/room_keys/version", {"algorithm": "a", "auth_data": {}})["version"]
    key = {"first_message_index": 1, "forwarded_count": 0, "is_verified": True, "session_data": {}}
    sessions = dict.fromkeys(map(str, range(20)), key)
    ada.ok("PUT", f"/room_keys/keys/!a:b?version={version}", {"sessions": sessions})
    for number in range(20):
        nudge(ada, ada, f"test.{number}")
    cairn = synapse.begin_live_move()
    (world.root / "sitecustomize.py").write_text(LATE_CHANGES)
    monkeypatch.setenv("PYTHONPATH", str(world.root))
    cairn.must("move", "cutover")


def test_an_accepted_loss_is_asked_about_again_only_if_it_has_changed(world):
    odd = Member(synapse := OldServer(world).start(), "odd")
    own, huge = f"/user/{q(odd.id)}/account_data", {"is": "x" * (4 << 20)}
    odd.ok("PUT", f"{own}/test.huge", huge)
    cairn = begin(synapse, "live", "--accept", "uncopied-data")
    odd.ok("PUT", f"{own}/test.small", {"is": "copied"})
    cairn.must("move", "cutover", "--rehearse", "--long-pause")
    odd.ok("PUT", f"{own}/test.another", huge)
    assert "--accept uncopied-data" in refusal(cairn, "cutover")
