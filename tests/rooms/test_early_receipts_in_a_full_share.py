import pytest

from cairn.cluster.budget.reservations import charge, make_room, most_for_one
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS
from cairn.federation.receive.shard.receiving import receive_events
from cairn.rooms.ephemeral import early_receipts
from cairn.rooms.ephemeral.receipts import receipts_after
from cairn.rooms.views.updates import Receipt
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import Branch, new_room, receive


@pytest.mark.parametrize(("days", "is_kept"), [(29.9, True), (30.1, False)])
async def test_a_receipt_waits_as_long_as_a_join_can(tmp_path, monkeypatch, days, is_kept):
    receipt = Receipt(0, "@bob:b.test", "m.read", "", "$read", 1)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: early_receipts.hold(shard, "!room", receipt, True))
        pass_time(monkeypatch, days * 86_400)
        await local.on_shard(0, expire_all)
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


def read(event_id):
    return Receipt(0, "@bob:b.test", "m.read", "", event_id, 1)


def test_one_with_no_space_to_wait_shows_at_once_and_no_older_one_replaces_it(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member("@eve:b.test"))
        receive_events(shard, 0, "b.test", [], {room.room_id: [read("$older")]})
        assert receipts_after(room, 0, 9) == []
        charge(shard, INBOX, "b.test", 2 * most_for_one(shard, INBOX))
        receive_events(shard, 0, "b.test", [], {room.room_id: [read("$newer")]})
        assert [each.event_id for each in receipts_after(room, 0, 9)] == ["$newer"]
        receive(room, Branch(room).member("@bob:b.test"))
        assert [each.event_id for each in receipts_after(room, 0, 9)] == ["$newer"]

    on_shard(check)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_strangers_waits_unseen_while_there_is_space(on_shard, is_full):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        charge(shard, STRANGERS, "b.test", 3 * is_full * most_for_one(shard, STRANGERS))
        receive_events(shard, 0, "b.test", [], {room.room_id: [read("$a")]})
        assert receipts_after(room, 0, 9) == []
        receive(room, Branch(room).member("@bob:b.test"))
        assert len(receipts_after(room, 0, 9)) == (0 if is_full else 1)

    on_shard(check)
