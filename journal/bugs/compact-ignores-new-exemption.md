# A sweep compacted a room that had become exempt

`operations/compact_ignores_new_exemption`, found by an independent tester of the operator's tools, a model.

**How it showed.** A room was made exempt while `cairn compact` waited at its question, and lost 6 of 10 messages.

**Cause.** The exempt rooms were listed once, at the start. The governor did the same in each round.

**Fix.** Both now have the room's shard check the rule as the cut begins.

**Test.** The first in `tests/budget/test_exemptions.py`.
