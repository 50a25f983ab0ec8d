"""What is stored for a user goes again, by age, by count or with the account."""

import pytest

from cairn.accounts import backups, to_device
from cairn.accounts.account_data import write_account_data
from cairn.accounts.changes import account_changes
from cairn.accounts.device_keys import upload_keys
from cairn.accounts.devices import NewDevice, sign_in
from cairn.accounts.filters import read_filter, store_filter
from cairn.accounts.lifecycle import create_account, deactivate
from cairn.accounts.media import cache, files, writing
from cairn.accounts.sessions import MAX_DEVICES, list_devices
from cairn.accounts.users import Account
from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import held, release
from cairn.cluster.shard.blobs import listed_blobs
from cairn.cluster.shard.budget_classes import EVERYONE, TO_DEVICE, UPLOADS
from cairn.cluster.shard.tables import TABLES
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.to_device import deliver_each
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rigs.time_passing import expire_all, pass_time

ADA = "@ada:cairn.test"
DAY_MS = 86_400_000
FAR = Payer(TO_DEVICE.name, "far.test")


def device(name):
    return NewDevice(name, name.encode(), None, "")


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=2_000_000) as local:
        await local.call(create_account, ADA, Account(0), "Ada", device("A"))
        yield local


def advance(monkeypatch, by_ms):
    pass_time(monkeypatch, by_ms / 1000)


async def inbox(local):
    return (await local.call(account_changes, ADA, "A", 0)).to_device


async def test_a_refused_delivery_is_told_and_holds_up_no_other(local):
    payer = Payer(TO_DEVICE.name, ADA)  # Only a member can be told.
    deliveries = [(ADA, each[:9], {"A": each}, payer) for each in (b"1", bytes(80_000), b"2")]
    with pytest.raises(MatrixError, match="larger than"):
        await local.call(deliver_each, 0, deliveries, True)
    await local.call(deliver_each, 0, deliveries, False)
    assert await inbox(local) == [b"1", b"2"]


