# A move to a smaller budget cut history that fitted

`move/smaller_budget_move_cuts_history`, found by an independent tester of 0.6.0, a model.

**How it showed.** From 1 GB to 300 MB, 423 of 900 messages were left, with 20 MB in use.

**Cause.** The cutover scaled every share by the ratio of the budgets, with no cap, so they added up to 0.98. The governor's first tick stored the true shares, and then cut by its old view.

**Fix.** Adopted shares are capped at the configured ones. Before it freezes or cuts, the governor checks its terms against the log. A small overrun is kept by [the room on record](../consent-to-less-room.md). The check of the new budget now counts history that is not sealed yet, which a large old budget has much of.

**Option that lost.** A `--yes` for the cutover. The copy has to fit the new budget before the handover, so a large cut must be made on the old cluster anyway.

**Test.** `test_a_move_to_a_smaller_budget_cuts_nothing` and `test_a_governor_that_has_not_heard_of_a_raise_cuts_nothing` in `tests/budget/test_consent.py`.
