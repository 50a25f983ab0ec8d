"""Once the link between two events has come, the older is first, whatever a cut or a clock did."""

import pytest

from cairn.federation.fetch.shard.stranding import judge_stranded
from cairn.rooms.compaction.operations import compact_room
from tests.rooms.room_rig import Branch, receive, say, whole_timeline
from tests.rooms.test_closing_gaps import EVE, across, peopled
from tests.rooms.test_lifts_keep_users_silenced import strand
from tests.rooms.test_parent_that_differs_from_its_cited_hash import child_of


def order_of(room, *events):
    names = [event.event_id for event in events]
    shown = (entry.event.event_id for entry in whole_timeline(room)[0])
    return [names.index(name) for name in shown if name in names]


def test_the_link_may_be_a_stranded_message_that_is_compacted(on_shard):
    def check(shard):
        branch = Branch(room := peopled(shard))
        one, two, three, four = (branch.say(EVE) for _ in range(4))
        strand(room, two)
        strand(room, four)
        for _ in range(8):
            say(room)
        compact_room(shard, room.room_id, 2)
        for event in one, three:
            receive(room, event)
            judge_stranded(shard)
        assert order_of(room, one, three) == [0, 1]

    on_shard(check)


@pytest.mark.parametrize("has_hash", [True, False])
def test_a_cited_hash_outweighs_a_fast_clock(on_shard, has_hash):
    def check(shard):
        branch = Branch(room := peopled(shard, "1"))
        branch.clock += 600_000
        first = branch.say(EVE)
        link = child_of(room, first) if has_hash else branch.say(EVE)
        across(room, last := child_of(room, link), room.current)
        receive(room, first, link)
        assert order_of(room, first, link, last) == ([0, 1, 2] if has_hash else [1, 2, 0])

    on_shard(check)
