# A cutover broke off the answer to a slow join

**Found by** a tester, a model, after [the fix for running transfers](a-cutover-broke-running-transfers.md).

**Cause.** Our events are signed as they are served, and the old front forgets its key within 10 s of the handover.

**Fix.** From then on it asks a front of the new cluster for each page, signed. That call names events by number, so it signs nothing but what the new cluster has stored, and it ends with the hour for relayed calls. `/state` and `/event_auth` use it too.

**Options that lost.** Keeping the key lets any slow reader prolong the time with two holders. Signing the rest at once could take all the front's memory.

**Test.** `tests/move/test_join_answer_outlives_signing_key.py`.
