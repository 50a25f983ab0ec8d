"""One room's state grows by 3 MB a day, in a space of 600 MB. The control grows by 30 MB."""

from cairn.rooms.compaction.growth import HALF_LIFE_DAYS
from tests.budget.test_sharing import ROOM, room, share
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("slow-state")
def test_slow_state_costs_other_rooms():
    quiet, old, new = [room(f"!{number}", old=20) for number in range(10)], 0, 0
    while old + new < ROOM:
        aged = new * (1 - 0.5 ** (1 / HALF_LIFE_DAYS))
        old, new = old + aged, new - aged + (30 if CONTROL else 3)
        sharing = share([*quiet, room("!flood", floor=old, new_floor=new)])
        bug_unless(not sharing.cut())
        if sharing.frozen():
            break
