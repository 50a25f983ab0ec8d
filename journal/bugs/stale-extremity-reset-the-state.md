# A parent that was refused for seconds made Cairn reset a room for every server

**Fixed.** Found by a tester of federation, a model.

**How it showed.** A peer withheld one message but gave the true state. A ban, a join, a new join rule and a demotion followed. Cairn lost the ban and the join, and a minute later its dummy event brought that to every server.

**The cause.** The extremity from before the gap was resolved with its own descendants, and then cited.

**The fix.** It is [overtaken](../overtaken-extremities.md). Where that cannot be proved, no dummy event is sent for a disagreement that the gap may explain. Migration 100 applies the rule to stored extremities at level 7, since the current state must not differ between releases. A reset that an event has already signed stays.

**Test.** `tests/rooms/test_state_beside_open_gaps.py`. The model in `test_room_twin.py` expected the stale state, so at level 7 it now allows for overtaken extremities, and checks that each has a deeper gap. It runs as before at level 6.
