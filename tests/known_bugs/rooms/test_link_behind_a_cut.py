"""A cut frees a message's list of parents, which a verdict that comes later may need."""

import pytest

from cairn.federation.fetch.shard.stranding import judge_stranded
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, facts, receive
from tests.rooms.test_closing_gaps import EVE, TROLL, across, peopled

NOBODY = "@nobody:evil.test"


@known_bug("link-behind-cut")
@pytest.mark.parametrize("case", ["stays shown", "stays hidden"])
async def test_a_late_verdict_does_not_depend_on_a_cut(tmp_path, case):
    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, is_withdrawn if case == "stays shown" else is_pardoned))


def is_withdrawn(shard):
    """The stranded messages are in no inbox, as if it had dropped them for space."""
    branch = Branch(room := peopled(shard))
    allowed = dict(branch.state)
    ban, branch.state = branch.member(TROLL, "ban", ADA), allowed
    with room.writing():
        for _ in range(5):
            candidate = stranded.Candidate(last := branch.say(TROLL), "evil.test")
            assert stranded.show(stranded.Waiting(room, lambda _: None), candidate)
    if not CONTROL:
        compact_room(shard, room.room_id, 1)
    receive(room, ban)
    judge_stranded(shard)
    return facts(room, last.event_id)[0] is Verdict.REJECTED


def is_pardoned(shard):
    """Rejected messages link it to its sender's leave, and that to an event that came first."""
    branch = Branch(room := peopled(shard))
    before, said, links = room.current, branch.say(TROLL), [branch.say(NOBODY) for _ in range(4)]
    leave, later = branch.member(TROLL, "leave"), branch.say(EVE)
    across(room, links[0], before)
    receive(room, *links[1:])
    if not CONTROL:
        compact_room(shard, room.room_id, 0)
    with room.writing():
        room.add_outliers([leave])
        across(room, later, room.state_from_ids(branch.state.values()))
    receive(room, said, leave)
    return facts(room, said.event_id)[0] is Verdict.ACCEPTED
