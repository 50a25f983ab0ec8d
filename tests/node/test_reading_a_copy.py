"""A stopped member's files give the rows that etcd itself had, or are known to be damaged."""

import random

import pytest

from cairn.node.etcd import copy_files, wal
from cairn.node.etcd.database import read_database
from cairn.node.etcd.recovery import Generation
from cairn.node.etcd.replay import Image, replay
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span
from cairn.storage.logs.etcd import EtcdLog
from cairn.storage.logs.etcd_requests import OPEN_KEY
from tests.rigs.waiting import eventually
from tests.storage.test_logs import ALL, ALLOWANCE, etcd_members, until_answered


def random_change(rng, prefix):
    def key():
        return b"%s%02d" % (prefix, rng.randrange(40))

    values = [b"", b"1", bytes(rng.choice([300, 300, 9000]))]
    guards = [(key(), rng.choice([None, *values[:2]])) for _ in range(rng.randrange(2))]
    puts = [(key(), rng.choice(values)) for _ in range(rng.randrange(6))]
    return Change(guards, puts, [(key(), key())] if rng.random() < 0.2 else [])


async def stopped_member(directory, commits):
    """Its directory, and its rows by its own account."""
    rng = random.Random(commits)
    with etcd_members(directory, 1) as (members, tls):
        log = EtcdLog(lambda: list(members), tls, ALLOWANCE)
        for number in range(commits):
            changes = [random_change(rng, prefix) for prefix in (b"a", b"b")]
            await until_answered(lambda changes=changes: log.commit(changes))
            if number == commits // 2:
                await until_answered(lambda: log.commit([Change(put=[(b"halfway", b"")])]))
                await eventually(
                    lambda: b"halfway" in (directory / "m0/member/snap/db").read_bytes()
                )
        (rows,) = await until_answered(lambda: log.read([Span(*ALL)]))
        await log.close()
    return directory / "m0", dict(rows)


async def test_a_replay_gives_etcds_own_rows_from_any_starting_point(tmp_path):
    data, rows = await stopped_member(tmp_path, 400)
    copy, log = copy_files.read_copy(data), wal.read(data)
    assert (copy.rows, copy.summary.is_verified) == (rows, True)
    stored = read_database(data, log)
    assert stored.rows == replay(Image(log.cluster_id), log, stored.position[1]).rows != {}
    for base in (stored, replay(Image(log.cluster_id), log, 100)):
        assert copy_files.lasting_rows(replay(base, log, log.last_index)) == rows
    assert replay(Image(log.cluster_id + 1), log, log.last_index) is None

    copy_files.prepare_for(data, Generation(7), copy)
    assert (wal.files(data), copy_files.read_copy(data)) == ([], copy)
    assert copy_files.known_generation(data).number == 7
    (kept := data / copy_files.PREVIOUS).write_bytes(kept.read_bytes().replace(b"half", b"calf"))
    with pytest.raises(wal.DamagedCopy):
        copy_files.read_copy(data)


async def test_no_flipped_bit_in_a_write_ahead_file_is_misread_or_unnoticed(tmp_path):
    data, _ = await stopped_member(tmp_path, 4)
    whole, (path,) = wal.read(data), wal.files(data)
    content = path.read_bytes()[: whole.end + 1024]
    places = [at for at in range(whole.end) if any(content[max(0, at - 8) : at + 8])]
    with path.open("wb", buffering=0) as file:
        for at in places:
            for bit in range(8):
                file.seek(0)
                file.write(content[:at] + bytes([content[at] ^ 1 << bit]) + content[at + 1 :])
                try:
                    log = wal.read(data)
                except wal.DamagedCopy:
                    continue
                assert log.entries == whole.entries[: len(log.entries)], (at, bit)
                assert log.is_torn or log == whole, (at, bit)


async def test_a_generation_answers_nothing_until_it_is_open(tmp_path):
    with etcd_members(tmp_path, 1) as (members, tls):
        log = EtcdLog(lambda: list(members), tls, ALLOWANCE)
        await until_answered(lambda: log.commit([Change(delete=[(OPEN_KEY, OPEN_KEY + b"0")])]))
        for call in (log.read([Span(*ALL)]), log.glance([Span(*ALL)]), log.commit([Change()])):
            with pytest.raises(Unavailable):
                await call
        await log.close()
