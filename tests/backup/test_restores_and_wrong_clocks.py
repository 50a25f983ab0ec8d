"""A wrong clock, at a restore or after it, ends no key early and locks no account."""

import subprocess
import sys

from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account, read_account
from cairn.cluster.directory import ROTATIONS_KEY, encode
from cairn.cluster.restores import LAST_RESTORE, Restore
from cairn.federation.own_keys import OVERLAP_MS, after_restore, own_keys, parse_rotations
from cairn.move.taking_up_keys import date_restored_key
from cairn.protocol.signing import SigningKey
from cairn.runtime.clock import now_ms
from cairn.storage.log import Change, read_key
from sim.clients import Client
from sim.servers.cairn import Cairn
from sim.target import Target
from tests.accounts.test_account_retention import device
from tests.backup.backup_rig import back_up, restored
from tests.move.moving_rig import in_thread
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import set_wall_clock
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, new_room

AN_HOUR_BEHIND = """
import time
from cairn.cli.main import main
from cairn.runtime import clock
clock.wall_s = lambda: time.time() - 3600
main()
"""


async def test_what_was_lost_reaches_up_to_the_first_start(start_cairn, tmp_path):
    old = await in_thread(start_cairn, shards=2)
    await back_up(old, backups := tmp_path / "backups")
    ada = await Client(Target.of(old)).register("ada")
    await in_thread(old.stop)
    stopped_ms, new = now_ms(), Cairn(tmp_path / "new", old.authority, server_name=old.server_name)
    command = [sys.executable, "-c", AN_HOUR_BEHIND, "restore", "--from", backups]
    await in_thread(subprocess.run, [*command, "--dir", new.data], check=True)
    try:
        client = Client(Target.of(await in_thread(new.start)))
        client.access_token = ada.access_token
        assert (await client.request("GET", "/account/whoami")).json()["soft_logout"]
        first = (await in_thread(new.report, "key", "list"))["keys"][0]
        assert first["expires_ms"] > stopped_ms + OVERLAP_MS
    finally:
        await in_thread(new.stop)


async def test_a_backup_that_is_dated_ahead_keeps_no_key_valid(start_cairn, tmp_path):
    old, backups = await in_thread(start_cairn, shards=2), tmp_path / "backups"
    command = [sys.executable, "-c", AN_HOUR_BEHIND.replace("- 3600", "+ 86_400"), "backup"]
    await in_thread(subprocess.run, [*command, "--dir", old.data, "--to", backups], check=True)
    await in_thread(old.stop)
    async with restored(old, backups, tmp_path / "new") as new:
        first = (await in_thread(new.report, "key", "list"))["keys"][0]
        assert first["expires_ms"] <= now_ms() + OVERLAP_MS


async def test_a_join_that_is_dated_before_the_restore_locks_nobody(tmp_path, monkeypatch):
    restore = Restore(1, now_ms())
    keys = encode(after_restore(SigningKey.generate("cairn.test"), [], restore.restored_ms))
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.log.commit([Change(put=[(ROTATIONS_KEY, keys)])])
        await eventually(lambda: local.cluster.view.rotations)
        await local.on_shard(0, lambda shard: LAST_RESTORE.put(shard, value=restore))
        await local.reopen(0)
        await local.call(create_account, ADA, Account(now_ms()), "Ada", device("A"))
        set_wall_clock(monkeypatch, -3600)
        await local.on_shard(0, lambda shard: new_room(shard).room_id)
        account = await local.call(read_account, ADA)
    assert account.taken_after_ms and not account.is_locked


async def test_a_clock_that_is_put_right_on_the_first_day_moves_the_keys_end(tmp_path, monkeypatch):
    first, started_ms, day_s = SigningKey.generate("cairn.test"), now_ms(), 86_400

    async def end_after(ran_s, clock_s):
        set_wall_clock(monkeypatch, clock_s)
        await date_restored_key(local.log, ran_s)
        return own_keys(first, parse_rotations(await read_key(local.log, ROTATIONS_KEY)))[
            0
        ].expires_ms

    async with LocalCluster(tmp_path, shards=1) as local:
        rotations = after_restore(first, [], started_ms - 3_600_000)
        await local.log.commit([Change(put=[(ROTATIONS_KEY, encode(rotations))])])
        assert await end_after(0, -3600) < started_ms
        end_ms = await end_after(7200, 7200)
        assert started_ms + OVERLAP_MS <= end_ms < started_ms + 2 * OVERLAP_MS
        assert await end_after(day_s, 7200 + day_s) == end_ms
        assert await end_after(0, 30 * day_s) == end_ms
