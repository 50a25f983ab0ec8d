# A lowered budget dropped nearly every message

`move/lowered_budget_overcuts` and K12, found by an independent tester of moves and the budget, a model.

**How it showed.** From 5 GB to 60 MB, 10 to 120 of 1,500 messages stayed, where about 1,000 fit.

**Cause.** Snapshots from the larger budget still held the hot rows. They counted as lasting, no cut freed them, and so each round cut again.

**Fix.** The governor [counts live bytes](../cutting-by-what-is-owned.md), so a stale snapshot causes no cut. While the disks are crowded, a shard replaces a snapshot that is over twice its live rows.

**The first fix** had every shard pack its rows and take a snapshot before any large cut. The cut waited for that, and could still pay for a snapshot that a move had pinned.

**Test.** `test_a_lowered_budget_keeps_the_messages_that_fit` in `tests/budget/test_no_unasked_cuts.py`.
