"""What expires must do so even if its shard never stays open for long."""

from cairn.accounts.joins import BEGUN, begin_join
from cairn.accounts.media import writing
from cairn.accounts.nonces import spend_nonce
from cairn.cluster.shard import ages, lifetimes, receipts
from cairn.rooms.actions import transactions
from cairn.rooms.sync import windows
from tests.accounts.test_account_retention import ADA, write
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time, set_wall_clock
from tests.rigs.waiting import eventually


async def test_stored_replies_age_across_owners(tmp_path, monkeypatch):
    clock, kept = [0.0], []
    monkeypatch.setattr(receipts, "monotonic_s", lambda: clock[0])

    def own_for_a_minute(shard):
        receipts.expire_replies(shard)
        clock[0] += 61
        receipts.expire_replies(shard)
        kept.append(len(receipts.REPLIES.scan(shard, b"\0", b"\2", 9)))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(ledger.add, "a", 1)
        for _ in range(4):
            await local.reopen(0)
            await local.on_shard(0, own_for_a_minute)
    assert kept == [1, 1, 1, 0]


async def test_client_transactions_are_swept_across_owners(tmp_path, monkeypatch):
    name, kept = transactions.fingerprint("a"), {}

    def sweep(shard):
        transactions.expire_transactions(shard)
        return transactions.event_made_by(shard, name)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: transactions.remember(shard, name, "$a"))
        for hour in range(0, 41, 5):
            await local.reopen(0)
            kept[hour] = await local.on_shard(0, sweep)
            pass_time(monkeypatch, (hour + 5) * 3600)
            await local.on_shard(0, ages.save_clock)
    assert (kept[20], kept[35]) == ("$a", None)


async def test_rows_go_when_their_own_lifetime_has_passed(tmp_path, monkeypatch):
    numbers, kept = {}, []

    def sweep(shard):
        ages.save_clock(shard)
        expire_all(shard)
        names = [name for name, n in numbers.items() if windows.load_window(shard, "@a", name, n)]
        kept.append((names, spend_nonce(shard, "nonce")))

    async with LocalCluster(tmp_path, shards=1) as local:
        for name, day in zip("abcd", (0, 0, 5, 8), strict=True):
            pass_time(monkeypatch, day * 86_400)
            numbers[name], _ = await local.call(
                windows.store_window, "@a", name, 0, windows.Window()
            )
            await local.on_shard(0, sweep)
            await local.reopen(0)
            # The new owner's clock starts when first read. Days before that look like a stop.
            await local.on_shard(0, ages.aged_ms)
    assert kept == [(["a"], True), (["a", "b"], False), (["a", "b", "c"], True), (["c", "d"], True)]


async def test_a_sweep_that_fails_holds_up_no_other_table(tmp_path, monkeypatch):
    failed = []

    def fail(shard, key, row):
        failed.append(key)
        raise ValueError("a bug")

    def is_unreserved(shard):
        return not any(writing.RESERVED.under(shard)) and not any(writing.RESERVATIONS.under(shard))

    monkeypatch.setitem(lifetimes.EXPIRERS, BEGUN.table, fail)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(begin_join, ADA, "!a", [])
        await local.call(writing.reserve, ADA, "cairn.test/a")
        pass_time(monkeypatch, 86_000)
        await local.on_shard(0, lambda shard: lifetimes.sweep(shard, writing.RESERVED.table))
        assert not await local.on_shard(0, is_unreserved)
        pass_time(monkeypatch, 87_000)
        await local.on_shard(0, ages.save_clock)
        await local.reopen(0)
        await eventually(lambda: local.on_shard(0, is_unreserved))
        await eventually(lambda: failed)


async def test_a_jump_of_the_clock_expires_only_what_must_not_stay_too_long(tmp_path, monkeypatch):
    def kept(shard):
        expire_all(shard)
        return any(BEGUN.under(shard)), any(writing.DRAFTS.under(shard))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(begin_join, ADA, "!a", [])
        await write(local, "half", is_last=False, uploader=ADA)
        assert await local.on_shard(0, kept) == (True, True)
        set_wall_clock(monkeypatch, 86_400)
        assert await local.on_shard(0, kept) == (True, False)
