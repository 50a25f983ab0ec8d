# A restart undid `cairn budget set`

`backup/restart_reverts_budget`, found by an independent tester of backups, a model.

**How it showed.** After `cairn budget set 2GB`, the usual `cairn up --budget 30MB` left 74 of 700 messages.

**Cause.** `cairn up` wrote `--budget` to the log at every start.

**Fix.** The option counts only at creation, and a later start says that the budget stays. A refusal would have stopped service units.

**Cost.** Whoever changed the budget with `cairn up` uses `cairn budget set`.

**Test.** `test_a_restart_with_the_usual_options_keeps_the_budget_that_was_set` in `tests/budget/test_no_unasked_cuts.py`.
