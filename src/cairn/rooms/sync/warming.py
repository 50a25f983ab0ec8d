"""Reading a shard's most recently active rooms when it opens, before their members ask.

A first sync shows each room's newest events, name and speakers. In the vault those lie in several
packs, each milliseconds to open. The most recently active rooms head everybody's lists.
"""

import asyncio
import heapq
from functools import partial
from weakref import WeakKeyDictionary

from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.rooms.registry import open_room, peek_head, room_ids
from cairn.rooms.store.schema import RECORDS
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of

MAX_WARMED_ROOMS = 192
"""Over all shards. More would push each other out of the caches."""
_VIEW = View(10, state=EventFilter(lazy_load_members=True))

_turns: WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Lock] = WeakKeyDictionary()
"""A worker warms one room at a time, so that live work meets no more than one such reader."""


@job(float("inf"))
def warm_active_rooms(shard: Shard) -> None:
    if RECORDS.tree(shard).manifest.runs:
        shard.tasks.spawn(_warm(shard))


def most_active(shard: Shard) -> list[str]:
    ages = []
    for room_id in room_ids(shard):
        if (head := peek_head(shard, room_id)) and head.card:
            ages.append((head.card.active_ms, room_id))
        shard.pause()
    count = max(1, MAX_WARMED_ROOMS // shard.host.shard_count)
    return [room_id for _, room_id in heapq.nlargest(count, ages)]


def read_as_a_member(shard: Shard, room_id: str) -> None:
    room = open_room(shard, room_id)
    if room and (member := next(room.members("join", shard.server_name), None)):
        want = Want(room_id, standing_of(room, member[0]).position)
        catch_up(shard, shard.index, Question(Viewer(member[0]), [_VIEW], [want], None))


async def _warm(shard: Shard) -> None:
    turn = _turns.setdefault(asyncio.get_running_loop(), asyncio.Lock())
    async with turn:
        active = await shard.run(partial(most_active, shard))
    for room_id in active:
        async with turn:
            await shard.run(partial(read_as_a_member, shard, room_id))
