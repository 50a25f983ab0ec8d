"""Our keys across a restore: it takes a new one into use, and knows those that it has lost."""

import asyncio
import time

import aiohttp

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.federation.own_keys import Rotation, new_rotation, own_keys, public_key_in
from cairn.node import rotation
from cairn.protocol.signing import SigningKey
from sim.clients import Client
from sim.target import Target
from tests.backup.backup_rig import back_up, restored, say
from tests.federation.scenes import same_state
from tests.move.moving_rig import in_thread
from tests.rigs.waiting import eventually


def test_only_the_first_key_can_make_an_id_that_gives_a_public_key():
    first, other = SigningKey.generate("a.test"), SigningKey.generate("a.test")
    later = own_keys(first, [new_rotation(first)])[1].key
    assert public_key_in(later.key_id, first) == later.public_key
    assert public_key_in(later.key_id, other) is None
    changed = later.key_id[:-1] + ("1" if later.key_id[-1] == "0" else "0")
    for forged in changed, later.key_id[8:], "ed25519:" + "z" * 56, "ed25519:" + "é" * 56:
        assert public_key_in(forged, first) is None


async def published(server):
    async with aiohttp.request("GET", f"{server.client_url}/_matrix/key/v2/server") as reply:
        return await reply.json()


async def lose_a_topic(old, synapse, backups, rotate):
    """The members, their room, and the key that signed its topic after the backup."""
    ada, bob = [await Client(Target.of(s)).register(n) for s, n in ((old, "ada"), (synapse, "bob"))]
    room_id = await ada.create_room(room_alias_name="hall", topic="before")
    await bob.join(f"#hall:{old.server_name}")
    await back_up(old, backups)
    await rotate()
    key = (await in_thread(old.report, "key", "list"))["keys"][-1]
    await bob.wait_for_event(room_id, await ada.set_state(room_id, "m.room.topic", {"topic": "b"}))
    theirs = await say(bob, room_id, "after the backup")
    await ada.wait_for_event(room_id, theirs)
    await in_thread(old.stop)
    ada.close()
    return ada, bob, room_id, theirs, key


async def test_its_state_returns_and_no_earlier_key_signs(start_cairn, start_synapse, tmp_path):
    old, synapse = await asyncio.gather(in_thread(start_cairn, shards=3), in_thread(start_synapse))
    ada, bob, room_id, _, lost = await lose_a_topic(
        old, synapse, tmp_path / "backups", lambda: in_thread(old.run, "key", "rotate")
    )
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        keys = (await in_thread(new.report, "key", "list"))["keys"]
        assert [key["state"] for key in keys] == ["old", "in use"]
        assert keys[1]["public_key"] != lost["public_key"]
        await same_state(room_id, ada, bob, timeout_s=60)
        await bob.wait_for_event(room_id, await say(ada, room_id, "under the new key"))

        async def listed():
            return (await published(new))["old_verify_keys"].get(lost["key_id"])

        assert (await eventually(listed))["key"] == lost["public_key"]


async def test_so_does_the_largest_event_if_the_key_signed_no_other(
    start_cairn, start_synapse, tmp_path
):
    old, synapse = await asyncio.gather(in_thread(start_cairn, shards=3), in_thread(start_synapse))
    ada, bob = [await Client(Target.of(s)).register(n) for s, n in ((old, "ada"), (synapse, "bob"))]
    room_id = await ada.create_room(room_alias_name="hall")
    await bob.join(f"#hall:{old.server_name}")
    await back_up(old, tmp_path / "backups")
    await in_thread(old.run, "key", "rotate")
    for size in range(65_536, 0, -50):
        sent = await ada.request("PUT", f"/rooms/{room_id}/state/large/", {"text": "x" * size})
        if sent.status == 200:
            break
    await bob.wait_for_event(room_id, sent.json()["event_id"])
    await in_thread(old.stop)
    ada.close()
    async with restored(old, tmp_path / "backups", tmp_path / "new"):
        await same_state(room_id, ada, bob, timeout_s=60)


async def test_one_from_an_earlier_release_is_reported_and_returns_once_listed(
    start_cairn, start_synapse, tmp_path, monkeypatch
):
    old, synapse = await asyncio.gather(in_thread(start_cairn, shards=3), in_thread(start_synapse))
    monkeypatch.setattr(rotation, "new_rotation", lambda _: Rotation("ed25519:0badcafe", b"salt"))

    async def rotate():
        access = Access(Home(old.data))
        try:
            await rotation.rotate_key(access)
        finally:
            await access.close()

    ada, bob, room_id, theirs, key = await lose_a_topic(old, synapse, tmp_path / "backups", rotate)
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        await ada.wait_for_event(room_id, theirs)
        assert await ada.state(room_id) != await bob.state(room_id)
        await eventually(lambda: not new.status()["healthy"])
        await in_thread(new.stop)
        ada.close()
        listed = f'{{key = "{key["public_key"]}", expired_ts = {int(time.time() * 1000)}}}'
        new.settings["federation.old_keys"] = f'{{"{key["key_id"]}" = {listed}}}'
        await in_thread(new.start)
        await same_state(room_id, ada, bob, timeout_s=60)
