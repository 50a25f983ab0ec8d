"""A refused call keeps nothing alive at either end, though workers seldom collect cycles."""

import gc
import weakref
from contextlib import nullcontext

import pytest

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.shared_work import SharedWork
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

BUFFERS: "weakref.WeakSet[Buffer]" = weakref.WeakSet()


class Buffer:
    pass


@operation("test.refuse_a_buffer")
def refuse_a_buffer(shard: Shard, name: str) -> None:
    BUFFERS.add(_buffer := Buffer())
    raise retry_later("No room", 1)


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("has_client", [False, True])
async def test_its_buffers_are_freed_at_once(tmp_path, has_client, is_shared):
    async def upload():
        BUFFERS.add(_buffer := Buffer())
        await local.call(refuse_a_buffer, "a")

    async def is_refused():
        try:
            with abandoned_if(lambda: False) if has_client else nullcontext():
                await (SharedWork().run("a", upload) if is_shared else upload())
        except MatrixError:
            return True

    BUFFERS.clear()
    async with LocalCluster(tmp_path) as local:
        await local.call(ledger.balance, "a")
        gc.disable()
        try:
            assert await is_refused()
            await eventually(lambda: not BUFFERS)
        finally:
            gc.enable()
