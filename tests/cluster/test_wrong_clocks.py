"""One machine's clock expires nothing."""

from types import SimpleNamespace

import pytest

from cairn.accounts import to_device
from cairn.accounts.changes import account_changes
from cairn.accounts.lifecycle import create_account
from cairn.accounts.media import expiry
from cairn.accounts.users import Account
from cairn.cluster.budget.reservations import charge
from cairn.cluster.commit.archiver import Archived
from cairn.cluster.directory import View, WorkerInfo
from cairn.cluster.ownership.agreed_time import AgreedTime
from cairn.cluster.shard import ages
from cairn.cluster.shard.budget_classes import OUTBOUND, TO_DEVICE, UPLOADS
from cairn.federation.send.shard import absences
from cairn.rooms.actions import transactions
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.restamping import restamp_rooms
from cairn.rooms.compaction.retention import RoomRule, apply_rules, set_rule
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.rooms.registry import require_room
from cairn.runtime import clock
from cairn.services.budget.freeing import time_ago
from tests.accounts.test_account_retention import ADA, FAR, device
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time, set_wall_clock
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import say
from tests.rooms.test_room_compaction import chat

DAY_S = 86_400


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(create_account, ADA, Account(0), "Ada", device("A"))
        # Or else nothing would expire, whatever its age.
        await local.on_shard(0, lambda shard: charge(shard, TO_DEVICE, "x.test", 2 << 20))
        yield local


async def send(local, message):
    await local.call(to_device.deliver_messages, ADA, message, {"A": message}, FAR)
    name = transactions.fingerprint(message.decode())
    await local.on_shard(0, lambda shard: transactions.remember(shard, name, "$a"))
    await sweep(local)
    return name


async def sweep(local):
    await local.on_shard(0, ages.save_clock)
    await local.reopen(0)
    await local.on_shard(0, expire_all)
    await local.on_shard(0, transactions.expire_transactions)
    await local.on_shard(0, transactions.TRANSACTIONS.sweep)


async def kept(local, name):
    made = await local.on_shard(0, lambda shard: transactions.event_made_by(shard, name))
    return (await local.call(account_changes, ADA, "A", 0)).to_device, made


async def test_a_clock_that_is_ahead_expires_nothing(local, monkeypatch):
    name = await send(local, b"1")
    set_wall_clock(monkeypatch, 100 * DAY_S)
    await sweep(local)
    assert await kept(local, name) == ([b"1"], "$a")


async def test_nor_does_it_at_the_first_start_after_an_upgrade(local, monkeypatch):
    await send(local, b"1")
    await eventually(lambda: local.on_shard(0, lambda s: s.local(Archived).manifest.snapshot_ms))
    await local.on_shard(0, ages.READING.delete)
    await local.crash("w0")
    set_wall_clock(monkeypatch, 100 * DAY_S)
    await local.start_worker("w0")
    await sweep(local)
    assert (await local.call(account_changes, ADA, "A", 0)).to_device == [b"1"]


async def test_a_clock_that_is_behind_stamps_nothing_as_old(local, monkeypatch):
    await sweep(local)
    set_wall_clock(monkeypatch, -100 * DAY_S)
    name = await send(local, b"1")
    set_wall_clock(monkeypatch, 0)
    await sweep(local)
    assert await kept(local, name) == ([b"1"], "$a")


async def test_a_queue_ages_only_while_its_shard_runs(local, monkeypatch):
    await send(local, b"1")
    set_wall_clock(monkeypatch, 100 * DAY_S)
    await sweep(local)

    async def run_until(days):
        pass_time(monkeypatch, days * DAY_S)
        set_wall_clock(monkeypatch, (100 + days) * DAY_S)
        await sweep(local)

    await run_until(2)
    name, kept_days = await send(local, b"2"), to_device.MESSAGE_LIFETIME_MS / 1000 / DAY_S
    for days, expected in (-0.1, [b"1", b"2"]), (0.1, [b"2"]), (2.1, []):
        await run_until(kept_days + days)
        assert (await kept(local, name))[0] == expected


async def stay_ahead(local, monkeypatch, days):
    """By 100 days, for so many."""
    set_wall_clock(monkeypatch, 100 * DAY_S)
    await local.on_shard(0, ages.save_clock)
    pass_time(monkeypatch, days * DAY_S)
    set_wall_clock(monkeypatch, (100 + days) * DAY_S)


@pytest.mark.parametrize(("days", "is_cut"), [(2, False), (31, True)])
async def test_a_clock_that_stays_ahead_cuts_no_message_early(local, monkeypatch, days, is_cut):
    room, _ = await local.on_shard(0, lambda shard: chat(shard, 20))
    await local.call(set_rule, room.room_id, RoomRule(max_age_ms=30_000 * DAY_S))
    sent_ms = clock.now_ms()
    await stay_ahead(local, monkeypatch, days)
    await local.on_shard(0, apply_rules)
    assert await local.on_shard(0, lambda s: require_room(s, room.room_id).head.cut > 0) is is_cut
    front = SimpleNamespace(cluster=local.cluster)
    assert (await time_ago(front, 30_000 * DAY_S) > sent_ms) is is_cut


async def test_nor_does_it_delete_an_upload_early(tmp_path, monkeypatch):
    limits = []
    monkeypatch.setattr(expiry, "agreed", lambda cluster, name, own: own)
    monkeypatch.setattr(expiry, "delete_uploads", lambda shard, user, ms: limits.append(ms))
    async with LocalCluster(tmp_path, shards=1, settings={"media": {"max_age": "30d"}}) as local:
        await local.on_shard(0, lambda shard: charge(shard, UPLOADS, ADA, 1))
        uploaded_ms = await local.on_shard(0, ages.stamp_ms)
        await stay_ahead(local, monkeypatch, 2)
        await local.on_shard(0, expiry.expire_uploads)
    assert max(limits) < uploaded_ms


