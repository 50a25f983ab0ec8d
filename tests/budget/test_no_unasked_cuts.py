"""No command costs history that it was not asked to give up."""

import asyncio
import re
from unittest.mock import Mock

from msgspec.structs import replace

from cairn.backup.fitting import loss_on_restore
from cairn.backup.store import Point
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import BUDGET_KEY, DIVIDED_KEY
from cairn.cluster.quantities import parse_size
from cairn.storage.log import Change, read_key
from sim.servers.cairn import Cairn
from tests.budget.test_governor import MB, chatter, fetch, is_at_rest, member_of, until
from tests.budget.test_shares import SMALL, upload
from tests.move.moving_rig import move, refusal, start_pair


def budget_named(result):
    assert result.returncode == 1
    return parse_size(re.search(r"Keeping them takes ([\d.]+ \w+)\.", result.stderr)[1])


async def test_a_restart_with_the_usual_options_keeps_the_budget_that_was_set(start_cairn):
    server = start_cairn(budget="30MB", settings=SMALL)
    server.run("budget", "set", "2GB")
    await until(lambda: Home(server.data).read_charter().budget_bytes == 2000 * MB)
    server.stop()
    server.start()
    await until(lambda: server.log.read_text().count("Cairn is ready") == 2)
    assert server.report("budget", "show")["budget_bytes"] == 2000 * MB
    assert "The budget stays 2 GB" in server.log.read_text()


async def test_raising_the_budget_sets_nothing_aside_that_does_not_fit(start_cairn):
    server = start_cairn(budget="2GB", settings={**SMALL, "shares.uploads": "0.6"})
    await chatter(*await member_of(server, 2), 20 * MB, size=40_000)
    access, undivide = Access(Home(server.data)), (DIVIDED_KEY, DIVIDED_KEY + b"\0")
    await access.log.commit([Change(put=[(BUDGET_KEY, b"%d" % (80 * MB))], delete=[undivide])])
    for _ in range(2):
        server.run("budget", "set", "81MB")
        assert await read_key(access.log, DIVIDED_KEY) is None
    await access.close()


async def test_a_restore_names_a_budget_that_keeps_every_message(start_cairn, tmp_path, authority):
    old = start_cairn(budget="100MB", shards=2, settings=SMALL)
    ada, (room,) = await member_of(old, 1)
    await chatter(ada, [room], 30 * MB, size=40_000)
    old.run("backup", "--to", str(tmp_path / "backups"))
    old.stop()
    new = Cairn(tmp_path / "new", authority, server_name=old.server_name, settings=SMALL)
    restore = "restore", "--from", str(tmp_path / "backups"), "--budget"
    new.run(*restore, str(budget_named(new.run(*restore, "20MB", check=False))))
    with new:
        report = new.report("budget", "show")
        assert report["disk_bytes"] < report["usable_bytes"]
        assert report["history_since_ms"] is None


def test_a_restore_leaves_room_for_its_largest_snapshot(cairn):
    def loss(shards):
        point = Mock(Point, archived_by_shard=lambda: shards, archived_bytes=lambda: sum(shards))
        point.blobs.return_value, point.catalogued_bytes.return_value = set(), 0
        return loss_on_restore(point, replace(charter, budget_bytes=450 * MB))

    charter = Home(cairn.data).read_charter()
    assert loss([2 * MB] * 50) is None
    assert "Keeping them takes" in loss([100 * MB])


def test_a_budget_that_the_logs_take_whole_is_enough_for_no_backup(cairn):
    point = Mock(Point, archived_by_shard=lambda: [MB], archived_bytes=lambda: MB)
    point.blobs.return_value, point.catalogued_bytes.return_value = set(), 0
    charter = replace(Home(cairn.data).read_charter(), has_etcd=True, budget_bytes=20 * MB)
    assert "Keeping them takes" in (loss_on_restore(point, charter) or "")


