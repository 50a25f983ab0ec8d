"""What a member said in an open gap stays hidden, if it comes live after they have left.

In the control it comes by scrollback.
"""

import asyncio

import pytest

from cairn.rooms.model import Verdict
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_closing_gaps import EVE, TROLL, across, fill, peopled


def judged(shard, way, user):
    room = peopled(shard)
    branch = Branch(room)
    early = [branch.member(user), said := branch.say(user)]
    leave = branch.member(user, "leave")
    with room.writing():
        room.add_outliers([early[0], leave])
        true = room.state_from_ids(branch.state.values())
    across(room, branch.say(EVE), true)
    if CONTROL:
        fill(room, "scrollback", *early, leave)
    else:
        receive(room, *early)
        assert room.lookup(said.event_id).entry.verdict is Verdict.SOFT_FAILED
        fill(room, way, leave)
    return room.lookup(said.event_id).entry.verdict


@known_bug("hidden-in-gap")
@pytest.mark.parametrize("user", [TROLL, "@new:evil.test"])
@pytest.mark.parametrize("way", ["pushed", "scrollback"])
def test_walk_into_gap_hides_leaver(tmp_path, way, user):
    async def run():
        async with LocalCluster(tmp_path, shards=1) as local:
            return await local.on_shard(0, lambda shard: judged(shard, way, user))

    got = asyncio.run(run())
    assert got is not Verdict.REJECTED
    verdict(Verdict.ACCEPTED, got, got is Verdict.ACCEPTED)
