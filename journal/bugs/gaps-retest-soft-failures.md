# Each page of a gap tested every soft failure again

**Fixed for pages that cite nothing known,** and for a flood that follows an accepted crossing. The known issue keeps the rest.

**The cause.** A page read every moment to find those that list its ancestors, and every failure to find those that are due. If the room did not build on the gap, all were due.

**The fix.** Table 781 gives the first and last moments that list an extremity, and table 782 an event's failures. The other failures are read only if a state has changed, or some new ancestor rests on no peer's word.
Otherwise their doubt remains. If the page cites a known event, those from before the room built on the gap are read too, since they may now descend from an extremity.

| 32 pages, 160 failures after them | Steps before | After |
|---|---|---|
| A member's gap | 10,627 | 618 |
| The banned user's own gap | 29,231 | 1,711 |

**What lost,** by reasoning. A row for each extremity of each moment multiplies what a flood stores. An index in memory is evicted by just such a flood. Testing only once the gap has closed hides an event for good if it never does.

**What remains.** Pages that each cite a known event, beside failures in the gap, or after a gap that nothing accepted builds on. Skipping those needs a record of which extremities each failure already descends from.
A page that closes a gap or corrects a state also still reads every failure of the room once.

**A wrong answer, found on the way.** Closing removed the stale extremities from a moment, and then tested its failures. An owner that died between the two left a moment that the next owner saw no reason to test, so the event stayed hidden.
An extremity's span is now shortened only after the tests. `tests/rooms/test_narrowing_gaps.py` stops at every pause, and failed on the old code.

**Checked** by running the old rule after the new one at each of 8,487 closings, in the gap tests and 300 new random rooms. At 349 the new rule had skipped a hidden event, and the old rule showed none of those. All ran in one process.
