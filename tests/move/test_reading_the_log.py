import math
from types import SimpleNamespace

import pytest

from cairn.cluster import directory
from cairn.cluster.commit import recent
from cairn.cluster.commit.records import encode_segment
from cairn.cluster.directory import Head, Manifest, Segment
from cairn.move import inspection, source
from cairn.storage.ledger import Entry
from cairn.storage.log import Change
from tests.cluster.ledger import add
from tests.rigs.local import LocalCluster

INDEX = 7
"""No worker has it."""
RECORDS = {sequence: b"record %d" % sequence for sequence in range(1, 12)}


@pytest.fixture
async def old(tmp_path):
    """Records to 3 are only in a snapshot, those to 8 in two segments, and the rest in the log."""
    async with LocalCluster(tmp_path, shards=1) as local:
        segments = [Segment("a/first", 4, 5, 16), Segment("a/second", 6, 8, 24)]
        for each in segments:
            records = [RECORDS[n] for n in range(each.first, each.last + 1)]
            await local.vault.put(each.blob, encode_segment(records))
        manifest = Manifest(snapshot_sequence=3, segments=segments, trimmed=8)
        rows = [
            (directory.manifest_key(INDEX), directory.encode(manifest)),
            (directory.head_key(INDEX), directory.encode(Head(sequence=11))),
            *[(directory.record_key(INDEX, n), RECORDS[n]) for n in (9, 10, 11)],
        ]
        await local.log.commit([Change(put=rows)])
        yield source.Source(SimpleNamespace(log=local.log, vault=local.vault), None)


async def read(old, after, may_use_vault=True):
    return (await source.read_log.function(old, INDEX, after, may_use_vault)).records


async def test_a_copy_that_a_trim_has_overtaken_gets_every_later_record_at_once(old):
    for after in range(3, 12):
        assert await read(old, after) == [RECORDS[n] for n in range(after + 1, 12)]
    assert await read(old, 7, may_use_vault=False) == []


async def test_one_that_is_far_behind_gets_none(old, monkeypatch):
    assert await read(old, 2) == []
    await old.access.vault.delete(["a/first"])
    assert await read(old, 4) == []
    monkeypatch.setattr(source, "EXCERPT_BYTES", 20)
    assert await read(old, 5) == []


async def test_a_reader_that_a_trim_passes_costs_no_log_and_no_vault_a_call(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        running = local.running["w0"]
        running.server.provide(inspection.Inspector(running.worker), *inspection.OFFERED)
        controller, old = running.worker.controllers[0], source.Source(None, local.cluster)
        after = controller.owned.sequence
        await source.read_news.function(old, 0, after, "test")
        await local.call(add, "ada", 1)
        controller.owned.recent.forget(controller.owned.sequence)
        excerpt = await source.read_news.function(old, 0, after, "test")
        assert len(excerpt.records) == excerpt.head.sequence - after > 0


def test_records_are_kept_for_a_reader_within_bounds(monkeypatch):
    kept, record = recent.RecentRecords(0), bytes(recent.MOST_SPARE_BYTES // 4)
    kept.keep_for("test", 0)
    for sequence in range(1, 7):
        kept.add(Entry(0, 1, sequence, 0, record), is_in_log=False)
    kept.forget(6)
    assert [kept.after(after) is not None for after in (1, 2)] == [False, True]
    monkeypatch.setattr(recent, "monotonic_s", lambda: math.inf)
    kept.forget(6)
    assert kept.after(5) is None
