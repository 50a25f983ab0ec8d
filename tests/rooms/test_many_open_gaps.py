"""Each open gap leaves an overtaken extremity, and a review of them takes steps in proportion."""

from unittest.mock import patch

from cairn.rooms.write import watching
from tests.rooms.room_rig import Branch, new_room, receive

BOB = "@bob:far.test"


def test_one_more_crossing_does_not_walk_a_members_past_for_each(on_shard):
    def steps_of_last(shard, count):
        branch = Branch(room := new_room(shard, name=str(count)))
        receive(room, branch.member(BOB))
        for number in range(count):
            missed = branch.member(BOB, displayname=str(number))
            with patch.object(shard, "pause", wraps=shard.pause) as pause, room.writing():
                room.add_outliers([missed])
                state = room.state_from_ids(branch.state.values())
                room.receive(branch.say(BOB), {missed.event_id: state})
        assert (len(room.extremities), len(list(watching.every(room)))) == (1, count)
        return pause.call_count

    def check(shard):
        assert steps_of_last(shard, 80) <= 5 * steps_of_last(shard, 20)

    on_shard(check)
