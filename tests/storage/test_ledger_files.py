"""A ledger's files, through power cuts, damage, full disks and long use."""

import asyncio
import errno
import fcntl
import os
import random
import threading

import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage import ledger_files as module
from cairn.storage.errors import UnknownFormat
from cairn.storage.ledger import SYNC_SPACING_S, Entry, Ledger

ROOMY = 1 << 30


def entry(sequence, shard=0, epoch=1, size=20):
    return Entry(shard, epoch, sequence, sequence, random.Random(sequence).randbytes(size))


async def write(ledger, *entries):
    return await ledger.append(ledger.boot, list(entries))


def on_disk(directory, shard=0):
    """What a ledger that starts now would have."""
    return sorted(
        set(Ledger(directory, ROOMY).fence(shard, 1, 0).entries), key=lambda e: e.sequence
    )


def size_of(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


async def test_a_restart_keeps_the_records_and_refuses_the_old_writers(tmp_path):
    first = Ledger(tmp_path, ROOMY)
    await write(first, entry(1), entry(1, shard=1), entry(2))
    assert on_disk(tmp_path) == [entry(1), entry(2)]
    with pytest.raises(Unavailable):
        await Ledger(tmp_path, ROOMY).append(first.boot, [entry(3)])


async def test_a_fence_stops_one_shards_old_owners_and_is_never_lowered(tmp_path):
    ledger = Ledger(tmp_path, ROOMY)
    ledger.fence(0, 2, 0)
    ledger.fence(0, 1, 0)
    assert (await write(ledger, entry(1, epoch=2), entry(1, shard=1))).fenced == [0]
    assert (await write(ledger, entry(1, epoch=3))).fenced == []
    assert ledger.fence(0, 2, 0).entries == []
    assert on_disk(tmp_path, shard=1) == [entry(1, shard=1)]


async def test_no_reply_comes_before_all_earlier_records_are_synced(tmp_path, monkeypatch):
    ledger, may_write, flags = Ledger(tmp_path, ROOMY), threading.Event(), []
    real = os.write

    def held(descriptor, data):
        flags.append(fcntl.fcntl(descriptor, fcntl.F_GETFL))
        may_write.wait(10)
        return real(descriptor, data)

    monkeypatch.setattr(module.os, "write", held)
    # An empty call is how a writer asks whether the ledger has all that it was sent.
    calls = [asyncio.create_task(write(ledger, *each)) for each in ([entry(1)], [], [entry(1)])]
    done, _ = await asyncio.wait(calls, timeout=0.1)
    may_write.set()
    await asyncio.gather(*calls)
    assert not done
    assert flags and all(each & os.O_DSYNC for each in flags)


@pytest.mark.parametrize("filler", [b"", b"\0" * 64, b"\xff" * 64])
async def test_a_tail_torn_at_any_byte_loses_only_the_unfinished_write(tmp_path, filler):
    ledger = Ledger(tmp_path, ROOMY)
    await write(ledger, entry(1))
    (path,) = tmp_path.iterdir()
    synced = path.stat().st_size
    await write(ledger, entry(2), entry(3))
    data = path.read_bytes()
    for size in range(synced, len(data)):
        if not (torn := data[:size] + filler).startswith(data):
            path.write_bytes(torn)
            assert on_disk(tmp_path) == [entry(1)]
    await write(Ledger(tmp_path, ROOMY), entry(2))
    assert on_disk(tmp_path) == [entry(1), entry(2)]


async def test_a_damaged_byte_never_gives_a_wrong_record(tmp_path):
    ledger, entries = Ledger(tmp_path, ROOMY), [entry(1), entry(2), entry(3)]
    for each in entries:
        await write(ledger, each)
    (path,) = tmp_path.iterdir()
    data = path.read_bytes()
    for at in range(len(data)):
        path.write_bytes(data[:at] + bytes([data[at] ^ 0xFF]) + data[at + 1 :])
        assert on_disk(tmp_path) in ([entries] if at < 2 else [[], entries[:1], entries[:2]])


async def test_a_newer_format_is_refused_and_left_alone(tmp_path, monkeypatch):
    with monkeypatch.context() as later:
        later.setattr(module, "FORMAT_VERSION", module.FORMAT_VERSION + 1)
        await write(Ledger(tmp_path, ROOMY), entry(1))
    (path,) = tmp_path.iterdir()
    data = path.read_bytes()
    with pytest.raises(UnknownFormat):
        Ledger(tmp_path, ROOMY)
    with pytest.raises(UnknownFormat):
        module.check_format(tmp_path)
    assert path.read_bytes() == data


async def test_a_full_disk_acknowledges_nothing_and_the_ledger_works_afterwards(
    tmp_path, monkeypatch
):
    ledger, real = Ledger(tmp_path, ROOMY), os.write
    boot = ledger.boot
    await write(ledger, entry(1))

    def full(descriptor, data):
        real(descriptor, data[:10])
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as disk:
        disk.setattr(module.os, "write", full)
        calls = write(ledger, entry(2)), write(ledger), write(ledger, entry(3))
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
    assert all(isinstance(each, Unavailable) for each in outcomes)
    with pytest.raises(Unavailable):
        await ledger.append(boot, [])
    await write(ledger, entry(2), entry(3))
    assert on_disk(tmp_path) == [entry(1), entry(2), entry(3)]
    await ledger.release({0: 3})
    assert size_of(tmp_path) == 0


async def test_a_release_ends_crowding_and_keeps_later_records(tmp_path):
    ledger = Ledger(tmp_path, 50)
    assert (await write(ledger, entry(1), entry(2), entry(3))).is_crowded
    await ledger.release({0: 2, 1: 9})
    assert not (await write(ledger)).is_crowded
    assert ledger.fence(0, 1, 0).entries == [entry(3)]
    assert entry(3) in on_disk(tmp_path)


async def test_a_crowded_ledger_that_nobody_empties_turns_its_writers_away(tmp_path):
    ledger = Ledger(tmp_path, 50)
    ledger.is_offered = lambda: False
    assert (await write(ledger, entry(1), entry(2), entry(3))).is_crowded
    with pytest.raises(Unavailable):
        await write(ledger)
    assert len(ledger.fence(0, 1, 0).entries) == 3


async def test_appends_that_come_during_a_hold_share_its_sync(tmp_path, monkeypatch):
    later, frames, real = [], [], os.write

    async def rest(seconds):
        assert seconds <= SYNC_SPACING_S
        later.extend(ledger.append(ledger.boot, [entry(1, shard)], 60) for shard in (1, 2))

    ledger = Ledger(tmp_path, ROOMY, rest)
    with monkeypatch.context() as disk:
        disk.setattr(module.os, "write", lambda to, data: frames.append(data) or real(to, data))
        await ledger.append(ledger.boot, [entry(1)], 60)
        await asyncio.gather(*later)
    assert len(frames) == 1
    assert [on_disk(tmp_path, shard) for shard in range(3)] == [[entry(1, n)] for n in range(3)]


async def test_a_quiet_shard_keeps_its_record_while_the_files_stay_small(tmp_path, monkeypatch):
    monkeypatch.setattr(module, "FILE_BYTES", 2000)
    ledger = Ledger(tmp_path, 1000)
    await write(ledger, entry(1, shard=1))
    for sequence in range(1, 200):
        assert not (await write(ledger, entry(sequence, size=200))).is_crowded
        await ledger.release({0: sequence - 2})
        assert size_of(tmp_path) < 4 * module.FILE_BYTES
        assert on_disk(tmp_path, shard=1) == [entry(1, shard=1)]
        assert entry(sequence, size=200) in on_disk(tmp_path)


async def test_files_that_are_written_over_lose_nothing_and_invent_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(module, "FILE_BYTES", 2000)
    ledger, rng, written, inodes = Ledger(tmp_path, ROOMY), random.Random(1), [], {}
    for sequence in range(1, 200):
        # Mostly of one size, so that old frames line up behind the new ones.
        written.append(entry(sequence, size=rng.choice((200, 200, 200, 700))))
        await write(ledger, written[-1])
        await ledger.release({0: sequence - 3})
        assert set(written[-3:]) <= set(on_disk(tmp_path)) <= set(written)
        inodes |= {path.name: path.stat().st_ino for path in tmp_path.iterdir()}
    assert len(set(inodes.values())) < len(inodes)
    await ledger.release({0: 200})
    await write(ledger, entry(200))
    await ledger.release({0: 200})
    assert size_of(tmp_path) == 0


async def test_a_file_that_cannot_be_read_costs_only_its_own_records(tmp_path):
    await write(Ledger(tmp_path, ROOMY), entry(1))
    await write(Ledger(tmp_path, ROOMY), entry(2))
    (tmp_path / "0.ledger").unlink()
    (tmp_path / "0.ledger").mkdir()
    assert on_disk(tmp_path) == [entry(2)]


async def test_a_fence_gives_the_records_whose_sync_has_not_ended(tmp_path, monkeypatch):
    ledger, real = Ledger(tmp_path, ROOMY), os.write
    has_begun, may_write = threading.Event(), threading.Event()

    def held(descriptor, data):
        has_begun.set()
        may_write.wait(10)
        return real(descriptor, data)

    await write(ledger, entry(1))
    monkeypatch.setattr(module.os, "write", held)
    calls = [ledger.append(ledger.boot, [entry(2)])]
    await asyncio.to_thread(has_begun.wait, 10)
    calls.append(ledger.append(ledger.boot, [entry(3), entry(3, shard=1)]))
    testimony = ledger.fence(0, 1, 0)
    may_write.set()
    assert [receipt.fenced for receipt in await asyncio.gather(*calls)] == [[], []]
    assert testimony.entries == [entry(1), entry(2), entry(3)]


async def test_damage_under_a_running_ledger_ends_its_boot_and_gives_no_wrong_record(tmp_path):
    entries, lost = [entry(1), entry(2), entry(3)], 0
    for at in range(-1, 110):
        ledger = Ledger(tmp_path / str(at), ROOMY)
        await write(ledger, *entries)
        boot, (path,) = ledger.boot, (tmp_path / str(at)).iterdir()
        data = bytearray(path.read_bytes())
        data[at % len(data)] ^= 0xFF
        path.unlink() if at < 0 else path.write_bytes(data)
        testimony = ledger.fence(0, 1, 0)
        assert set(testimony.entries) <= set(entries)
        assert (testimony.entries == entries) == (testimony.boot == boot)
        assert ledger.fence(0, 1, 0) == testimony
        lost += testimony.entries != entries
        ledger.files.close()
    assert lost > 60


async def test_a_record_that_cannot_be_written_again_stays_where_it_is(tmp_path, monkeypatch):
    def full(descriptor, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(module, "FILE_BYTES", 2000)
    ledger = Ledger(tmp_path, ROOMY)
    await write(ledger, entry(1, shard=1))
    for sequence in range(1, 10):
        await write(ledger, entry(sequence, size=1000))
    with monkeypatch.context() as disk, pytest.raises(Unavailable):
        disk.setattr(module.os, "write", full)
        await ledger.release({0: 9})
    assert on_disk(tmp_path, shard=1) == ledger.fence(1, 1, 0).entries == [entry(1, shard=1)]
