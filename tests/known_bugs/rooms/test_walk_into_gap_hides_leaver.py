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


def judged(shard, user):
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
        fill(room, "scrollback", leave)
    return room.lookup(said.event_id).entry.verdict


@known_bug("hidden-in-gap")
@pytest.mark.parametrize("user", [TROLL, "@new:evil.test"])
def test_walk_into_gap_hides_leaver(tmp_path, user):
    async def run():
        async with LocalCluster(tmp_path, shards=1) as local:
            return await local.on_shard(0, lambda shard: judged(shard, user))

    got = asyncio.run(run())
    verdict(Verdict.ACCEPTED, got, got is Verdict.ACCEPTED)
