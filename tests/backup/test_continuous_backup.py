"""`cairn backup --follow` through kills, damage and churn."""

import asyncio
import itertools
import os
import sys

from msgspec.structs import replace

from cairn.backup.following import DIVERGED
from cairn.backup.growing import open_backup
from cairn.backup.points import Growth, Increment, ShardCopy
from cairn.backup.store import Store
from cairn.cli.connect import AdminClient
from cairn.cluster.directory import Head, Manifest
from cairn.cluster.shard.budget_classes import DAY_MS
from sim.servers.processes import allocated_bytes
from tests.backup.backup_rig import Follower, back_up, refusal, restored
from tests.backup.test_backups_stay_true import points_at
from tests.move.moving_rig import download, in_thread, move, start_pair, tracebacks, upload
from tests.move.rollback_rig import keep_copy, member_of, put_back
from tests.node.notes import Notes
from tests.rigs.waiting import eventually

NAMING_BLOCKING_READS = """
import threading
from cairn.backup import checked_files
from cairn.cli.main import main
def read_file(path, read=checked_files.read_file):
    if threading.current_thread() is threading.main_thread():
        print("Blocked on", path.parent.name, flush=True)
    return read(path)
checked_files.read_file = read_file
main()
"""


async def saved(user):
    """The reply to this write waits until the backup has all before it."""
    await user.call("PUT", "user", user.user_id, "account_data", "m.megolm_backup.v1", body={})


async def test_after_kills_of_nodes_and_of_itself_it_holds_one_late_instant(start_cairn, tmp_path):
    """One writer goes round users on all shards, so a consistent backup holds a prefix."""
    old = await in_thread(start_cairn, nodes=3, shards=6, settings={"processes.fronts": "1"})
    users, written, backups = (await Notes(old).register()).users, [], tmp_path / "backups"
    alice = await member_of(old)

    async def write_in_turn():
        for number, user in enumerate(itertools.cycle(users)):
            body = {"number": number, "padding": os.urandom(2000).hex()}
            await user.call("PUT", "user", user.user_id, "account_data", "turn", body=body)
            written.append(number)

    async def more_writes():
        goal = len(written) + 50
        await eventually(lambda: len(written) > goal or (writer.done() and writer.result()), 90)

    writer = asyncio.create_task(write_in_turn())
    await more_writes()
    (await Follower(old, backups).says()).kill()
    media = await upload(old, alice, data := os.urandom(5 << 20))
    await more_writes()
    follower = await Follower(old, backups).says()
    nodes = await in_thread(old.nodes)
    await in_thread(old.kill, *nodes)
    old.restart(*nodes)
    await in_thread(old.wait_ready)
    await in_thread(old.kill, (await in_thread(old.nodes))[2])
    await more_writes()
    await in_thread(old.wait_ready)
    confirmed = written[-1]
    await saved(alice)
    follower.kill()
    writer.cancel()
    await in_thread(old.stop)

    async with restored(old, backups, tmp_path / "new") as new:
        turns = [
            await user.call("GET", "user", user.user_id, "account_data", "turn") for user in users
        ]
        numbers = sorted(turn["number"] for turn in turns)
        assert numbers == list(range(numbers[0], numbers[0] + len(users)))
        assert numbers[-1] >= confirmed
        assert await download(new, alice, media) == data
        await in_thread(new.run, "verify")
    assert not tracebacks(new)


async def test_neither_its_directory_nor_the_server_keeps_what_is_gone(start_cairn, tmp_path):
    server = await in_thread(start_cairn, shards=1, budget="100MB")
    alice, backups = await member_of(server), tmp_path / "backups"
    follower = await Follower(server, backups).says()

    async def churn(then):
        """A megabyte of blobs and a quarter of one of records, of which nothing lasts."""
        media = await upload(server, alice, os.urandom(1 << 20))
        for _ in range(10):
            body = {"padding": os.urandom(25_000).hex()}
            await alice.call("PUT", "user", alice.user_id, "account_data", "note", body=body)
        await then()
        await in_thread(
            AdminClient(server.data).persist, "DELETE", f"/_synapse/admin/v1/media/{media}"
        )
        return body

    for _ in range(40):
        await churn(lambda: saved(alice))
        assert allocated_bytes(backups) < 25 << 20
    follower.pause()
    for _ in range(100):
        last = await churn(lambda: asyncio.sleep(0))
        assert server.disk_bytes() < 100_000_000
    before = Store(backups).point_names()
    follower.resume()
    await eventually(lambda: Store(backups).point_names()[-1] not in before)
    await eventually(lambda: len(Store(backups).point_names()) == 2)
    follower.kill()
    await in_thread(server.stop)
    async with restored(server, backups, tmp_path / "new"):
        assert await alice.call("GET", "user", alice.user_id, "account_data", "note") == last


