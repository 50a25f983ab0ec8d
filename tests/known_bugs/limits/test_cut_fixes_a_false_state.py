"""A peer's word for the state across a gap has a topic from a fork that the room never took up.
An ordered cut passes the gap, and then the missing parent comes. In the control, there is no cut.
"""

from cairn.rooms.compaction.causes import compact_one_room
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, MOD, TOPIC, across, peopled


@known_bug("cut-fixes-false-state")
async def test_the_true_state_returns(tmp_path):
    def story(shard):
        branch = Branch(room := peopled(shard))
        stray = Branch(room).event(MOD, TOPIC, {"topic": "false"}, "")
        parent = branch.say(EVE)
        with room.writing():
            room.add_outliers([stray])
            word = room.state_from_ids((branch.state | {stray.key: stray.event_id}).values())
        across(room, branch.say(EVE), word)
        receive(room, branch.say(EVE))
        if not CONTROL:
            compact_one_room(shard, room.room_id, 0, None, False)
        receive(room, parent)
        return branch.state[stray.key], state_ids(room)[stray.key]

    async with LocalCluster(tmp_path, shards=1) as local:
        true, got = await local.on_shard(0, story)
    verdict(true, got, got == true)
