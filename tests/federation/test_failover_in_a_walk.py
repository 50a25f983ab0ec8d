"""What a departed member said in a gap is shown, wherever a failover interrupts the walk to it."""

import asyncio
from itertools import count

import pytest

from cairn.federation.fetch.shard.releasing import sort_trays
from cairn.rooms.gaps import latecomers
from cairn.rooms.model import Verdict
from tests.federation.test_inbox_trays import is_drained, scene, verdicts  # noqa: F401
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch
from tests.rooms.test_closing_gaps import EVE, MOD, TROLL, across, peopled


async def gap_with_a_leaver(scene, last_sender):  # noqa: F811
    def build(shard):
        room = peopled(shard)
        branch, scene.room_id = Branch(room), room.room_id
        said = [branch.say(TROLL, str(number)) for number in range(3)]
        last, leave = branch.say(last_sender), branch.member(TROLL, "leave")
        with room.writing():
            room.add_outliers([leave])
            true = room.state_from_ids(branch.state.values())
        branch.parents = [last.event_id, leave.event_id]
        across(room, branch.say(EVE), true)
        branch.parents = [last.event_id]
        return said, last, branch.say(EVE)

    return await scene.run(build)


async def fail_over(scene):  # noqa: F811
    await scene.local.reopen(0)
    await scene.run(lambda shard: sort_trays(shard, scene.room_id))


@pytest.mark.parametrize("is_fetched", [True, False])
async def test_it_is_shown_whether_it_was_sent_or_fetched(scene, is_fetched):  # noqa: F811
    said, link, _ = await gap_with_a_leaver(scene, MOD)
    await scene.push("a.test", link)
    if is_fetched:
        assert await scene.pull("a.test", said[2], *said[1:])
    else:
        await scene.push("a.test", *said[1:])
    await fail_over(scene)
    assert await scene.pull("a.test", said[0], said[0])
    await eventually(lambda: is_drained(scene))
    assert await verdicts(scene, *said) == [Verdict.ACCEPTED] * 3


@pytest.mark.parametrize("stop", range(4))
async def test_a_failover_while_they_are_judged_again_leaves_none_hidden(scene, monkeypatch, stop):  # noqa: F811
    said, link, child = await gap_with_a_leaver(scene, TROLL)
    calls, has_stopped, is_excused = count(), [], latecomers.is_excused

    def stop_once(room, *arguments):
        if next(calls) == stop:
            room.shard.pause()
            has_stopped.append(True)
            room.shard.wait(room.shard.tasks.spawn(asyncio.Event().wait()))
        return is_excused(room, *arguments)

    monkeypatch.setattr(latecomers, "is_excused", stop_once)
    await scene.push("a.test", child)
    assert await scene.pull("a.test", link, *said, link)
    await eventually(lambda: has_stopped)
    await verdicts(scene, link)  # Its answer waits until all before it is committed.
    await fail_over(scene)
    await eventually(lambda: is_drained(scene))
    assert await verdicts(scene, *said, link) == [Verdict.ACCEPTED] * 4
