"""What `check` finds, what each command refuses, and that only one server can ever run."""

import os
import time

import pytest

from cairn.importing.synapse.tables import KNOWN_TABLES
from sim.servers.processes import LaunchError
from tests.rigs.basics import b64, q, until
from tests.rigs.members import Member, text
from tests.rigs.moving_in import OldServer
from tests.rigs.web import call


def everything_in(synapse):
    tables = synapse.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
    parts = (
        f"SELECT '{name}', array_agg(t::text ORDER BY t::text) FROM {name} t" for (name,) in tables
    )
    return dict(synapse.sql(" UNION ALL ".join(parts)))


def routines_in(synapse):
    return synapse.sql("SELECT tgname FROM pg_trigger UNION SELECT proname FROM pg_proc ORDER BY 1")


def refusal(cairn, *argv):
    code, said = cairn.attempt("move", *argv)
    assert code and "Traceback" not in said, said
    return said


def assert_refuses_to_start(synapse):
    with pytest.raises(LaunchError, match="too new"):
        synapse.start()


def test_check_names_blockers_and_losses_and_changes_nothing(world):
    synapse = OldServer(world, max_upload_size="70M", block_non_admin_invites=True).start()
    ada, source = Member(synapse, "ada"), ("--from-synapse", synapse.config_file)
    room = ada.room()
    topic = ada.put_state(room, "m.room.topic", {"topic": "lost"})
    stateless, garbled, whole = (ada.say(room) for _ in range(3))
    cairn = synapse.standby(takes_ports=False)
    assert cairn.json("move", "check", *source)["is_running"]
    synapse.retire()

    before = everything_in(synapse)
    assert set(before) == KNOWN_TABLES
    said = cairn.must("move", "check", *source)
    assert "holds all of its messages" in said and 'media.max_size = "70MiB"' in said
    assert "Losses" not in said and "block_non_admin_invites" in said
    for name in ("test", "other"):
        (wrong := world.root / "wrong.yaml").write_text(f"signing_key: ed25519 {name} {'A' * 43}")
        assert "did not sign" in refusal(cairn, "check", *source, "--from-synapse", wrong)
    assert everything_in(synapse) == before
    assert cairn.json("move", "status", *source)["phase"] == "standing by"

    for damage, repair, words in (
        (
            "UPDATE schema_version SET version = 95",
            "UPDATE schema_version SET version = 96",
            "schema is 95",
        ),
        (
            "INSERT INTO background_updates (update_name, progress_json) VALUES ('x', '{}')",
            "DELETE FROM background_updates",
            "1 background updates",
        ),
        ('CREATE TABLE "A module\'s" AS SELECT 1', 'DROP TABLE "A module\'s"', "A module's"),
    ):
        synapse.sql(damage)
        assert words in refusal(cairn, "start", *source)
        synapse.sql(repair)
    (folder := synapse.media / "local_content/ab/cd").mkdir(parents=True)
    (folder / "ef").touch()
    synapse.sql(
        "INSERT INTO local_media_repository (media_id, media_length) VALUES ('abcdef', 1e9)"
    )
    assert "shares.uploads is 0.2" in refusal(cairn, "check", *source)
    synapse.sql("DELETE FROM local_media_repository")
    assert everything_in(synapse) == before

    synapse.sql("INSERT INTO user_external_ids VALUES ('oidc', 'ada', %s)", ada.id)
    synapse.sql("DELETE FROM event_to_state_groups WHERE event_id = %s", stateless)
    synapse.sql("UPDATE event_json SET json = '{' WHERE event_id = ANY(%s)", [garbled, topic])
    [loss] = cairn.json("move", "check", *source, "--database", synapse.postgres.url)["losses"]
    assert (loss["name"], loss["count"]) == ("sso", 1)
    assert "is not a loss" in refusal(cairn, "start", *source, "--accept", "everything")
    assert "name 3 events" in cairn.must("move", "start", *source)
    assert "--accept sso --accept damaged-rooms" in refusal(cairn, "cutover")
    cairn.must("move", "cutover", "--accept", "sso", "--accept", "damaged-rooms")
    ada.server = cairn
    assert ada.sees(room, whole) and ada.sees(room, ada.say(room))