async def test_a_restore_that_is_refused_leaves_the_budget(start_cairn, tmp_path):
    old, new = await start_pair(
        start_cairn, {"shards": 2, "settings": SMALL}, {"budget": "2GB", "settings": SMALL}
    )
    old.run("backup", "--to", str(tmp_path))
    await move(old, "start", "--to", new.data)
    refused = new.run("restore", "--from", str(tmp_path), "--budget", "30MB", check=False)
    assert "is not empty" in refused.stderr
    access = Access(Home(new.data))
    assert int(await read_key(access.log, BUDGET_KEY)) == 2000 * MB
    await access.close()


async def test_a_new_node_is_refused_if_its_log_would_take_the_room_of_history(start_cairn):
    server = start_cairn(nodes=3, shards=4, budget="1600MB", settings={"shares.uploads": "0.6"})
    await chatter(*await member_of(server, 4), 50 * MB, size=40_000)
    needed = budget_named(server.run("node", "add", check=False))
    assert len(server.nodes()) == 3
    server.run("budget", "set", str(needed))
    await until(lambda: Home(server.data).read_charter().budget_bytes == needed)
    server.run("node", "add")
    assert len(server.nodes()) == 4


async def test_a_move_to_the_same_budget_with_larger_shares_is_refused(start_cairn):
    old, new = await start_pair(
        start_cairn,
        {"shards": 4, "budget": "60MB", "settings": {**SMALL, "shares.uploads": "0"}},
        {"budget": "60MB", "settings": {**SMALL, "shares.uploads": "0.6"}},
    )
    await chatter(*await member_of(old, 4), 25 * MB, size=40_000)
    assert "Keeping them takes" in await refusal(old, "start", "--to", new.data)
    assert "would drop messages" in await refusal(old, "cutover", "--force")


async def test_a_lowered_budget_keeps_the_messages_that_fit(start_cairn):
    """Under the larger budget they were all hot, and so in the snapshots too."""
    server = start_cairn(budget="5GB", shards=4, settings=SMALL)
    ada, rooms = await member_of(server, 8)
    sent = await chatter(ada, rooms, 45 * MB, size=30_000)
    server.run("budget", "set", "60MB")
    await until(lambda: server.disk_bytes() < 60 * MB and is_at_rest(server))
    replies = [await fetch(ada, r, e) for r, ids in zip(rooms, sent, strict=True) for e in ids]
    kept_bytes = 30_000 * sum(reply.status == 200 for reply in replies)
    assert kept_bytes > server.report("budget", "show")["room_bytes"] / 2


async def test_a_budget_lowered_far_goes_on_taking_sends(start_cairn):
    server = start_cairn(budget="5GB", shards=4, settings=SMALL)
    ada, rooms = await member_of(server, 8)
    await chatter(ada, rooms, 45 * MB, size=30_000)
    server.run("budget", "set", "20MB")
    await until(lambda: server.disk_bytes() < 20 * MB)
    await until(lambda: server.report("budget", "show")["refusing"] == "nothing")
    await chatter(ada, rooms, MB)


async def test_small_uploads_take_no_room_from_history(start_cairn):
    def room_left():
        report = server.report("budget", "show")
        return report["usable_bytes"] - report["disk_bytes"]

    server = start_cairn(budget="200MB", shards=2, settings=SMALL)
    ada, _ = await member_of(server, 0)
    before = room_left()
    for _ in range(100):
        replies = await asyncio.gather(*(upload(server, ada, 4096) for _ in range(10)))
        assert {reply.status for reply in replies} == {200}
    assert before - room_left() < MB


async def test_empty_uploads_count_against_the_quota_until_they_are_deleted(start_cairn):
    server = start_cairn(settings={**SMALL, "media.quota": "40KiB"})
    ada, _ = await member_of(server, 0)
    for _ in range(2):
        assert [(await upload(server, ada, 0)).status == 200 for _ in range(11)].count(True) == 10
        server.run("budget", "free", ada.user_id, "--class", "uploads")
        assert server.report("budget", "owners")["uploads"]["held_bytes"] == 0
