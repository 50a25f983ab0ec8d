"""What members and peers, who remember the lost future, get from a restored server."""

from urllib.parse import quote

import aiohttp

from sim.clients import Client
from sim.matrix.signing import decode_base64, is_signed_by
from sim.remote.federation import Federation
from sim.target import Target
from tests.backup.backup_rig import back_up, restored, say
from tests.federation.scenes import Scene
from tests.move.moving_rig import in_thread, tracebacks
from tests.real_clients.people import PASSWORD
from tests.rigs.waiting import eventually

CHECKPOINTS = "/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{}/checkpoints"
GAPS = "coop.kettleworth.gaps"


async def checkpoints(server, member, room_id, rest=""):
    url = server.client_url + CHECKPOINTS.format(quote(room_id)) + rest
    headers = {"Authorization": f"Bearer {member.access_token}"}
    async with aiohttp.request("GET", url, headers=headers, raise_for_status=True) as reply:
        return await reply.json()


async def upload_keys(member, *names):
    keys = {f"signed_curve25519:{name}": {"key": name} for name in names}
    reply = await member.call("POST", "keys", "upload", body={"one_time_keys": keys})
    return reply["one_time_key_counts"]["signed_curve25519"]


async def claim(member):
    wanted = {member.user_id: {member.device_id: "signed_curve25519"}}
    reply = await member.call("POST", "keys", "claim", body={"one_time_keys": wanted})
    keys = reply["one_time_keys"].get(member.user_id, {}).get(member.device_id, {})
    return [key["key"] for key in keys.values()]


async def new_key_backup(member):
    body = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
    return (await member.call("POST", "room_keys", "version", body=body))["version"]


async def test_nothing_from_the_lost_future_is_given_out_again(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    ada = await Client(Target.of(old)).register("ada")
    compacted, quiet = await ada.create_room(), await ada.create_room()
    await say(ada, compacted, "first")
    await in_thread(old.run, "compact", "--room", compacted, "--keep-newest", "1")
    kept = [await say(ada, room_id, "kept") for room_id in (compacted, quiet)]
    assert await upload_keys(ada, "a", "b") == 2
    await back_up(old, tmp_path / "backups")

    assert await claim(ada) == ["a"]
    lost_version = await new_key_backup(ada)
    for number in range(10):
        await say(ada, compacted, f"lost {number}")
        await say(ada, quiet, f"lost {number}")
    await in_thread(old.run, "compact", "--room", compacted, "--keep-newest", "1")
    first, lost = (await checkpoints(old, ada, compacted))["checkpoints"]
    await ada.sync(0)
    await in_thread(old.stop)
    ada.close()

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        assert await claim(ada) == []
        history = await eventually(lambda: new.status()["history"])
        assert history["complete_since_ms"] == history["restore"]["restored_ms"]
        assert await upload_keys(ada, "a", "c") == 1
        assert [await claim(ada), await claim(ada)] == [["c"], []]
        assert await new_key_backup(ada) != lost_version

        after = [await say(ada, quiet, f"after {number}") for number in range(3)]
        timeline = (await ada.sync(0))["rooms"]["join"][quiet]["timeline"]
        assert timeline["limited"]
        assert [event["event_id"] for event in timeline["events"]][-3:] == after
        pages = [page async for page in ada.pages(quiet)]
        assert {gap["reason"] for page in pages for gap in page.get(GAPS, [])} == {"restored"}
        *_, before, notice, next_one, _, _ = await ada.history(quiet)
        assert (before["event_id"], next_one["event_id"]) == (kept[1], after[0])
        assert "restored from a backup" in notice["content"]["body"]

        for _ in range(2):
            await say(ada, compacted, "after")
            await in_thread(new.run, "compact", "--room", compacted, "--keep-newest", "1")
        same, second, third = (await checkpoints(new, ada, compacted))["checkpoints"]
        assert same | {"signatures": None} == first | {"signatures": None}
        key = (await in_thread(new.report, "key", "list"))["keys"][-1]
        public = {key["key_id"]: decode_base64(key["public_key"])}
        assert is_signed_by(same, new.server_name, public)
        assert lost["number"] < second["number"] == third["number"] - 1
        assert second["previous"] == lost["previous"]
        times = second["follows_restore"]
        assert times["backup_ts"] < lost["created_ts"] < times["restored_ts"]
        state = await checkpoints(new, ada, compacted, f"/{second['number']}/state")
        assert len(state["state"]) == second["counts"]["state_events"]
        await in_thread(new.run, "verify")
        assert not tracebacks(new)


async def test_peers_get_no_id_twice_and_are_told_to_fetch_devices(start_cairn, tmp_path):
    old = start_cairn(shards=3)
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        scene = await Scene.set(await Client(Target.of(old)).register("ada", PASSWORD), peers)

        def updates():
            edus = [e for e in scene.peer.edus if e["edu_type"] == "m.device_list_update"]
            return [edu["content"] for edu in edus]

        await scene.alice.sync(0)
        await back_up(old, tmp_path / "backups")
        ghost = await Client(Target.of(old)).login("ada", PASSWORD)
        await eventually(lambda: ghost.device_id in [each["device_id"] for each in updates()])
        await in_thread(old.stop)
        used = {each["stream_id"] for each in updates()}
        scene.peer.edus.clear()
        scene.alice.close()
        async with restored(old, tmp_path / "backups", tmp_path / "new"):
            first, *_ = await eventually(
                lambda: [u for u in updates() if u["stream_id"] not in used]
            )
            assert first["stream_id"] > max(used)
            assert first["prev_id"] == []
            await scene.alice_says("back")

            async def is_told_of_bob():
                lists = (await scene.alice.sync(1000)).get("device_lists", {})
                return scene.bob in lists.get("changed", [])

            await eventually(is_told_of_bob)
        assert not peers.commons.faults
