# A refused restore had already changed the budget

`operations/refused_restore_sets_budget`, found by an independent tester of the operator's tools, a model.

**How it showed.** `cairn restore --budget 30MB` said that the cluster was not empty, and the serving cluster's budget went from 20 GB to 30 MB.

**Cause.** The budget was written before the cluster was asked whether it is free.

**Fix.** It is written in the commit that accepts the restore.

**Test.** `test_a_restore_that_is_refused_leaves_the_budget` in `tests/budget/test_no_unasked_cuts.py`.
