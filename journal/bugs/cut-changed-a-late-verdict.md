# A cut changed which soft failures a closing gap lifts

**Fixed.** Found by a model, when a change gave the random twins in `tests/rooms/test_room_twin.py` other courses. With other seeds, level 6 fails the same comparison.

**How it showed.** The twin that compacts showed an event that the other kept hidden, or the reverse, though it still had the body.

**The cause.** Three inputs of the verdict depended on the cut. The walk for late extremities stopped at it. A compacted ancestor always counted as sent by someone who was put out. And an ancestor that had moved in the timeline counted as late, though behind a cut it does not move.

**The fix.** The walk follows the kept links behind the cut, the sender's membership is read from the anchor, and a move alone no longer counts. Behind a cut nothing moves, so the walk reads 10,000 slots further there: the first version missed that, and a tester caught it at level 6. The fix acts at level 6 too. Verdicts that 0.6.0 gave stay.

**Test.** The twins at level 7 in room versions 1, 5, 7, 8 and 12 failed before. Seed 61 of `test_a_fork_with_no_state_event_can_soft_fail` expected soft failures that 0.6.0 gives only with its cuts. It now expects none, as 0.6.0 gives without them. I first blamed that change on overtaking, wrongly.
