# A misspelt rule lifted a room's exemption

`operations/retention_typo_lifts_exemption`, found by an independent tester of the operator's tools, a model.

**How it showed.** `{"exempt": true}` got a 200, and deleted the room's rule.

**Cause.** Unknown keys were skipped, which left the empty rule.

**Fix.** They are refused.

**Test.** The second in `tests/budget/test_exemptions.py`.
