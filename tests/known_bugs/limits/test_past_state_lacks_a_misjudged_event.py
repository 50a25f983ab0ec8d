"""A false state across one gap gets a moderator's topic rejected. The true state across a second
gap names that topic. In the control the first state is true.
"""

from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, facts, receive
from tests.rooms.test_closing_gaps import EVE, LEVELS, TOPIC, across, peopled

CAROL = "@carol:away.test"


@known_bug("past-state-stays-wrong")
async def test_the_state_after_the_second_gap_has_it(tmp_path):
    def story(shard):
        def cross(child, state):
            with room.writing():
                word = room.state_from_ids(state.values())
            across(room, child, word)

        with (room := peopled(shard)).writing():
            room.send(ADA, LEVELS, {"users": {ADA: 100, CAROL: 100}}, "")
        false = dict((branch := Branch(room)).state)
        join = branch.member(CAROL)
        with room.writing():
            room.add_outliers([join])
        branch.say(EVE)
        cross(branch.say(EVE), branch.state if CONTROL else false)
        receive(room, topic := branch.event(CAROL, TOPIC, {"topic": "new"}, ""))
        branch.say(EVE)
        cross(last := branch.say(EVE), branch.state)
        return topic.event_id, facts(room, last.event_id)[1].get(topic.key)

    async with LocalCluster(tmp_path, shards=1) as local:
        true, got = await local.on_shard(0, story)
    verdict(true, got, got == true)
