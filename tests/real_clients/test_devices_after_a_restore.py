"""matrix-js-sdk uploads a device's public keys only once, whatever becomes of them."""

import asyncio
from urllib.parse import quote

from sim.clients import Client
from sim.target import Target
from tests.accounts.members import operator
from tests.backup.backup_rig import back_up, notices_to, restored
from tests.backup.test_names_that_a_restore_lost import let_in, status_of
from tests.move.moving_rig import in_thread
from tests.real_clients.people import PASSWORD, register
from tests.rigs.waiting import eventually


async def keys_of(user_id, asker):
    found = await asker.call("POST", "keys", "query", body={"device_keys": {user_id: []}})
    return found["device_keys"].get(user_id)


async def test_a_lock_only_hides_them(start_cairn, sign_in, tmp_path):
    old, peer = await asyncio.gather(*(in_thread(start_cairn, shards=3) for _ in range(2)))
    bob = await Client(Target.of(peer)).register("bob")
    room_id = await bob.create_room(preset="private_chat", room_version="10")
    await back_up(old, tmp_path / "backups")
    await let_in(bob, room_id, await Client(Target.of(old)).register("ada"))
    await in_thread(old.stop)

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        again = await Client(Target.of(new)).register("ada", PASSWORD)
        dora, user_id = await Client(Target.of(new)).register("dora"), again.user_id
        ada = await sign_in("js", new.client_url, "ada")
        keys = await eventually(lambda: keys_of(user_id, dora))
        await again.request("POST", f"/join/{quote(room_id)}", {})
        assert await status_of(again) == 401
        assert not await keys_of(user_id, dora)
        path = f"/_synapse/admin/v1/reset_password/{quote(user_id)}"
        reset = {"new_password": PASSWORD, "keep_data": True}
        await in_thread(operator(new).ok, "POST", path, reset)
        assert (await again.request("GET", "/account/whoami")).json()["soft_logout"]
        await ada.sign_in_again()
        assert await eventually(lambda: keys_of(user_id, dora)) == keys


async def test_a_member_is_told_of_a_device_that_the_backup_lacks(start_cairn, sign_in, tmp_path):
    old = await in_thread(start_cairn, shards=3)
    user_id, bob = await register(old, "ada"), await Client(Target.of(old)).register("bob")
    older = await sign_in("js", old.client_url, "ada")
    await eventually(lambda: keys_of(user_id, bob))
    await back_up(old, tmp_path / "backups")
    newer = await sign_in("js", old.client_url, "ada")

    async def has_both():
        return len(await keys_of(user_id, bob)) == 2

    await eventually(has_both)
    await in_thread(old.stop)
    async with restored(old, tmp_path / "backups", tmp_path / "new", by_default=True) as new:
        await older.sign_in_again()
        await newer.sign_in_again()
        reader = await Client(Target.of(new)).login("ada", PASSWORD)
        (notice,) = await eventually(lambda: notices_to(reader))
        assert f"your session {newer.address[1]}" in notice
        assert list(await keys_of(user_id, reader)) == [older.address[1]]
