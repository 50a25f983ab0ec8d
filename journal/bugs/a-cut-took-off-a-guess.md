# After a cut of short messages, a room's long ones hardly counted

**Found by** an independent tester, a model: `small_then_large_hides_room`. 0.6.0 has the same code.

**How it showed.** One room had 10,000 short messages and then 390 of 50 KB. The governor cut a quiet room to a sixth of its share, and left the busy one far over its own.

**Cause.** A cut lowered the room's bytes in proportion to the number of events that it dropped, and nothing measured them again.

**Fix.** A cut already reads every message that it drops, and now takes off their lengths. The figure is kept in two parts around a mark, so that an error goes with the messages that it was for. That repairs what earlier releases stored, once the upgrade is finalized and the messages of that time have been cut.

**Options that lost.** Measuring each room again would read all history once. Sampling what is left misses a few long messages among many short ones. Exact lengths alone would keep old errors for good, and gain one for each redaction.

**Cost.** A row for each compacted room, and a call for each dropped message. It was not timed.

Stretches within a room were [measured later](stretches-were-weighed-by-count.md).

**Test.** `tests/rooms/test_size_after_a_cut.py`. All five cases failed without the fix.

**A bug of the first fix,** found by an independent tester of it, a model: `cut_zeroes_rooms_figure`. True lengths soon used up a figure that 0.6.0 had left too low. The governor then saw nothing to cut in that room, and with a lowered budget all sends were refused.
Such a figure now falls by the number of events until the mark, as it also does before finalizing, and a room is offered for a cut by its measured size too. Both tests of this failed first.
