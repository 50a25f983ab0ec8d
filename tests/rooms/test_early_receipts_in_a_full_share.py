from types import SimpleNamespace

import pytest

from cairn.cluster.budget.classes import INBOX
from cairn.cluster.budget.reservations import charge, make_room, most_for_one, release
from cairn.federation.inbound import brief_refusals
from cairn.federation.inbound.receiving import receive_events
from cairn.protocol.errors import MatrixError
from cairn.rooms.client import early_receipts
from cairn.rooms.client.updates import Receipt
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import Branch, new_room, receive


@pytest.mark.parametrize(("days", "is_kept"), [(29.9, True), (30.1, False)])
async def test_a_receipt_waits_as_long_as_a_join_can(tmp_path, monkeypatch, days, is_kept):
    receipt = Receipt(0, "@bob:b.test", "m.read", "", "$read", 1)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: early_receipts.hold(shard, "!room", receipt, True))
        pass_time(monkeypatch, days * 86_400)
        await local.on_shard(0, early_receipts.expire_early_receipts)
        kept = await local.on_shard(0, lambda s: early_receipts.take(s, "!room", receipt.user_id))
    assert kept == [receipt] * is_kept


async def test_receipts_wait_even_if_events_have_filled_the_share_but_not_without_end(tmp_path):
    readers = [f"@reader{number}:far.test" for number in range(2000)]

    def fill(shard):
        most = most_for_one(shard, INBOX)
        assert make_room(shard, INBOX, "far.test", most)
        charge(shard, INBOX, "far.test", most)

    def kept(shard):
        for reader in readers:
            early_receipts.hold(shard, "!room", Receipt(0, reader, "m.read", "", "$a", 0), True)
        return [reader for reader in readers if early_receipts.take(shard, "!room", reader)]

    async with LocalCluster(tmp_path, shards=1, budget=100_000_000) as local:
        await local.on_shard(0, fill)
        found = await local.on_shard(0, kept)
    assert found[:45] == readers[:45]
    assert len(found) < len(readers)


EARLY = Receipt(0, "@bob:b.test", "m.read", "", "$read", 1)


def overdrawn_room(shard):
    """One that b.test is in, while its share has no space at all."""
    room = new_room(shard)
    receive(room, Branch(room).member("@eve:b.test"))
    charge(shard, INBOX, "b.test", 2 * most_for_one(shard, INBOX))
    return room


def status_of_receipt(room):
    try:
        receive_events(room.shard, 0, "b.test", [], {room.room_id: [EARLY]})
    except MatrixError as refusal:
        return refusal.status
    return 200


def test_one_with_no_space_is_refused_and_kept_once_there_is_some(on_shard):  # noqa: F811
    def check(shard):
        room = overdrawn_room(shard)
        assert status_of_receipt(room) == 429
        release(shard, INBOX, "b.test", 2 * most_for_one(shard, INBOX))
        assert status_of_receipt(room) == 200
        assert early_receipts.take(shard, room.room_id, EARLY.user_id) == [EARLY]

    on_shard(check)


def test_its_server_is_refused_for_a_minute_in_an_hour(on_shard, monkeypatch):  # noqa: F811
    def status_at(room, now_s):
        monkeypatch.setattr(brief_refusals, "clock", SimpleNamespace(monotonic_s=lambda: now_s))
        return status_of_receipt(room)

    def check(shard):
        room = overdrawn_room(shard)
        statuses = [status_at(room, now_s) for now_s in (0, 59, 61, 3599, 3601)]
        assert statuses == [429, 429, 200, 200, 429]

    on_shard(check)


def statuses_at(monkeypatch, room, *hours):
    statuses = []
    for hour in hours:
        clock = SimpleNamespace(monotonic_s=lambda hour=hour: hour * 3600)
        monkeypatch.setattr(brief_refusals, "clock", clock)
        statuses.append(status_of_receipt(room))
    return statuses


def test_a_server_that_retries_less_than_hourly_gets_through(on_shard, monkeypatch):  # noqa: F811
    def check(shard):
        assert statuses_at(monkeypatch, overdrawn_room(shard), 0, 2, 6, 9) == [429, 200, 200, 429]

    on_shard(check)


def test_one_that_got_through_meanwhile_is_refused_anew(on_shard, monkeypatch):  # noqa: F811
    def check(shard):
        room = overdrawn_room(shard)
        assert statuses_at(monkeypatch, room, 0) == [429]
        receive_events(shard, 0, "b.test", [], {})
        assert statuses_at(monkeypatch, room, 2) == [429]

    on_shard(check)
