# An old ancestor passed for an extremity, and got a refused event shown

**Found by** running the twin test on fresh seeds (version 1, seeds 403 and 409).

**How it showed.** In one room, an invite by a user who had left was pardoned, and became an extremity. In the other, only the compacted twin pardoned a join.

**Cause.** A soft-failed event is tested again by the extremities that the room would have had if its ancestors had come first. Any ancestor that has ever moved counts as late, unless the extremities of that moment lead to it. That walk missed two ways:

- The way led through an overtaken extremity, which a moment does not list.
- It led through a compacted message whose parents were not kept, as no gap was open when it came.

The old ancestor then passed for an extremity, and its old state brought back the sender's join.

**Fix** (`rooms/gaps/late_extremities.py`, from level 7). An ancestor behind another accepted ancestor of the event is no extremity. A message without links stands for all that is placed before it.

**What lost.** Keeping every message's links would cost bytes in every room. Walking all the event's ancestors first would make a chain of pardons quadratic again, so the result is filtered afterwards.

**Cost.** One more walk, back to the oldest ancestor that was found. A compacted room may refuse a pardon that its twin grants, if that ancestor truly was on no line to the extremities. Pardons that were granted stay.

**Test.** `test_an_old_ancestor_is_no_extremity_to_pardon_by` in `tests/rooms/test_room_twin.py`.
