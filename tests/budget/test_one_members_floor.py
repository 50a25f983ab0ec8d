"""What one member may keep for good is a small part of the budget, however small that is."""

import asyncio
import itertools
from urllib.parse import quote

import pytest

from cairn.accounts import backups
from cairn.cli.connect import AdminClient
from cairn.rooms.sync.windows import WINDOWS, Window, load_window, store_window
from cairn.rooms.views.news import View
from sim.clients import Client
from sim.scenarios.abusers import junk
from sim.target import Target
from tests.budget.test_shares import MB, SMALL, is_kept
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

ADA = "@ada:cairn.test"
PASSWORD = "a long password"


async def test_key_backups_are_refused_before_they_cost_a_message(start_cairn):
    server = start_cairn(budget="200MB", settings=SMALL)
    ada, eve = [await Client(Target.of(server)).register(name) for name in ("ada", "eve")]
    room = await ada.create_room()
    sent = [await ada.send(room, junk()) for _ in range(5)]
    await eve.call("POST", "room_keys", "version", body={"algorithm": "x", "auth_data": {}})
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
    for number in range(40):
        keys = {f"{number}-{n}": key | {"session_data": junk(10_000)} for n in range(10)}
        body = {"rooms": {room: {"sessions": keys}}}
        if (reply := await eve.request("PUT", "/room_keys/keys?version=1", body)).status != 200:
            break
    assert (reply.status, "key backups" in reply.json()["error"]) == (403, True)
    assert 1.5 * MB < number * 100_000 < 2 * MB
    assert await is_kept(ada, room, sent[0])


async def test_deleting_and_refilling_a_backup_holds_no_more_than_the_quota(tmp_path):
    keys = [backups.RoomKey("!a", str(n), (False, 0, 0), b"{}") for n in range(10)]
    async with LocalCluster(tmp_path, shards=1) as local:
        for _ in range(3):
            version = await local.call(backups.create_backup, ADA, "x", b"{}")
            await local.call(backups.add_room_keys, ADA, version, keys)
            rows = await local.on_shard(0, lambda shard: list(backups.ROOM_KEYS.under(shard, ADA)))
            assert len(rows) == len(keys)
            await local.call(backups.delete_backup, ADA, version)


async def test_keys_are_refused_across_devices_and_restarts_until_some_are_signed_out(start_cairn):
    server = start_cairn(budget="200MB", shards=2, settings=SMALL)
    eve, names = await Client(Target.of(server)).register("eve", PASSWORD), itertools.count()

    async def upload(device, count=50, **more):
        keys = {f"signed_curve25519:{next(names)}": "k" * 4000 for _ in range(count)}
        return (await device.request("POST", "/keys/upload", {"one_time_keys": keys} | more)).status

    second, third = [await Client(Target.of(server)).login("eve", PASSWORD) for _ in range(2)]
    statuses = [await upload(device) for device in [eve, second] * 8]
    assert statuses == [200] * 9 + [403] * 7
    server.stop()
    server.start()
    assert await upload(eve) == 403
    identity = {"user_id": eve.user_id, "device_id": third.device_id, "algorithms": [], "keys": {}}
    assert await upload(third, device_keys=identity | {"signatures": {}}) == 200
    assert await upload(third, device_keys=identity | {"signatures": {}}) == 403
    await second.call("POST", "logout", body={})

    async def has_room():
        return await upload(eve) == 200

    await eventually(has_room)


async def test_large_sliding_sync_windows_displace_their_owners_oldest(tmp_path):
    def window(keys):
        return Window([View(1, keys=frozenset((str(n), "k" * 1000) for n in range(keys)))])

    def stored(shard):
        return sum(len(row) for _, row in WINDOWS.table.under(shard))

    async with LocalCluster(tmp_path, shards=1, budget=400 * MB) as local:
        others, _ = await local.call(store_window, "@bob:cairn.test", "c", 0, window(1))
        for name in [*range(30), *range(27, 30), *range(27, 30)]:
            number, _ = await local.call(store_window, ADA, str(name), 0, window(200))
            assert await local.call(load_window, ADA, str(name), number)
            assert await local.on_shard(0, stored) < 2.1 * MB
        assert await local.call(load_window, "@bob:cairn.test", "c", others)


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_aliases_count_as_state_that_a_member_adds(start_cairn, engine):
    settings = SMALL | {"limits.rate": "true"}
    server = start_cairn(budget="20MB", shards=2, engine=engine, settings=settings)
    eve = await Client(Target.of(server)).register("eve")
    body, alias = {"room_id": await eve.create_room()}, f"#{'a' * 200}:{server.server_name}"

    def used():
        path = f"/_cairn/admin/v1/budget/members/{quote(eve.user_id)}"
        return AdminClient(server.data).call("GET", path)["state_bytes"]

    async def add(alias):
        return (await eve.request("PUT", f"/directory/room/{quote(alias)}", body)).status

    before = await asyncio.to_thread(used)
    assert {await add(alias.replace("aa", f"{n:02}", 1)) for n in range(20)} == {200}
    assert await asyncio.to_thread(used) > before + 20 * 1000
