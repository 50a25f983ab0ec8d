"""Freeing space: compacted IDs and cached media, or else old messages and then old anchors."""

import asyncio
import logging
from collections import ChainMap
from collections.abc import Awaitable, Callable
from itertools import chain

from cairn.accounts.media.cache import evict_media
from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.shard.ages import read_ago_ms
from cairn.cluster.site import Site
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction import undecided
from cairn.rooms.compaction.causes import note_cut_for_space
from cairn.rooms.compaction.dropping_ids import ages_of_ids, drop_ids
from cairn.rooms.compaction.growth import (
    MEMBER_BYTES,
    nearly_frozen_rooms,
    set_frozen,
    set_nearly_frozen,
)
from cairn.rooms.compaction.operations import expire_anchors, reclaim_anchors
from cairn.rooms.compaction.retention import compact_unless_exempt
from cairn.rooms.compaction.settings import HistorySettings, agreed_history
from cairn.rooms.compaction.surveying import Ages
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.services.budget.meter import Meter
from cairn.services.budget.policy import Cut, choose_horizon, choose_oldest
from cairn.services.budget.sharing import Sharing
from cairn.services.budget.weights import room_weights

logger = logging.getLogger(__name__)


def history_of(front: Front) -> HistorySettings:
    return agreed_history(front.cluster, front.settings)


async def time_ago(front: Front, age_ms: int) -> int:
    """What came before it is surely this old, whatever this machine's clock says."""
    return await front.cluster.call(read_ago_ms, 0, age_ms) if age_ms else clock.now_ms()


async def drop_oldest_ids(cluster: Cluster, sealed_bytes: float) -> None:
    through_s = choose_oldest(chain(*await cluster.call_all(ages_of_ids)), sealed_bytes)
    await cluster.call_all(drop_ids, through_s)


async def evict_cache(front: Front, wanted: int) -> None:
    parity = front.service(Site).access.vault.parity_cost()
    await front.cluster.call_all(evict_media, int(wanted / parity) // front.cluster.shard_count + 1)


async def weigh_rooms(front: Front, meter: Meter) -> tuple[list[Ages], Sharing]:
    """Rooms are read before sizes, so a cut that another hand makes meanwhile is not repeated."""
    rooms, weights = await asyncio.gather(meter.ages(), room_weights(front.cluster, meter.pool()))
    latest_ms = await time_ago(front, int(history_of(front).min_age * 1000))
    stored, _ = await asyncio.gather(meter.stored(), meter.survey())
    sizes = [(name, int((each.sealed + each.hot) * meter.parity_cost())) for name, each in stored]
    messages = sum(size for name, size in sizes if name == "messages")
    floor = sum(size for _, size in sizes) - messages
    members = MEMBER_BYTES * sum(room.members for room in rooms)
    floor += (floor_rows := min(int(members * meter.parity_cost()), meter.row_cost()))
    message_rows = int(sum(room.message_rows for room in rooms) * meter.parity_cost())
    messages += min(message_rows, meter.row_cost() - floor_rows)
    sharing = Sharing(rooms, weights, meter.gauge(), messages, floor, latest_ms)
    await spare_undecided(front.cluster, sharing)
    return rooms, sharing


async def spare_undecided(cluster: Cluster, sharing: Sharing) -> None:
    parts = cluster.by_shard(sharing.due()).items()
    found = await asyncio.gather(*(cluster.call(undecided.undecided_since, *p) for p in parts))
    sharing.spare(ChainMap(*found))


async def freeze_only(front: Front, rooms: list[Ages], frozen: set[str]) -> None:
    for room in rooms:
        if room.is_frozen != (is_frozen := room.room_id in frozen):
            logger.warning("%s is %s", room.room_id, "frozen" if is_frozen else "thawed")
            await front.cluster.call(set_frozen, room.room_id, is_frozen)


async def read_nearly_frozen(front: Front) -> set[str]:
    return set().union(*await front.cluster.call_all(nearly_frozen_rooms))


async def save_nearly_frozen(front: Front, room_ids: set[str]) -> None:
    for room_id in room_ids ^ await read_nearly_frozen(front):
        await front.cluster.call(set_nearly_frozen, room_id, room_id in room_ids)


async def cut_history(front: Front, cut: Cut) -> bool:
    """Whether there was anything to cut."""
    if cut:
        logger.info("Compacting %d rooms", len(cut))

    async def compact(room_id: str) -> int:
        done = await front.cluster.call(compact_unless_exempt, room_id, None, cut[room_id], False)
        return done.events

    if events := await _in_rooms(front, list(cut), compact):
        await front.cluster.call(note_cut_for_space, 0)
    return events > 0


async def free_anchors(front: Front, rooms: list[Ages]) -> bool:
    """A room's last compacted events keep their anchors, so the oldest may have none to give."""
    latest_ms, expired = await time_ago(front, int(history_of(front).anchor_min_age * 1000)), 0

    async def expire(room_id: str) -> int:
        return await front.cluster.call(expire_anchors, room_id, horizon[room_id])

    while not expired and (horizon := choose_horizon(rooms, latest_ms)):
        expired = await _in_rooms(front, list(horizon), expire)
        rooms = [room for room in rooms if room.room_id not in horizon]
    if expired:
        logger.info("Dropped the anchors of %d events", expired)
        await front.cluster.call_all(reclaim_anchors)
    return expired > 0


async def relieve(front: Front, rooms: list[Ages], room_ids: set[str]) -> None:
    """Anchors and redactions' rows can freeze a room, so such rooms keep none past their age."""
    oldest = {r.room_id: r.oldest_anchor_ms for r in rooms if r.room_id in room_ids}
    if not any(oldest.values()):
        return
    latest_ms = await time_ago(front, int(history_of(front).anchor_min_age * 1000))

    async def expire(room_id: str) -> int:
        return await front.cluster.call(expire_anchors, room_id, latest_ms)

    due = [room_id for room_id, at_ms in oldest.items() if at_ms and at_ms + 1000 <= latest_ms]
    await _in_rooms(front, due, expire)


async def _in_rooms(
    front: Front, room_ids: list[str], action: Callable[[str], Awaitable[int]]
) -> int:
    """One room at a time on each shard, so that live traffic keeps most of every worker."""
    queues = front.cluster.by_shard(room_ids)

    async def work_through(queue: list[str]) -> int:
        done = 0
        for room_id in queue:
            try:
                done += await action(room_id)
            except Unavailable:
                break
            except MatrixError as error:
                logger.error("%s was passed over: %s", room_id, error.message)
        return done

    return sum(await asyncio.gather(*map(work_through, queues.values())))
