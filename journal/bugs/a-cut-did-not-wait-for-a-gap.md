# A cut did not wait for a gap

**Found by** a second reader of the limits' proofs, a model: `cut-drops-pardonable-event` and `cut-fixes-false-state`.

**How it showed.** A cut passed an open gap, and then the missing parent came. A message that the gap had soft-failed stayed hidden, and a topic that a peer had given falsely stayed in the state.

**Cause.** The governor chose its cuts by age and size alone.

**Fix.** [Its cuts stop short of undecided events](../cuts-wait-for-gaps.md) while the unused shares hold them. Any cut that passes one is logged. Ordered cuts still do not wait, so the expected failures now make such a cut. What an earlier cut freed cannot be judged again.

**Tests.** `tests/budget/test_cuts_wait_for_gaps.py`.
