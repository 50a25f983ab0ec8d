"""A long resolution lets go of the room, and must come out right whatever is written meanwhile."""

import asyncio
import random
from itertools import islice

import pytest

from cairn.cluster.shard import shard as shard_module
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room
from cairn.rooms.resolution import pool
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time
from tests.rooms.room_benchmark import churn
from tests.rooms.room_rig import ADA, BEN, Branch, full_resolution, new_room, receive, state_ids


@pytest.mark.parametrize("version", ["10", "12"])
@pytest.mark.parametrize("seed", range(3))
async def test_others_write_while_a_long_fork_is_resolved(tmp_path, monkeypatch, version, seed):
    monkeypatch.setattr(pool, "LONG_TICKS", 100)
    monkeypatch.setattr(pool, "FAR_VERSIONS", 100)
    monkeypatch.setattr(shard_module, "SLICE_S", 0.0005)
    chance, overtaking = random.Random(seed), []

    def take(room, event):
        with room.writing():
            overtaking.append(bool(room.resolvers._aside))
            room.receive_in_turn(event)
            if chance.random() < 0.1:
                assert state_ids(room) == full_resolution(room)

    def queue(branch):
        for number, event in enumerate(islice(churn(branch, chance, 50, 100, bans=0.1), 40)):
            yield event
            if number % 15 == 14:
                levels = {"users": {BEN: number} | ({} if version == "12" else {ADA: 100})}
                yield branch.event(ADA, "m.room.power_levels", levels, "")

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard, version).room_id)

        def on_room(work, *arguments):
            return local.on_shard(0, lambda shard: work(require_room(shard, room_id), *arguments))

        async def send(events):
            for event in events:
                await on_room(take, event)

        main = await on_room(Branch)
        live = churn(main, chance, 0, 100, bans=0.1)
        await on_room(receive, *islice(live, 200))
        late = [await on_room(Branch), await on_room(Branch)]
        await on_room(receive, *islice(live, 400))
        await asyncio.gather(*(send(queue(each)) for each in late), send(islice(live, 80)))
        assert await on_room(lambda room: state_ids(room) == full_resolution(room))
    assert any(overtaking)


def test_resolution_reads_redacted_power_levels_whole_for_five_days(on_shard, monkeypatch):
    """Redaction drops `invite` before room version 11, and would let the demoted invite."""

    def invite_survives(shard, name, day):
        room = new_room(shard, "10", name)
        ours = Branch(room)
        receive(room, ours.member(BEN))
        theirs = Branch(room)
        invite = theirs.member("@cy:cairn.test", "invite", BEN)
        levels = ours.event(ADA, "m.room.power_levels", {"users": {ADA: 100}, "invite": 50}, "")
        assert receive(room, invite)[0].verdict is Verdict.ACCEPTED
        receive(room, levels)
        with room.writing():
            room.send(ADA, "m.room.redaction", {"redacts": levels.event_id})
        assert "invite" not in room.lookup(levels.event_id).entry.event.content
        pass_time(monkeypatch, day * 86_400)
        expire_all(shard)
        receive(room, theirs.member("@di:cairn.test"))
        return invite.event_id in state_ids(room).values(), room.head.originals

    def work(shard):
        assert invite_survives(shard, "recent", 4) == (False, 1)
        assert invite_survives(shard, "old", 10) == (True, 0)

    on_shard(work)


def test_a_late_queue_yields_between_its_events_and_never_with_the_lock(on_shard, monkeypatch):
    monkeypatch.setattr(pool, "FAR_VERSIONS", 20)

    def work(shard):
        room, during = new_room(shard), []
        late, main = Branch(room), Branch(room)
        receive(room, *islice(churn(main, random.Random(1), 0, 10, bans=0.3), 60))
        save = room.events.save
        room.events.save = lambda record: during.append(shard.call.is_background) or save(record)
        with room.writing():
            room.receive_in_turn(main.say())
            assert not shard.call.is_background
            for event in late.say(), late.member(BEN), late.say():
                room.receive_in_turn(event)
                assert shard.call.is_background
        assert set(during) == {False}

    on_shard(work)
