"""Deleting more rows than one step of an operation may."""

from typing import Any

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Part, Records, key_of


def purge(shard: Shard, records: Records[Any], *prefix: Part) -> None:
    """Delete every row under a prefix, with pauses."""
    for key, _ in records.table.under(shard, key_of(*prefix)):
        records.table.delete(shard, key)
        shard.pause()
