"""What members and admins take back on a running Synapse, after it was copied, stays taken back."""

import json
import threading

import pytest

from cairn.accounts.memberships import Membership, record, rooms_of
from cairn.importing.shard.accounts import copy_membership
from cairn.importing.shard.phase import begin_import
from tests.importing.test_accounts_move_in import ADMIN, ONCE, become_admin, kinds, nudge, whoami
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import q, until
from tests.rigs.local import LocalCluster
from tests.rigs.members import PASSWORD, Member, section, sign_in, text
from tests.rigs.moving_in import OldServer
from tests.rigs.web import raw

SMALL_STEPS = """
import sys
if "move" in sys.orig_argv:
    from cairn.importing.synapse import catching_up, database, steps
    database.ROWS_PER_PAGE = catching_up.CHANGES_PER_SCAN = catching_up.WINDOW_EVENTS = 5
    steps.STEP_S = 0
"""


STALLS = """
import itertools, sys
if "move" in sys.orig_argv:
    from cairn.importing import writer
    from cairn.importing.synapse import database
    database.OLD_SNAPSHOT_S, turns, make_room = 0, itertools.count(1), writer.Writer.make_room

    async def stall_ever_more_rarely(self, *arguments):
        if not self.may_wait() and next(turns) ** 0.5 % 1 == 0:
            raise writer.Stalled
        await make_room(self, *arguments)

    writer.Writer.make_room = stall_ever_more_rarely
"""


