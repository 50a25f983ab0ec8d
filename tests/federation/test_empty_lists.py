"""A fetch of an emptied device list is followed by two updates, however often it is repeated."""

from cairn.accounts.device_keys import put_device_keys
from cairn.accounts.devices import remove_devices
from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account
from cairn.services.keys import empty_lists
from cairn.services.keys.empty_lists import FETCHES, follow_up, is_emptied, note_fetch
from tests.accounts.test_account_retention import device
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA


async def test_the_fetches_that_they_cause_start_no_more(tmp_path, monkeypatch):
    sent = []
    monkeypatch.setattr(empty_lists, "queue_edu", lambda *args: sent.append(args[4]["prev_id"]))
    monkeypatch.setattr(empty_lists, "SEND_AFTER_MS", (0, 0))
    async with LocalCluster(tmp_path) as local:
        await local.call(create_account, ADA, Account(0), "Ada", device("A"))
        assert not await local.call(is_emptied, ADA)
        await local.on_shard(ADA, lambda shard: put_device_keys(shard, ADA, "A", {"a": 1}))
        assert not await local.call(is_emptied, ADA)
        await local.call(remove_devices, ADA, ["A"])
        for _ in range(5):
            await local.call(note_fetch, ADA, "b.test")
            await local.on_shard(ADA, follow_up)
        assert sent == [[3], [3]]
        monkeypatch.setattr(empty_lists, "FORGET_AFTER_MS", 0)
        await local.on_shard(ADA, follow_up)
        assert await local.on_shard(ADA, lambda shard: list(FETCHES.under(shard))) == []