async def test_it_replaces_a_damaged_blob_and_a_restore_names_a_damaged_increment(
    start_cairn, tmp_path
):
    server, backups = await in_thread(start_cairn, shards=2), tmp_path / "backups"
    alice = await member_of(server)
    await upload(server, alice, os.urandom(1 << 20))
    plain = await back_up(server, backups)
    largest = max(backups.glob("blobs/*/*/*"), key=lambda path: path.stat().st_size)
    sound = largest.read_bytes()
    largest.write_bytes(sound[:-1])
    follower = await Follower(server, backups).says()
    await eventually(lambda: largest.read_bytes() == sound)
    for _ in range(4):
        await saved(alice)
    follower.kill()
    check = "restore", "--from", str(backups), "--dry-run"
    whole = await in_thread(server.report, *check)
    assert whole["kept"] == [plain["backup"], whole["backup"]]

    *_, earlier, last = sorted(backups.glob(f"increments/{whole['backup']}/[0-9]*"))
    earlier.write_bytes(earlier.read_bytes()[1:])
    assert f"{earlier} is damaged" in await refusal(server, *check)
    earlier.unlink()
    assert f"before {last} is missing" in await refusal(server, *check)
    last.unlink()
    assert (await in_thread(server.report, *check))["taken_ms"] < whole["taken_ms"]


async def test_the_future_that_a_server_has_lost_stays_in_its_own_backup(start_cairn, tmp_path):
    server, backups = await in_thread(start_cairn, shards=2), tmp_path / "backups"
    alice = await member_of(server)
    await in_thread(keep_copy, server, tmp_path / "copy")
    lost = await upload(server, alice, b"lost")
    (await Follower(server, backups).says()).kill()
    future = Store(backups).point_names()[-1]
    await in_thread(put_back, server, tmp_path / "copy")
    follower = await Follower(server, backups).says()
    follower.kill()
    assert DIVERGED in follower.said()
    await in_thread(server.run, "restore", "--from", str(backups), "--dry-run")
    await in_thread(server.stop)
    *_, kept, newest = Store(backups).point_names()
    assert kept == future
    (backups / "points" / newest).unlink()
    async with restored(server, backups, tmp_path / "new") as new:
        assert await download(new, alice, lost) == b"lost"


async def test_it_ends_when_the_server_moves(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 2})
    follower = await Follower(old, tmp_path / "backups").says()
    assert "--follow" in " ".join((await move(old, "start", "--to", new.data))["differences"])
    await move(old, "cutover")
    await follower.says("on the new cluster")
    assert await in_thread(follower.process.wait) == 1


def test_a_point_a_day_is_kept_beside_the_newest(tmp_path):
    store, hour_ms = Store(tmp_path), DAY_MS // 24
    for point in points_at(*range(0, 81 * hour_ms, 4 * hour_ms)):
        store.add(replace(point, series="a"))
        store.thin_out(3)
    assert [store.choose(name).taken_ms // hour_ms for name in store.point_names()] == [44, 68, 80]


async def test_a_restore_to_a_day_holds_nothing_of_the_next(tmp_path):
    store, midnight_ms = Store(tmp_path), DAY_MS
    (point,) = points_at(midnight_ms - 2000)
    store.add(point := replace(point, shards=[ShardCopy(Head(1, 0, 0), Manifest())]))
    for number, taken_ms in enumerate([midnight_ms - 1000, midnight_ms + 1000]):
        growth = Growth(0, Head(1, number + 1, number), [b"a record"], {})
        store.extend(point, number, Increment(taken_ms, None, [growth]))

    async def opened(wanted):
        found, _ = await open_backup(store, wanted)
        return found.name, found.instant_ms, found.shards[0].head.sequence

    assert await opened("1970-01-01") == ("1970-01-01T235959.000Z", midnight_ms - 1000, 1)
    assert await opened(None) == await opened(point.name) == (point.name, midnight_ms + 1000, 2)


async def test_a_backup_that_resumes_reads_no_file_between_two_heartbeats(start_cairn, tmp_path):
    """On slow storage the server would take it for dead, and confirm changes without it."""
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    (await Follower(server, backups).says()).kill()
    command = [sys.executable, "-c", NAMING_BLOCKING_READS, "backup", "--follow", "--to", backups]
    server.programs.start([*command, "--dir", server.data], log := tmp_path / "resumed.log")
    await eventually(lambda: "up to date" in log.read_text(), 90)
    assert "Blocked" not in log.read_text()
