# A restore accepted a budget that then cut its history

`backup/restore_takes_budget_that_cuts`, found by an independent tester of backups, a model.

**How it showed.** With 5% more than the restore said that the data needs, 719 of 900 messages stayed.

**Cause.** The restore checked against all of the budget, and the governor cuts at 82% of what the logs leave.

**Fix.** `backup/fitting.py` applies the governor's line, also to the default budget, and names a budget that is enough. A terminal is asked, and a script is refused without `--yes`.

The first version of that left out the room for the largest snapshot, and the same script then lost messages in four runs of five. It now asks the governor's own `Gauge`.

**Cost.** The engines' size is an estimate, so a restore can be refused that would just have fitted.

**Test.** `test_a_restore_names_a_budget_that_keeps_every_message` and the next in `tests/budget/test_no_unasked_cuts.py`.
