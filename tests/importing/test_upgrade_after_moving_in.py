"""The upgrade takes back the access that 0.6.0's move from Synapse gave away."""

import json

import pytest

from cairn.accounts.erasures import ERASURES, Erasure
from cairn.accounts.held_data import HELD_DATA
from cairn.accounts.identities import Identity, Link, add_link
from cairn.accounts.lifecycle import deactivate
from cairn.accounts.memberships import Membership, record
from cairn.accounts.sessions import DEVICES, Device, Renewal
from cairn.accounts.users import Account, read_account
from cairn.importing.shard.accounts import (
    AccountCopy,
    DeviceCopy,
    copy_account,
    copy_devices,
    hold_rows,
)
from cairn.importing.shard.ending import end_import
from cairn.importing.shard.phase import begin_import
from cairn.importing.shard.pushers import copy_pushers
from cairn.migrations import m130_imported_access  # noqa: F401
from cairn.services.push.pushers import Pusher, read_pushers
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again


def move_in_as_before(shard):
    begin_import(shard, 0, 1, 0)
    record(shard, "@bot:a", "!room:a", Membership("join", "$join", "@bot:a", 1))
    record(shard, "@newhire:a", "!room:a", Membership("invite", "$invite", "@bot:a", 2))
    for user_id, is_banned, end_ms in (
        ("@expired:a", False, 1),
        ("@banned:a", True, 2**50),
        ("@sso:a", False, 2**50),
    ):
        copy_account(shard, user_id, AccountCopy(Account(0), b"{}", {}, 0))
        device = Device(b"hash", None, 0, "", Renewal(b"", 0, b"", [b"earlier"]))
        copy_devices(shard, user_id, [DeviceCopy("PHONE", device, None, [], [])])
        copy_pushers(shard, user_id, [Pusher("app", user_id, "PHONE", 0, "", b"{}")])
        held = {
            "users": {"shadow_banned": is_banned, "approved": None},
            "account_validity": {"expiration_ts_ms": end_ms},
        }
        hold_rows(shard, user_id, [(name, 1, json.dumps(held[name]).encode()) for name in held])
    end_import(shard, 0)


async def test_bots_get_accounts_and_sanctioned_members_lose_their_pushers(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        call = local.cluster.call
        await local.on_shard(0, move_in_as_before)
        await local.on_shard(0, migrate_again(130))
        assert await call(read_account, "@bot:a") == Account(0)
        assert await call(read_account, "@newhire:a") is None
        pushed = [len(await call(read_pushers, f"@{n}:a")) for n in ("expired", "banned", "sso")]
        assert pushed == [0, 0, 1]


@pytest.mark.parametrize("sign", ["a link", "a later visit", "a device with its token"])
async def test_an_end_date_that_was_not_enforced_costs_no_pusher(tmp_path, sign):
    def work(shard):
        move_in_as_before(shard)
        if sign == "a link":
            add_link(shard, user_id, Link(user_id, Identity("https://a", "sub"), 0), False)
        elif sign == "a later visit":
            (device := DEVICES.get(shard, user_id, "PHONE")).seen_ms = 2
            DEVICES.put(shard, user_id, "PHONE", value=device)
        else:
            DEVICES.put(shard, user_id, "LAPTOP", value=Device(b"another", None, 0, ""))
        migrate_again(130)(shard)
        assert read_pushers(shard, user_id)

    user_id = "@expired:a"
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


@pytest.mark.parametrize("password_hash", ["$2b$12$hash", None])
async def test_a_back_dated_end_costs_the_pusher(tmp_path, password_hash):
    def work(shard):
        move_in_as_before(shard)
        if not password_hash:
            record(shard, "@expired:a", "!room:a", Membership("invite", "$other", "@bot:a", 3))
        row = {"shadow_banned": False, "approved": None, "password_hash": password_hash}
        hold_rows(shard, "@expired:a", [("users", 1, json.dumps(row).encode())])
        (device := DEVICES.get(shard, "@expired:a", "PHONE")).seen_ms = 2
        DEVICES.put(shard, "@expired:a", "PHONE", value=device)
        migrate_again(130)(shard)
        assert not read_pushers(shard, "@expired:a")

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


async def test_closing_an_account_drops_what_was_held_for_it(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, move_in_as_before)
        await local.cluster.call(deactivate, "@banned:a", False)
        assert not await local.on_shard(0, lambda shard: list(HELD_DATA.under(shard, "@banned:a")))


async def test_the_upgrade_finishes_earlier_erasures(tmp_path):
    def erase_and_upgrade(shard):
        during = Erasure(shard.next_position())
        move_in_as_before(shard)
        copy_account(shard, "@gone:a", AccountCopy(Account(0, is_deactivated=True), b"{}", {}, 0))
        hold_rows(shard, "@gone:a", [("user_threepids", 1, b"{}")])
        ERASURES.put(shard, "@during:a", value=[during])
        ERASURES.put(shard, "@gone:a", value=[after := Erasure(shard.next_position())])
        migrate_again(131)(shard)
        assert [rows for _, rows in ERASURES.under(shard)] == [[Erasure(0)], [after]]
        assert not any(HELD_DATA.under(shard, "@gone:a")) and any(HELD_DATA.under(shard, "@sso:a"))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, erase_and_upgrade)