async def test_an_old_inbox_loses_its_oldest(local, monkeypatch):
    for message in (b"1", b"2", b"3", b"4", b"5"):
        advance(monkeypatch, int(message) * DAY_MS)
        await local.call(to_device.deliver_messages, ADA, message, {"A": message}, FAR)
    assert await inbox(local) == [b"1", b"2", b"3", b"4", b"5"]
    advance(monkeypatch, 94 * DAY_MS + DAY_MS // 2)
    await local.on_shard(0, expire_all)
    assert await inbox(local) == [b"5"]
    assert await local.on_shard(0, lambda shard: list(to_device.DELIVERED.under(shard))) == []


async def test_an_old_message_stays_while_there_is_space(local, monkeypatch):
    await local.call(to_device.deliver_messages, ADA, b"1", {"A": b"1"}, FAR)
    advance(monkeypatch, 200 * DAY_MS)
    await local.on_shard(0, expire_all)
    assert await inbox(local) == [b"1"]


async def test_one_device_too_many_is_refused(local):
    for number in range(MAX_DEVICES - 1):
        await local.call(sign_in, ADA, device(f"B{number}"), None)
    with pytest.raises(MatrixError, match="Sign some out"):
        await local.call(sign_in, ADA, device("C"), None)
    await local.call(sign_in, ADA, device("B0"), None)
    names = {"A", *(f"B{number}" for number in range(MAX_DEVICES - 1))}
    assert (await local.call(list_devices, ADA)).keys() == names


async def test_one_key_backup_too_many_is_refused(local):
    for _ in range(backups.MAX_VERSIONS):
        await local.call(backups.create_backup, ADA, "a", b"{}")
    with pytest.raises(MatrixError, match="the oldest is version 1"):
        await local.call(backups.create_backup, ADA, "a", b"{}")
    await local.call(backups.delete_backup, ADA, 2)
    await local.call(backups.create_backup, ADA, "a", b"{}")
    assert await local.call(backups.read_backup, ADA, 1)


async def test_deactivation_leaves_nothing_private(local):
    await local.call(upload_keys, ADA, "A", b'{"keys":{}}', {"a:1": b'"k"'}, {"a:2": b'"k"'})
    await local.call(write_account_data, ADA, "", "kind", b"{}")
    await local.call(store_filter, ADA, b"{}")
    await local.call(to_device.deliver_messages, ADA, b"t", {"A": b"{}"}, FAR)
    version = await local.call(backups.create_backup, ADA, "a", b"{}")
    key = backups.RoomKey("!r", "s", (False, 0, 0), b"{}")
    await local.call(backups.add_room_keys, ADA, version, [key])
    await local.call(deactivate, ADA, True)
    await local.on_shard(0, backups.empty_discarded_backups)

    def used_tables(shard):
        return {
            TABLES[n].name for n in range(90, 140) if n in TABLES and any(TABLES[n].under(shard))
        }

    assert await local.on_shard(0, used_tables) == {
        "accounts",
        "account errands",
        "device list versions",
        "key backup numbers",
        "profiles",
        "quotas",
        "to-device transactions",
    }


async def write(local, name, is_last=True, uploader=""):
    draft = writing.Draft(name, f"far.test/{name}", "", files.File("a/b", None, uploader))
    await local.call(writing.write_chunk, 0, draft, 0, bytes(40_000), is_last)


async def is_held(local, name):
    return (await local.call(files.find_file, 0, f"far.test/{name}", ""))[0] is not None


async def test_the_cache_drops_the_least_recently_used_and_never_an_upload(local, monkeypatch):
    await write(local, "upload", uploader=ADA)
    await write(local, "read again")
    await write(local, "forgotten")
    advance(monkeypatch, DAY_MS)
    assert await is_held(local, "read again")
    await write(local, "new")
    advance(monkeypatch, DAY_MS + 2 * cache.GRACE_MS)
    await local.on_shard(0, cache.trim_media_cache)
    held = [await is_held(local, name) for name in ("upload", "read again", "forgotten", "new")]
    assert held == [True, True, False, True]
    advance(monkeypatch, 92 * DAY_MS)
    await local.on_shard(0, cache.trim_media_cache)
    assert await local.call(files.media_usage, 0) == files.Usage(40_000, 0)
    assert len(await local.on_shard(0, listed_blobs)) == 1


async def test_an_upload_that_was_cut_off_is_freed(local, monkeypatch):
    await write(local, "half", is_last=False, uploader=ADA)
    await local.on_shard(0, expire_all)
    assert await local.call(files.media_usage, 0) == files.Usage(40_000, 0)
    advance(monkeypatch, writing.DRAFT_LIFETIME_MS + 1)
    await local.on_shard(0, expire_all)
    assert await local.call(files.media_usage, 0) == files.Usage(0, 0)
    assert await local.on_shard(0, listed_blobs) == {}


async def test_media_from_before_reservations_is_counted(local):
    await write(local, "upload", uploader=ADA)
    await write(local, "cached")

    def forget_and_count(shard):
        release(shard, UPLOADS, ADA, 40_000)
        release(shard, files.MEDIA_CACHE, EVERYONE, 40_000)
        migrate_again(2)(shard)
        return held(shard, UPLOADS, ADA), held(shard, files.MEDIA_CACHE)

    assert await local.on_shard(0, forget_and_count) == (40_000, 40_000)


async def test_a_user_s_filters_are_bounded_in_bytes(local):
    filters = [b"%d" % n for n in range(150)] + [bytes([n]) * 60_000 for n in range(8)]
    ids = [await local.call(store_filter, ADA, each) for each in filters]
    with pytest.raises(MatrixError, match="at their limit"):
        await local.call(store_filter, ADA, b"x" * 60_000)
    assert await local.call(store_filter, ADA, filters[-1]) == ids[-1]
    assert [await local.call(read_filter, ADA, each) for each in ids] == filters
