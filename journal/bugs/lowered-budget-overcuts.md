# A lowered budget dropped nearly every message

`move/lowered_budget_overcuts` and K12, found by an independent tester of moves and the budget, a model.

**How it showed.** From 5 GB to 60 MB, 10 to 120 of 1,500 messages stayed, where about 1,000 fit.

**Cause.** Snapshots from the larger budget still held the hot rows. They counted as lasting, no cut freed them, and so each round cut again.

**Fix.** Before it cuts for an excess of over a tenth, the governor has every shard pack its rows and take a new snapshot, once for each budget.

**Cost.** The first cut waits for that, for up to 20 settling times if a move or a backup pins a snapshot. After that wait it can still cut for a pinned snapshot.

**Test.** `test_a_lowered_budget_keeps_the_messages_that_fit` in `tests/budget/test_no_unasked_cuts.py`.
