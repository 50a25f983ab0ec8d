"""Reads take no lock and suspend on the vault, while writers, cuts and sealing go on."""

import asyncio
import random

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.cache import BLOCKS
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Compacted, Found
from cairn.rooms.registry import require_room
from cairn.rooms.store import event_store, history
from tests.rigs.local import LocalCluster
from tests.rooms.room_benchmark import churn
from tests.rooms.room_rig import Branch, new_room, receive, state_ids, whole_timeline
from tests.rooms.whole_state import state_and_chain


async def test_readers_get_exact_answers_throughout(tmp_path, monkeypatch):
    monkeypatch.setattr(BLOCKS.memory, "limit_bytes", 100_000)
    chance, known, reads = random.Random(1), [], []

    def write(room):
        side = chance.randrange(2)
        event = next(changes[side]) if chance.random() < 0.4 else branches[side].say()
        # Copied first: other writers extend the branch while this one waits for the lock.
        state = dict(branches[side].state)
        receive(room, event)
        known.append((event.event_id, state))

    def read(room):
        for cache in (event_store._events, event_store._records, history._lines, history._newest):
            cache.clear()
        event_id, state = chance.choice(known)
        found = room.lookup(event_id)
        version = (found.entry if isinstance(found, Found) else found).state_after
        assert state_ids(room, version) == state
        assert set(map(room.event_id, state_and_chain(room, version)[0])) == {*state.values()}
        cursors = [entry.cursor for entry in whole_timeline(room, limit=30)[0]]
        assert cursors == sorted(set(cursors))
        reads.append(type(found))

    def compact(room):
        compact_room(room.shard, room_id, 20)
        settle(room.shard)

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)

        def on_room(work):
            return local.on_shard(0, lambda shard: work(require_room(shard, room_id)))

        async def repeat(work):
            # Cuts run in the background, so on a busy machine 400 writes can outrun the first.
            while len(known) < (400 if Compacted in reads else 2000):
                await on_room(work)

        branches = [await on_room(Branch), await on_room(Branch)]
        changes = [churn(branches[side], chance, side * 10, 20) for side in range(2)]
        await on_room(write)
        await asyncio.gather(*map(repeat, [write, write, write, read, read, compact]))
        assert await on_room(lambda room: verify_room(room.shard, room_id, True).problems) == []
    assert set(reads) == {Found, Compacted}
