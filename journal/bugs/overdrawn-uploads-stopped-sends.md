# Uploads beyond their share stopped sends for good

**Found by** an independent tester of the operator's tools, a model: `overdrawn_uploads_stop_sends`.

**How it showed.** With 22 MB of uploads, a budget was lowered from 120 to 48 MB. After 855 messages every send got a 429, and nothing was compacted.

**Cause.** The room for history was what the shares leave, whatever the classes really held. So the line at which sends stop came before the one at which history is cut.

**Fix.** The room is what is left by the shares or by the classes' holdings, whichever is more. The media cache does not count, as it gives way. [The other shares stay set aside](queues-cost-history.md).

**Cost.** Such a server keeps less history until its uploads are deleted. `cairn restore` still names a budget without allowing for that.

**Test.** `test_sends_go_on_though_the_classes_hold_more_than_their_shares` in `tests/budget/test_budget_policy.py`, which was seen to fail without the fix.
