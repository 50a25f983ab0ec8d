"""A late-verified event is put in the state of whatever may descend from it. A fork beside it
passes for that if it is wide or long. The 65,000 events are made 128. In the control it is small.
"""

import pytest

from cairn.rooms.write import ancestry
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, new_room, receive


@known_bug("late-verified-state")
@pytest.mark.parametrize(("width", "length"), [(10, 30), (1, 300)])
def test_large_fork_passes_for_a_descendant(on_shard, monkeypatch, width, length):  # noqa: F811
    monkeypatch.setattr(ancestry, "MAX_STOPS", 2)
    outcomes = []

    def check(shard):
        room = new_room(shard)
        late = Branch(room).event(ADA, "m.room.topic", {"topic": "late"}, "")
        first, *others = lines = [Branch(room) for _ in range(width)]
        for number, line in enumerate(lines):
            receive(room, *[line.say(body=str(number)) for _ in range(9 if CONTROL else length)])
        receive(room, end := first.say(also=[line.parents[0] for line in others]))
        outcomes.append(ancestry.may_descend(room, end, late))

    on_shard(check)
    bug_if(outcomes[0])