def test_only_one_server_can_run_and_an_abort_leaves_synapse_as_it_was(world):
    old_key = {"key": b64(os.urandom(32)), "expired_ts": 1234}
    synapse = OldServer(world, old_signing_keys={"ed25519:old": old_key}).start()
    ada, source = Member(synapse, "ada"), ("--from-synapse", synapse.config_file)
    room, keys = ada.room(), call(synapse.port, "GET", "/_matrix/key/v2/server")[1]
    first, second = (synapse.standby(name=name, takes_ports=False) for name in ("first", "second"))
    synapse.await_no_rows("background_updates")
    assert "Synapse is running" in refusal(first, "start", *source)
    synapse.retire()
    assert "not answer" in refusal(first, "start", *source, "--synapse-url", synapse.client_url)
    assert "has begun" in refusal(first, "cutover", *source)

    before = everything_in(synapse), routines_in(synapse)
    first.must("move", "start", *source)
    assert_refuses_to_start(synapse)
    assert first.json("move", "status")["phase"] == "copied"
    assert "standby" in first.must("status")
    for standby, argv in ((first, ["verify"]), (second, ["user", "add", "bob"])):
        code, said = standby.attempt(*argv, timeout=60)
        assert code and "is a standby" in said
    first.must("move", "abort")
    assert (everything_in(synapse), routines_in(synapse)) == before
    synapse.start()
    since_the_abort = ada.say(room)
    synapse.retire()

    second.must("move", "start", *source)
    assert first.json("move", "status")["phase"] == "aborted"
    for verb in ("start", "cutover"):
        assert "was aborted" in refusal(first, verb)
    second.must("move", "cutover")
    assert "final" in refusal(first, "abort")
    assert "holds a server" in refusal(second, "start", *source)
    assert_refuses_to_start(synapse)
    assert not (first.data / "secrets" / "signing.key").exists()

    ada.server = second
    assert ada.sees(room, since_the_abort)
    assert second.json("move", "status")["phase"] == "moved in"
    published = call(second.port, "GET", "/_matrix/key/v2/server")[1]
    assert keys["verify_keys"].items() <= published["verify_keys"].items()
    assert published["old_verify_keys"] == {"ed25519:old": old_key}

    second.must("backup", "--to", world.backups)
    restored = world.restored(second)
    assert Member(restored, "ada", login=True).sees(room, since_the_abort)


def test_a_synapse_that_was_only_cut_off_from_its_database_acknowledges_nothing(world):
    synapse, peer = world.gated(OldServer(world)), world.synapse(presence={"enabled": False})
    world.start()
    ada, pat = Member(synapse, "ada"), Member(peer, "pat")
    pat.join(room := ada.room(), synapse)
    cairn = synapse.standby(takes_ports=False)
    synapse.await_no_rows("background_updates")

    [process], sessions = synapse.programs.living(), "pg_stat_activity WHERE usename = 'homeserver'"
    process.suspend()
    assert until(lambda: not synapse.sql(f"SELECT pg_terminate_backend(pid) FROM {sessions}"))
    cairn.must("move", "start", "--from-synapse", synapse.config_file)
    process.resume()

    for n in range(20):  # The first few only use up the broken connections.
        assert ada.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/late{n}", text("hi"))[0] == 500
    assert ada.ask("POST", "/logout", {})[0] == 500
    began = time.time()
    pat.say(room)
    assert until(lambda: synapse.gate.sends(began))
    assert {each.status for each in synapse.gate.sends(began)} == {500}
    assert "Synapse is running" in refusal(cairn, "cutover")
