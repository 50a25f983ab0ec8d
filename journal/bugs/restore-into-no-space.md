# A budget that left no space passed as enough for a small backup

**Found by** a reviewer, a model, by reading.

**How it showed.** For a backup of 1 MB, the check of a restore accepted a budget that was less than the logs' reserve. The search for the budget to recommend uses the same check.

**Cause.** The space was negative, and so were the shares that are taken from it, which left a positive remainder.

**Fix.** No space is enough for nothing. It costs nothing.

**Test.** `test_a_budget_that_the_logs_take_whole_is_enough_for_no_backup` in `tests/budget/test_no_unasked_cuts.py`, seen to fail without the fix.
