"""Old anchors can be dropped, whatever another room or its servers hold back."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.rewriting import seal
from cairn.cluster.settings import Settings
from cairn.rooms.compaction import cutting
from cairn.rooms.compaction.growth import begin_counting
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.compaction.surveying import message_ages, stored_layers
from cairn.rooms.model import Unknown
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import require_room
from cairn.rooms.store.schema import CUT_TARGETS
from cairn.services.budget import governor
from cairn.services.budget.freeing import free_anchors
from cairn.services.budget.owned import survey
from tests.budget.floods import noise
from tests.budget.test_consent import scripted
from tests.federation.test_outbound_log import Sender, add
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say
from tests.rooms.test_closing_gaps import EVE, TOPIC
from tests.rooms.test_skeletons import cut, held, with_a_gap

__all__ = ["scripted"]

DAY_S, EVER_MS = 86_400, 2**50


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path / "shards", shards=1) as local:
        yield local


def has_expired(local, entry):
    def look(shard):
        room = require_room(shard, entry.event.room_id)
        return isinstance(room.lookup(entry.event.event_id), Unknown)

    return local.on_shard(0, look)


def redact_amid_talk(shard):
    """Gives the redaction's parent."""
    room = new_room(shard)
    receive(room, Branch(room).member("@bob:b.test"))
    parent = say(room)
    with room.writing():
        room.send(ADA, "m.room.redaction", {"redacts": parent.event.event_id})
    for _ in range(10):
        say(room)
    return parent


@pytest.mark.parametrize("is_taken_before_the_cut", [True, False])
@pytest.mark.parametrize("behind", ["", "elsewhere.test", "b.test"])
async def test_a_redaction_holds_anchors_only_while_a_server_of_its_room_lacks_it(
    local, behind, is_taken_before_the_cut
):
    sender = await Sender(local).subscribe()
    await add(local, "elsewhere.test")
    parent = await local.on_shard(0, redact_amid_talk)
    head = await local.on_shard(0, lambda shard: shard.local(OutboundLog).head)
    steps = [
        sender.acknowledge(head, {behind: 0} if behind else {}),
        local.call(compact_room, parent.event.room_id, 1),
    ]
    for step in steps if is_taken_before_the_cut else reversed(steps):
        await step
    await local.call(expire_anchors, parent.event.room_id, EVER_MS)
    assert await has_expired(local, parent) == (behind != "b.test")


async def test_a_pin_that_has_run_out_holds_no_anchors_in_a_quiet_room(local, monkeypatch):
    def talk(shard):
        room = new_room(shard)
        first, *_ = [say(room) for _ in range(10)]
        room.pin([first.event.event_id], DAY_S)
        compact_room(shard, room.room_id)
        return first

    first = await local.on_shard(0, talk)
    for days in (0, 2):
        pass_time(monkeypatch, days * DAY_S)
        await local.call(expire_anchors, first.event.room_id, EVER_MS)
        assert await has_expired(local, first) == bool(days)


async def test_a_pinned_message_stays_though_its_cut_was_interrupted(local, monkeypatch):
    def work(shard):
        room = new_room(shard)
        first, second, *_ = [say(room) for _ in range(10)]
        with room.writing():
            room.send(ADA, "m.room.pinned_events", {"pinned": [first.event.event_id]}, "")
        with monkeypatch.context() as patch:
            patch.setattr(cutting, "_spare", lambda *_: None)
            compact_room(shard, room.room_id)
        expire_anchors(shard, room.room_id, EVER_MS)
        assert room.entry(first.number).event.event_id == first.event.event_id
        return second

    assert await has_expired(local, await local.on_shard(0, work))


async def test_a_room_that_fell_quiet_long_ago_shields_no_other_rooms_anchors(local, monkeypatch):
    def talk(shard):
        room = new_room(shard, name=str(len(firsts)))
        first, *_ = [say(room) for _ in range(10)]
        firsts.append(first)
        compact_room(shard, room.room_id)

    firsts = []
    for days in (0, 300, 350):
        pass_time(monkeypatch, days * DAY_S)
        await local.on_shard(0, talk)
    pass_time(monkeypatch, 400 * DAY_S)
    front = SimpleNamespace(cluster=local.cluster, settings=Settings({}))
    while await free_anchors(front, await local.call(message_ages, 0)):
        pass
    assert [await has_expired(local, first) for first in firsts] == [True, True, False]


@pytest.mark.parametrize("danger", ["frozen", "nearly_frozen"])
async def test_the_governor_has_a_frozen_room_shed_its_redactions_once_they_are_of_age(
    local, scripted, monkeypatch, danger
):
    def talk(shard, name, kind):
        begin_counting(room := new_room(shard, name=name))
        survey(shard, 0)  # A baseline that was guessed later would hide some of the growth.
        for _ in range(300):
            target = say(room).event.event_id
            with room.writing():
                room.send(ADA, kind, {"redacts": target, "msgtype": "m.text", "body": ""})
            shard.pause()
        compact_room(shard, room.room_id)
        seal(CUT_TARGETS.tree(shard))  # Its rows count once they are sealed.
        return room.room_id

    async def growth_after(days, frozen):
        pass_time(monkeypatch, days * DAY_S)
        rooms = await local.call(message_ages, 0)
        verdict = {"frozen": set, "nearly_frozen": set, danger: lambda: frozen}
        sharing = SimpleNamespace(excused=int, spared=0, **verdict)
        monkeypatch.setattr(governor, "weigh_rooms", lambda *_: asyncio.sleep(0, (rooms, sharing)))
        await cluster.front.tick()
        return {room.room_id: room.floor_growth for room in await local.call(message_ages, 0)}

    monkeypatch.setattr("cairn.services.budget.recounting.REST_FACTOR", 0)
    room = await local.on_shard(0, lambda shard: talk(shard, "a", "m.room.redaction"))
    twin = await local.on_shard(0, lambda shard: talk(shard, "b", "m.room.message"))
    async with scripted("a") as cluster:
        await cluster.front.settle()
        cluster.front.call, cluster.front.by_shard = local.cluster.call, local.cluster.by_shard
        assert (await growth_after(80, {room}))[room] > 25_000
        assert (await growth_after(100, set()))[room] > 25_000
        left = await growth_after(100, {room, twin})
        assert left[room] - 2500 < left[twin] < 10_000, "A cut leaves some rows of its own"


async def test_rejected_state_beside_a_gap_counts_as_anchors_and_goes_with_them(local, monkeypatch):
    def flood(shard):
        room, _, _ = with_a_gap(shard)
        for _ in range(20):
            receive(room, Branch(room).event(EVE, TOPIC, {"topic": noise(10_000)}, ""))
        cut(room)
        settle(shard)

    async def anchors():
        return (await local.call(stored_layers, 0))["anchors"].sealed

    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)  # No server is away.
    await local.on_shard(0, flood)
    assert await anchors() > 100_000, "The governor frees that layer at a tenth of the budget"
    pass_time(monkeypatch, 400 * DAY_S)
    front = SimpleNamespace(cluster=local.cluster, settings=Settings({}))
    while await free_anchors(front, await local.call(message_ages, 0)):
        pass
    assert await anchors() < 10_000 and not await local.on_shard(0, held)
