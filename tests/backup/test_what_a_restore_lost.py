"""A restored server acts on what it has lost before it lets members build on the loss."""

import asyncio
import subprocess
import sys

from cairn.cluster.restores import Restore
from cairn.services.accounts.authenticator import refusal_of
from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from sim.wire.client import Response
from tests.backup.backup_rig import back_up, restored, say
from tests.federation.scenes import Scene, outbound_log_is_trimmed
from tests.move.moving_rig import in_thread, tracebacks
from tests.real_clients.people import PASSWORD
from tests.rigs.waiting import eventually

DUMMY = {"type": "m.login.dummy"}
AS_FORMAT_4 = """
from cairn.backup import taking
from cairn.cli.main import main
point = taking.Point
taking.Point = lambda **fields: point(**fields | {"data_format": 4})
main()
"""


class Templates:
    """Decides how a scripted server answers `make_join`."""

    def __init__(self, peer):
        self.is_away, self.banned, self.asked = False, set(), 0
        self._admit, peer._admit = peer._admit, self._answer

    async def _answer(self, endpoint, room_id, user, join):
        self.asked += 1
        if self.is_away:
            return Response(503, b"{}")
        if user in self.banned:
            return Response(403, b'{"errcode": "M_FORBIDDEN"}')
        return await self._admit(endpoint, room_id, user, join)


async def heard(scene, event_id):
    await eventually(lambda: event_id in scene.room.events)
    return event_id


async def test_sends_and_new_names_wait_until_a_peer_has_answered(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        scene = await Scene.set(await Client(Target.of(old)).register("ada"), peers)
        room_id, zoe = scene.room.id, await Client(Target.of(old)).register("zoe")
        await zoe.join(room_id)
        await heard(scene, await say(zoe, room_id, "kept"))
        await back_up(old, tmp_path / "backups")
        carol = await Client(Target.of(old)).register("carol")
        await carol.join(room_id)
        lost = await heard(scene, await say(zoe, room_id, "lost"))
        await in_thread(old.stop)
        zoe.close()
        templates = Templates(scene.peer)
        templates.is_away, templates.banned = True, {scene.alice.user_id}

        async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
            wish = {"username": "carol", "password": PASSWORD, "auth": DUMMY}
            registering = Client(Target.of(new)).request("POST", "/register", wish)
            waiting = asyncio.gather(say(zoe, room_id, "early"), registering)
            asked = templates.asked
            await eventually(lambda: templates.asked >= asked + 2)
            templates.is_away = False
            early, reply = await waiting

            assert scene.room.events[await heard(scene, early)].pdu["prev_events"] == [lost]
            assert reply.json()["errcode"] == "M_USER_IN_USE"
            await Client(Target.of(new)).register("dora")
            await in_thread(new.run, "user", "add", "carol", "--password", PASSWORD)
            assert not tracebacks(new)


async def test_an_alias_is_not_freed_while_a_held_room_advertises_it(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        ada = await Client(Target.of(old)).register("ada")
        scene = await Scene.set(ada, peers, room_alias_name="club")
        await back_up(old, tmp_path / "backups")
        await in_thread(old.stop)
        ada.close()
        templates = Templates(scene.peer)
        templates.is_away = True
        async with restored(old, tmp_path / "backups", tmp_path / "new"):
            ada.on_retry = lambda *_: setattr(templates, "is_away", False)
            await ada.call("DELETE", "directory", "room", f"#club:{old.server_name}")
            state = "rooms", scene.room.id, "state", "m.room.canonical_alias"
            assert await ada.call("GET", *state) == {}


async def test_a_client_that_is_back_before_anyone_speaks_sees_the_gap(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    ada = await Client(Target.of(old)).register("ada")
    room_id = await ada.create_room()
    await ada.sync(0)
    await back_up(old, tmp_path / "backups")
    await say(ada, room_id, "lost")
    await in_thread(old.stop)
    ada.close()
    async with restored(old, tmp_path / "backups", tmp_path / "new"):
        for _ in range(2):
            await ada.sync(500)
        shown = []
        for text, is_limited in ("first", True), ("second", False):
            await say(ada, room_id, text)
            timeline = (await ada.sync())["rooms"]["join"][room_id]["timeline"]
            assert timeline.get("limited", False) is is_limited
            shown += [event["content"]["body"] for event in timeline["events"]]
        assert [text for text in shown if "restored" not in text] == ["first", "second"]


async def test_only_a_token_that_the_restore_lost_gets_a_soft_logout(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    ada = Client(Target.of(old))
    wish = {"username": "ada", "password": PASSWORD, "auth": DUMMY, "refresh_token": True}
    first = await ada.call("POST", "register", body=wish)
    gone = await Client(Target.of(old)).login("ada", PASSWORD)
    await gone.call("POST", "logout", body={})
    await back_up(old, tmp_path / "backups")
    lost = await ada.call("POST", "refresh", body={"refresh_token": first["refresh_token"]})
    await in_thread(old.stop)
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        later = await Client(Target.of(new)).login("ada", PASSWORD)
        await later.call("POST", "logout", body={})
        client = Client(Target.of(new))
        replies = [
            await client.request("POST", "/refresh", {"refresh_token": lost["refresh_token"]})
        ]
        for client.access_token in lost["access_token"], gone.access_token, later.access_token:
            replies.append(await client.request("GET", "/account/whoami"))
        assert {reply.status for reply in replies} == {401}
        assert [reply.json()["soft_logout"] for reply in replies] == [True, True, False, False]
        await back_up(new, tmp_path / "later")
    async with restored(old, tmp_path / "later", tmp_path / "newer") as newer:
        client, softness = Client(Target.of(newer)), []
        for client.access_token in lost["access_token"], gone.access_token, later.access_token:
            softness.append((await client.request("GET", "/account/whoami")).json()["soft_logout"])
        assert softness == [True, False, False]


async def test_so_does_one_with_no_date_if_the_backup_is_from_before_dates(start_cairn, tmp_path):
    old, backups = start_cairn(shards=2), tmp_path / "backups"
    ada = await Client(Target.of(old)).register("ada")
    ada.access_token = ada.access_token.rpartition(".")[0]
    assert not refusal_of(ada.access_token, Restore(1, 2)).extra["soft_logout"]
    command = [sys.executable, "-c", AS_FORMAT_4, "backup", "--dir", old.data, "--to", backups]
    await in_thread(subprocess.run, command, check=True)
    await in_thread(old.stop)
    ada.close()
    async with restored(old, backups, tmp_path / "new"):
        reply = await ada.request("GET", "/account/whoami")
        assert (reply.status, reply.json()["soft_logout"]) == (401, True)


async def test_peers_are_told_of_a_member_who_had_no_device(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        scene = await Scene.set(await Client(Target.of(old)).register("ada"), peers)
        await scene.alice.call("POST", "logout", body={})
        await outbound_log_is_trimmed(old)
        backup = await back_up(old, tmp_path / "backups")
        await in_thread(old.stop)

        def is_told_to_fetch():
            updates = [e["content"] for e in scene.peer.edus if "prev_id" in e["content"]]
            return any(e["stream_id"] > backup["taken_ms"] and not e["prev_id"] for e in updates)

        async with restored(old, tmp_path / "backups", tmp_path / "new"):
            await eventually(is_told_to_fetch)