@pytest.mark.parametrize("budget", ["roomy", "stalling"])
def test_what_is_removed_or_replaced_during_the_copy_does_not_come_back(world, monkeypatch, budget):
    synapse = OldServer(world, experimental_features={"msc4293_enabled": True}).start()
    ada, name = become_admin(synapse, "ada"), synapse.server_name
    bob, closed, spammer = (Member(synapse, each) for each in ("bob", "closed", "spammer"))
    phone = bob.upload_keys().another_device().upload_keys()
    room, other = ada.room(room_alias_name="hall", visibility="public"), ada.room()
    for member, each in ((bob, room), (bob, other), (spammer, room), (closed, room)):
        member.join(each)
    regret, spam = bob.say(room, "regret"), spammer.say(room, "spam")
    named = ada.state_ids(room)["m.room.member", closed.id]
    keys = {f"{ONCE}:{each}": {"key": each, "signatures": {}} for each in "ab"}
    bob.ok("POST", "/keys/upload", {"one_time_keys": keys})
    backup = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
    old, kept = (bob.ok("POST", "/room_keys/version", backup)["version"] for _ in range(2))
    key = {"first_message_index": 1, "forwarded_count": 0, "is_verified": True, "session_data": {}}
    saved = f"/room_keys/keys/{q(room)}"
    bob.ok("PUT", f"{saved}?version={kept}", {"sessions": dict.fromkeys("abc", key)})
    (returning := Member(synapse, "returning")).ok("POST", "/room_keys/version", backup)
    tags, rule = f"/user/{q(bob.id)}/rooms/{q(room)}/tags", "/pushrules/global/content/cake"
    bob.ok("PUT", f"{tags}/m.favourite", {})
    bob.ok("PUT", rule, {"pattern": "cake", "actions": []})
    pusher = dict.fromkeys(("app_id", "pushkey", "app_display_name", "device_display_name"), "a")
    url = f"{synapse.client_url}/_matrix/push/v1/notify"
    bob.ok("POST", "/pushers/set", pusher | {"kind": "http", "lang": "en", "data": {"url": url}})
    block, alias = f"{ADMIN}/rooms/{q('!bad:example.org')}/block", f"/directory/room/%23hall:{name}"
    ada.ok("PUT", block, {"block": True})
    ada.ok("POST", f"{ADMIN}/registration_tokens/new", {"token": "come-in"})
    bob.ok("POST", f"/rooms/{q(room)}/report/{q(spam)}", {"reason": "spam"})
    nudge(ada, bob, "test.seen")
    deleted, pardoned = (
        ada.ok("POST", "/_matrix/media/v3/upload", data)["content_uri"].removeprefix("mxc://")
        for data in (b"deleted", b"pardoned")
    )
    ada.ok("POST", f"{ADMIN}/media/quarantine/{pardoned}", {})

    (restored := Member(synapse, "restored")).join(room)
    erased = restored.say(room, "erased")
    restored.ok("POST", "/account/deactivate", {"auth": restored.proof, "erase": True})

    if budget == "stalling":
        (world.root / "sitecustomize.py").write_text(STALLS)
        monkeypatch.setenv("PYTHONPATH", str(world.root))
    ada.server = bob.server = cairn = synapse.begin_live_move()

    def claim():
        reply = ada.ok("POST", "/keys/claim", {"one_time_keys": {bob.id: {bob.device: ONCE}}})
        return list(reply["one_time_keys"].get(bob.id, {}).get(bob.device, ()))

    def download(medium):
        path = f"/_matrix/client/v1/media/download/{medium}"
        return raw(cairn.port, "GET", path, None, ada.headers)[:2]

    assert claim() == [f"{ONCE}:a"]
    phone.ok("POST", "/logout", {})
    closed.ok("POST", "/account/deactivate", {"auth": closed.proof, "erase": True})
    close, reopen = {"deactivated": True}, {"deactivated": False, "password": PASSWORD}
    for member, wish in ((returning, close), (returning, reopen), (restored, reopen)):
        ada.ok("PUT", f"/_synapse/admin/v2/users/{q(member.id)}", wish)
    synapse.await_no_rows("users_pending_deactivation")
    (returning := Member(cairn, "returning", login=True)).join(room)
    wish = {"auth": ada.proof, "new_password": "a new one", "logout_devices": False}
    ada.ok("POST", "/account/password", wish)
    bob.ok("PUT", f"/rooms/{q(room)}/redact/{q(regret)}/undo", {})
    ban = {"user_id": spammer.id, "org.matrix.msc4293.redact_events": True}
    ada.ok("POST", f"/rooms/{q(room)}/ban", ban)
    for path in (
        f"/room_keys/version/{old}",
        f"{saved}/a?version={kept}",
        f"{tags}/m.favourite",
        rule,
    ):
        bob.ok("DELETE", path)
    bob.ok("PUT", f"{saved}/b?version={kept}", key | {"first_message_index": 0})
    bob.ok("POST", "/pushers/set", pusher | {"kind": None})
    bob.do(other, "leave")
    bob.do(other, "forget")
    [report] = ada.ok("GET", f"{ADMIN}/event_reports")["event_reports"]
    for path in (
        "registration_tokens/come-in",
        f"media/{deleted}",
        f"event_reports/{report['id']}",
    ):
        ada.ok("DELETE", f"{ADMIN}/{path}")
    ada.ok("DELETE", alias)
    ada.ok("PUT", alias, {"room_id": other})
    ada.ok("PUT", listing := f"/directory/list/room/{q(room)}", {"visibility": "private"})
    ada.ok("PUT", block, {"block": False})
    ada.ok("POST", f"{ADMIN}/media/unquarantine/{pardoned}", {})
    assert kinds(bob.sync()["to_device"]) == ["test.seen"]
    bob.sync()
    synapse.await_no_rows("device_inbox")
    nudge(ada, bob, "test.unseen")
    large = raw(cairn.port, "POST", "/_matrix/media/v3/upload", bytes(3 << 20), ada.headers)
    large = json.loads(large[1])["content_uri"].removeprefix("mxc://")
    purge = {"delete_local_events": True, "purge_up_to_event_id": ada.say(room)}
    ada.ok("POST", f"{ADMIN}/purge_history/{q(room)}", purge)
    assert until(lambda: synapse.sql("SELECT 1 FROM scheduled_tasks WHERE status = 'failed'"))

    def views():
        paths = [tags, alias, listing, "/pushers", "/room_keys/version", f"{saved}?version={kept}"]
        whole = bob.sync(fresh=True, filter={"room": {"include_leave": True}})
        emptied = regret, spam, named
        return (
            [bob.ok("GET", path) for path in paths],
            [bob.ask("GET", path)[0] for path in (rule, f"/room_keys/version/{old}")],
            [ada.ok("GET", path) for path in (block, f"{ADMIN}/registration_tokens")],
            [bob.ok("GET", f"/rooms/{q(room)}/event/{q(e)}")["content"] for e in emptied],
            ada.ok("GET", f"{ADMIN}/event_reports")["event_reports"],
            list(ada.devices_of(bob.id)),
            (section(whole, "leave", other), kinds(whole["to_device"])),
            (download(deleted)[0], download(pardoned), download(large) == (200, bytes(3 << 20))),
        )

    before = views()
    assert before[3] == [{}, {}, {"membership": "join"}]
    assert before[-1] == (404, (200, b"pardoned"), True)
    assert cairn.json("move", "status")["changes"]
    cairn.must("move", "cutover")
    synapse.stop()
    assert views() == before
    assert returning.ask("GET", "/room_keys/version")[0] == 404
    assert returning.ok("GET", f"/rooms/{q(room)}/event/{q(erased)}")["content"] == text("erased")
    assert [claim(), claim()] == [[f"{ONCE}:b"], []]
    assert whoami(cairn, phone.token) == whoami(cairn, closed.token) == (401, False)
    assert [sign_in(cairn, "ada", each)[0] for each in ("a new one", PASSWORD)] == [200, 403]
    cairn.must("verify")
    assert not tracebacks(cairn)


