"""Asking about many users or rooms with one call to each shard."""

import asyncio
from collections.abc import Iterable
from typing import TypeVar

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import Operation

R = TypeVar("R")


async def scatter(
    front: Front, operation: Operation[[int, list[str]], R], keys: Iterable[str]
) -> list[R]:
    by_shard = front.cluster.by_shard(keys)
    return await asyncio.gather(*[front.cluster.call(operation, *b) for b in by_shard.items()])
