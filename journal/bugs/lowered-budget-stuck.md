# A lowered budget left sends refused

`move/lowered_budget_stuck`, found by an independent tester of moves and the budget, a model.

**How it showed.** At 20 MB every message was cut, and sends got a 429 even after a restart.

**Cause.** The stale snapshots of [the overcut](lowered-budget-overcuts.md) filled the space. With writes refused, no new snapshot was due for a day.

**Fix.** The same repacking, which the governor also tries before it gives up.

**Test.** `test_a_budget_lowered_far_goes_on_taking_sends` in `tests/budget/test_no_unasked_cuts.py`.