async def test_an_owner_whose_clock_is_behind_keeps_to_the_age_limit(local, monkeypatch):
    room, _ = await local.on_shard(0, lambda shard: chat(shard, 20))
    an_hour_ago = clock.now_ms() - 3_600_000
    set_wall_clock(monkeypatch, -7200)
    assert (await local.call(compact_room, room.room_id, None, an_hour_ago)).events == 0


@pytest.mark.parametrize("errors_s", [(DAY_S, 0, 0), (-DAY_S, 0, 0), (0, DAY_S, 0), (DAY_S, 0)])
def test_one_node_does_not_move_the_agreed_time(errors_s, monkeypatch):
    true_ms, agreed = clock.now_ms(), AgreedTime("0")
    set_wall_clock(monkeypatch, errors_s[0])
    for beat in range(2):
        workers = {
            str(n): WorkerInfo(
                *(str(n), str(n), "", "", "i", beat, 1, False, [], {}, []),
                wall_ms=true_ms + 1000 * error_s,
            )
            for n, error_s in enumerate(errors_s)
        }
        agreed.follow(View(workers))
    assert abs(agreed.now_ms() - true_ms) < 60_000


async def test_a_lone_clock_that_stays_wrong_drops_nothing_owed_to_a_server(local, monkeypatch):
    await local.call(absences.write_off, "b.test", {}, [DurableEdu([], b"key", "")])
    await local.on_shard(0, lambda shard: charge(shard, OUTBOUND, "c.test", 20 << 20))
    set_wall_clock(monkeypatch, 35 * DAY_S)
    await local.on_shard(0, ages.aged_ms)
    pass_time(monkeypatch, 25 * 3600)
    set_wall_clock(monkeypatch, 36 * DAY_S)
    await local.on_shard(0, expire_all)
    assert (await local.call(absences.owed_to, "b.test")).edus


def arrivals(shard, room_id):
    room = require_room(shard, room_id)
    return [room.events.record(n).received_s for n in range(1, room.head.last + 1)]


@pytest.mark.parametrize("later_messages", [0, 200])
async def test_a_clock_that_was_ahead_for_a_moment_bars_no_cut(local, monkeypatch, later_messages):
    def talk(shard, count):
        for _ in range(count):
            say(require_room(shard, room.room_id))
            shard.pause()

    async def is_put_right():
        return max(await local.on_shard(0, lambda s: arrivals(s, room.room_id))) < ahead_s

    room, _ = await local.on_shard(0, lambda shard: chat(shard, 20))
    before = await local.on_shard(0, lambda shard: arrivals(shard, room.room_id))
    set_wall_clock(monkeypatch, 365 * DAY_S)
    ahead_s = clock.now_ms() // 1000 - 1
    await local.on_shard(0, lambda shard: talk(shard, 3))
    await local.call(compact_room, room.room_id, 15)
    set_wall_clock(monkeypatch, 0)
    await local.on_shard(0, lambda shard: talk(shard, later_messages))
    await local.call(message_ages, 0)
    await eventually(is_put_right)
    await local.reopen(0)
    after = await local.on_shard(0, lambda shard: arrivals(shard, room.room_id))
    assert after == sorted(after) and after[: len(before)] == before
    assert max((await local.call(message_ages, 0))[0].ends_ms) <= clock.now_ms()
    await local.call(set_rule, room.room_id, RoomRule(max_age_ms=1000 * DAY_S))
    pass_time(monkeypatch, 2 * DAY_S)
    await local.on_shard(0, apply_rules)
    assert await local.on_shard(0, lambda s: require_room(s, room.room_id).head.cut) == len(after)


async def test_a_clock_that_stays_behind_changes_no_time_of_arrival(local, monkeypatch):
    room, _ = await local.on_shard(0, lambda shard: chat(shard, 20))
    before = await local.on_shard(0, lambda shard: arrivals(shard, room.room_id))
    set_wall_clock(monkeypatch, -100 * DAY_S)
    await local.on_shard(0, ages.save_clock)
    pass_time(monkeypatch, 2 * DAY_S)
    set_wall_clock(monkeypatch, -98 * DAY_S)
    await local.on_shard(0, ages.save_clock)
    await local.reopen(0)
    assert await local.call(ages.read_aged_ms, 0) < before[0] * 1000
    await local.call(message_ages, 0)
    await local.on_shard(0, restamp_rooms)
    assert await local.on_shard(0, lambda shard: arrivals(shard, room.room_id)) == before


async def test_a_clock_that_was_ahead_for_days_is_taken_back_too(local, monkeypatch):
    room, _ = await local.on_shard(0, lambda shard: chat(shard, 20))
    await stay_ahead(local, monkeypatch, 2)
    await local.on_shard(0, lambda shard: say(require_room(shard, room.room_id)))
    set_wall_clock(monkeypatch, 2 * DAY_S)
    await local.on_shard(0, ages.save_clock)
    pass_time(monkeypatch, 4 * DAY_S)
    await local.call(message_ages, 0)
    await local.on_shard(0, restamp_rooms)
    latest_s = max(await local.on_shard(0, lambda shard: arrivals(shard, room.room_id)))
    assert latest_s * 1000 <= clock.now_ms()
