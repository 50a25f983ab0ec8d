# The twin test's model failed on fresh seeds

**Found by** running the test on new seeds (`soft-failures-differ-from-model`). Ten of 240 rooms failed.

**Cause.** Each was traced. In all ten the room followed its documented rules, and the model lacked one of them.

| Rooms | What the room did | Why that stands |
|---|---|---|
| 7 | Took an extremity for overtaken, though the newest membership would lose to its value by date. An earlier one that this cites would win | In version 6, seed 156, that extremity is a true ancestor, and counting it would sign a reset. A ban is never set aside so, and the model checks that |
| 2 | Pardoned an event because an extremity of its moment was an ancestor of an overtaken one, or by that moment's other extremities alone | An event with an accepted descendant is no extremity by the specification |
| 1 | Pardoned an event that had come into a gap, by the state before a later descendant. In one of 400 more rooms, that descendant had itself been pardoned | It had a descendant here before it came, so a room with no gap shows it too |

Another of those 400 kept a true ancestor overtaken after the extremity that had stood for it was merged, and lost a key in that resolution. The model now lets that extremity's descendants stand for it.

In a further room, a pardon rested on state events that the same step had pardoned, which the model had yet to count.

One more (version 6, seed 351) is no fault of the model. The compacted twin leaves a state event behind its cut soft-failed that the other pardons. Their states agree. That was not traced further, and is an expected failure of `cut-drops-pardonable-event`.

**The model was then too loose,** as a second reader, a model, showed. Three of its rules are strict again:

| Rule | Now |
|---|---|
| A membership may beat an extremity's by way of an earlier one | Gone. [The room was wrong](a-true-fork-was-taken-for-overtaken.md), and what is left of that is an expected failure |
| An heir's descendants stand for an overtaken extremity, unchecked | It must be a true ancestor by the whole graph, or be continued by a present state |
| An event in a gap may be pardoned by the state at any later descendant | Only at one with which the room went on past a gap. With no such rule at all, 2 of the 8 listed rooms fail, though they follow the manual |

**The other failures,** in seeds 300 to 419 of versions 1, 6, 10 and 12, were 8 of 480 rooms:

| Version and seed | Cause |
|---|---|
| 1: 403 and 409 | [A bug](an-old-ancestor-passed-for-an-extremity.md) |
| 12: 347 | An event crossed a gap with just our current state. The room took it if that state had the same version number, and else could soft-fail it by resolving that state with an extremity's again. Now equal states are enough (level 7), and the model demands it |
| 12: 371 | `fork-is-taken-for-overtaken`, for a public join rule |
| 12: 415 | A true ancestor, whose heir had been overtaken in turn |
| 6: 351, and 12: 376 and 379 | `cut-drops-pardonable-event` |

With the strict model and these fixes, 4 of 480 further rooms fail (seeds 500 to 619). Three are `fork-is-taken-for-overtaken`. In the fourth (version 6, seed 505) a forced cut has freed a message whose pardon would have got a join pardoned, so the twins' states differ. That is an expected failure of `cut-drops-pardonable-event`.

**Test.** `test_rooms_that_need_the_models_rarest_rules` in `tests/rooms/test_room_twin.py`.

**Since 0.8.0** the model (`tests/rooms/twin_model.py`) works out by itself which extremities are overtaken, and which pardoned state events count. It used to take both from the room, and only check that they were allowed.

On 500 further rooms (seeds 3000 to 3124 of versions 1, 6, 10 and 12, half of them with one fork outside the summary), it disagreed with the room twice, each time for a rule that it lacked. While it was written it found one bug: a soft failure was not tested again when an extremity that was its own ancestor proved stale (version 10, seed 56).
With those rules added, it agreed in all of 200 more (seeds 5000 to 5049).