def test_a_room_that_is_joined_during_the_copy_gets_its_whole_state_and_history(world, monkeypatch):
    synapse, peer = OldServer(world), world.gated(world.synapse())
    world.start()
    ada, pat, quiet = Member(synapse, "ada"), Member(peer, "pat"), Member(peer, "quiet")
    quiet.join(room_id := pat.room(name="Named, so that no member is sent as a hero"))
    older = []
    for invited in (ada, Member(synapse, "bob")):  # Synapse has their invites as outliers.
        pat.do(room_id, "invite", invited.id)
        older += [pat.say(room_id) for _ in range(6)]
    (world.root / "sitecustomize.py").write_text(SMALL_STEPS)
    monkeypatch.setenv("PYTHONPATH", str(world.root))
    cairn, may_answer = synapse.begin_live_move(), threading.Event()
    world.cleanups.callback(may_answer.set)
    peer.gate.rule = lambda request: "/v1/state" in request.path and not may_answer.wait()
    ada.join(room_id, peer)
    said = ada.say(room_id)
    code, refusal = cairn.attempt("move", "cutover")
    assert code == 1 and room_id in refusal
    cairn.must("move", "start")
    may_answer.set()
    synapse.await_no_rows("partial_state_rooms")
    cairn.must("move", "start")

    def history(member):
        return [event["event_id"] for event in member.history(room_id)]

    assert until(lambda: history(ada) == history(pat))
    whole = history(pat)
    # Synapse stores a backfill oldest first, so a round may find only its older part.
    # The cutover finds one event still missing, and what precedes that must not pass for new.
    rename = "UPDATE cairn_move_changes SET part = %s WHERE item = ANY(%s) RETURNING 1"
    assert synapse.sql(rename, "not yet stored", [older[1], *older[8:]])
    cairn.must("move", "start")
    synapse.sql(rename, "late events", older[8:])
    state_ids = pat.state_ids(room_id)
    peer.stop()  # Or Cairn could fetch again what the copy had missed.

    cairn.must("move", "cutover")
    ada.server = cairn
    assert ada.state_ids(room_id) == state_ids
    gap, *newer = history(ada)
    assert gap.startswith("$notice-") and newer == whole[whole.index(older[2]) :]
    state = ada.ok("GET", f"/rooms/{q(room_id)}/context/{q(said)}?limit=0")["state"]
    assert quiet.id in {event["state_key"] for event in state}
    cairn.must("verify")


async def test_an_invite_that_races_a_join_does_not_replace_it(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        call, ada, room_id = local.cluster.call, "@ada:example.org", "!room:example.org"
        await call(begin_import, 0, 1, 0)
        await call(record, ada, room_id, Membership("join", "$join", ada, 1))
        await call(copy_membership, ada, room_id, Membership("invite", "$late", "@pat:example.com"))
        assert await call(rooms_of, ada) == [room_id]
