"""While their views differ, two fronts may both send to one server. That may cost only repeats."""

import asyncio
from functools import partial
from types import SimpleNamespace

from cairn.federation.outbound.destination import Destination, Parcel
from cairn.rooms.remote.lanes import LANES, Recipients, lane_of
from cairn.rooms.remote.outbound_log import IDLE_POLL_S, DurableEdu, OutboundLog, Pdu, Place
from tests.rigs.local import LocalCluster

EVERY_LANE = (1 << LANES) - 1


async def test_a_late_acknowledgement_does_not_make_the_log_reuse_numbers(tmp_path):
    def append(shard):
        shard.local(OutboundLog).append(DurableEdu(["b.test"], b"{}", ""))

    def acknowledge_twice(shard):
        for behind in ({}, {"b.test": 0}):
            shard.local(OutboundLog).acknowledge(EVERY_LANE, 1, behind)
            shard.local(OutboundLog).trim()

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, append)
        await local.on_shard(0, acknowledge_twice)
        await local.reopen(0)
        await local.on_shard(0, append)
        pulled = await local.on_shard(
            0, lambda shard: shard.local(OutboundLog).pull("f0", EVERY_LANE, Place(1))
        )
    assert [number for number, _, _ in pulled.rows] == [2]


async def test_a_room_is_sent_again_once_another_front_has_ended_the_absence():
    async def answer(*_):
        return None

    dispatch = SimpleNamespace(
        front=SimpleNamespace(cluster=SimpleNamespace(call=answer)),
        sightings=SimpleNamespace(follow=answer, retry_at_ms={}),
    )
    destination = Destination(dispatch, "b.test")
    destination.is_running = True
    parcel = Parcel(0, 1, 0, Pdu(SimpleNamespace(room_id="!r"), "12"), b"{}", 0.0)
    destination.add(parcel)
    await destination._write_off()
    await destination._check_absence()
    destination.add(parcel)
    assert list(destination.pdus) == [parcel]


async def test_a_poll_from_before_a_change_of_lanes_hides_no_other(tmp_path):
    """The old poll has every lane. Waking it once made the new ones seem awake too."""
    low, high = sorted(["b.test", "c.test"], key=lane_of)
    lower = (2 << lane_of(low)) - 1
    async with LocalCluster(tmp_path, shards=1) as local:
        shard = await local.shard(0)
        log = await shard.run(lambda: shard.local(OutboundLog))
        masks = {"old": EVERY_LANE, "low": lower, "high": EVERY_LANE ^ lower}
        polls = {
            name: shard.run(partial(log.pull, name, mask, Place())) for name, mask in masks.items()
        }
        await asyncio.sleep(0.1)
        for name, server in (("low", low), ("high", high)):
            await shard.run(partial(log.mention, Recipients([server]), b"{}"))
            pulled = await asyncio.wait_for(polls[name], IDLE_POLL_S / 2)
            assert pulled.mentions == [(b"{}", [server])]
        await polls["old"]
