import pytest

from cairn.cluster.commit.records import LargeRecord, decode_record


@pytest.mark.parametrize("sizes", [[1], [7, 8], [1000, 3], [40_000, 1, 30_000]])
async def test_pages_of_any_size_make_one_record(sizes):
    record, rows = LargeRecord(), {}
    for page, size in enumerate(sizes):
        added = [(b"%d/%d" % (page, row), bytes(row % 300)) for row in range(size)]
        record.add(added)
        rows.update(added)
    assert decode_record(await record.finish()) == rows
