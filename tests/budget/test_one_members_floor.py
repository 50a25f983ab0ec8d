"""What one member may keep for good is a small part of the budget, however small that is."""

from cairn.accounts import backups
from sim.clients import Client
from sim.scenarios.abusers import junk
from sim.target import Target
from tests.budget.test_shares import MB, SMALL, is_kept
from tests.rigs.local import LocalCluster

ADA = "@ada:cairn.test"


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
