"""Calls can gain arguments, and tables can have numbers of two bytes."""

import msgspec
import pytest

from cairn.cluster.sealed.rewriting import seal
from cairn.cluster.sealed.table import SealedTable
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import ESCAPE, Keep, Retention, Table, table_prefix
from tests.rigs.local import LocalCluster

RULE = Retention(Keep.FLOOR, "Only in tests.")
PLAIN = [Table(number, f"test {number}", RULE) for number in (0xFEFF, 0xFF00, 0xFFFF)]
SEALED = [SealedTable(number, f"test {number}", RULE) for number in (0xFFFD, 0xFFFE)]


@operation("test.greet")
def greet(shard: Shard, name: str, greeting: str = "Hello") -> str:
    return f"{greeting}, {name}"


def test_only_arguments_with_defaults_may_be_missing():
    assert greet.decode_arguments(msgspec.msgpack.encode(["Ada"])) == ("Ada", "Hello")
    for arguments in ([], ["Ada", "Hello", "from a later release"], [1]):
        with pytest.raises(msgspec.ValidationError):
            greet.decode_arguments(msgspec.msgpack.encode(arguments))


def test_two_calls_cannot_share_a_name():
    with pytest.raises(ValueError, match="Two calls"):
        operation("test.greet")(greet.function)


def test_no_tables_prefix_begins_anothers():
    reserved = (0, 1, ESCAPE, 255)
    prefixes = sorted(table_prefix(number) for number in range(1 << 16) if number not in reserved)
    assert not any(map(bytes.startswith, prefixes[1:], prefixes))
    for number in (*reserved, -1, 1 << 16):
        with pytest.raises(ValueError, match="No table"):
            table_prefix(number)


async def test_tables_with_long_numbers_keep_their_rows_apart_and_survive_a_lost_engine(tmp_path):
    def rows(table):
        return [(key, table.name.encode()) for key in (b"\0", b"key", b"\xff\xff")]

    def write(shard):
        for table in PLAIN + SEALED:
            for key, value in rows(table):
                table.put(shard, key, value)

    def check(shard):
        for table in PLAIN + SEALED:
            assert list(table.under(shard)) == rows(table)
        assert SEALED[0].tree(shard).manifest.runs

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, write)
        await local.on_shard(0, lambda shard: seal(SEALED[0].tree(shard)))
        await local.on_shard(0, check)
        await local.crash("w0", erase=True)
        await local.start_worker("w0")
        await local.on_shard(0, check)
