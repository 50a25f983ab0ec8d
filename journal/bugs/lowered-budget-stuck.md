# A lowered budget left sends refused

`move/lowered_budget_stuck`, found by an independent tester of moves and the budget, a model.

**How it showed.** At 20 MB every message was cut, and sends got a 429 even after a restart.

**Cause.** The stale snapshots of [the overcut](lowered-budget-overcuts.md) filled the space. With writes refused, no new snapshot was due for a day.

**Fix.** The same repacking, which the governor also tries before it gives up.

**Test.** `test_a_budget_lowered_far_goes_on_taking_sends` in `tests/budget/test_no_unasked_cuts.py`.

## It came back, in one run of four

A developer saw the script fail again on an overloaded machine, with every message cut. That run's data was not kept, so the cause is from reading. The wish for a snapshot could be lost in three ways, and the governor repacks only once:

- The snapshot began before the packing that asked for it was committed, and so held the rows again. A slow disk widens that window.
- The wish was cleared when the snapshot began, and one that failed was not tried again.
- A new owner did not know of it.

The archiver now waits for the commit and keeps the wish through a failure, and the governor's poll asks a new owner again. The last three tests in `tests/cluster/test_snapshots.py` show one each.
