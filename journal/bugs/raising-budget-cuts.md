# Raising the budget cut history

`backup/raising_budget_cuts_unasked`, found by an independent tester of backups, a model.

**How it showed.** A restored server went from 85 to 86 MB, with no question, and lost a third of its messages.

**Cause.** Every `budget set` also set the shares aside, and the question assumed that a larger size loses nothing.

**Fix.** A raise leaves the shares to the governor, which sets them aside only when that cuts nothing. For any other size the question comes from the meter itself (`services/budget/loss.py`), with the shares counted.

**Option that lost.** Refusing a script that lowers the budget. Dropping messages is what that command is documented to do, so programs rely on it.

**Test.** `test_raising_the_budget_sets_nothing_aside_that_does_not_fit` in `tests/budget/test_no_unasked_cuts.py`.
