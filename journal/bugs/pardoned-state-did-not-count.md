# A pardoned state event did not count

**Found by** a model that compared the tests of two releases. An excuse for pardoned events hid rooms whose state lacked one.

**Cause.** A pardon made no extremity, since a cut may free the event first and the state would then depend on compaction. But a cut frees no state event.

**Fix.** A state event that is soft-failed beside a gap is watched like an extremity, until one descends from it. If it is pardoned before that, it becomes one (`rooms/gaps/pardons.py`). It needs level 7. Searching the timeline for its descendants at the pardon lost, as a cut would change the answer.

**A second bug.** On 120 new seeds, three compacted twins pardoned a state event that the uncut twin did not, with or without this fix. A closing gap skipped the failures that lay before its child, which cannot be told behind a cut. That would now have changed the state. So a failure that has never been tried is tried in both.
Twins then had the same extremities, state and verdicts on state at every step of 240 new rooms. Three of the first 120 still fail the twin test. Two have pardons that its model does not expect, as before. In the third the model finds no proof for an overtaken membership, which was not traced.

**Three cases were left:** events that a long correction shows, those behind over 256 refused ones, and those that were soft-failed before level 7. They [count now](../cuts-keep-the-graph.md#no-bound-changes-the-outcome).

**Tests.** `tests/rooms/test_gaps_end_as_the_whole_graph.py` now excuses only messages. Also `test_a_lifted_state_event_takes_effect_at_once` and `test_a_cut_brings_no_pardon_forward`.
