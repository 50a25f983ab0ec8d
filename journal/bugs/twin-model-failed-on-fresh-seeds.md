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

In the last 320 fresh rooms, that showed in three. Two others (version 12, seeds 347 and 371) still fail and were not traced, so `soft-failures-differ-from-model` stays suspected.

**What lost.** Making the room as strict as the model in the first row. Six of those extremities were true forks, whose membership then shows only once the gap closes or a server cites them. That error ends by itself, and a signed reset does not.

**Test.** `test_rooms_that_need_the_models_rarest_rules` in `tests/rooms/test_room_twin.py`.
