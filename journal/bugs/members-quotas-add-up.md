# Members' quotas added up to everyone's history

**Found by** a reader of 0.6.0's code, a model, and reproduced by a tester, also a model.

**How it showed.** Twelve members filled their key backups in a budget of 30 MB. A bystander's messages were cut, and `cairn budget owners` named nobody.

**Cause.** Each member had limits, and their sum had none. Backup descriptions, filters, pushers, devices and reports had limits that ignored the budget.

**Fix.** [One pool](../owners-of-rows.md) for all members' rows, which refuses the heaviest first. Reports have a small pool of their own, with the same rule. Rows that are stored already stay, and count.

**Tests.** `tests/budget/test_members_together.py`, and the first three in `test_floods_of_rows.py`.
