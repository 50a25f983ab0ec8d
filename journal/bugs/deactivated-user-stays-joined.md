# A join that overlapped a deactivation left the closed account in the room

**Found by** independent testers, all models: `access/deactivated_user_stays_joined`, `record/join_races_account_change`.

**How it showed.** 11 of 120 overlapping joins stayed.

**Cause.** The errand listed the rooms once. It also took a 429 or a 500 for a final refusal.

**Fix.** Recording a join, invite or knock of a closed account adds the errand again. Passing failures are retried. An errand that rests keeps no other from running, and these errands need no order.

**Cost.** Invites to a closed account are declined at once.

**Twins.** A late errand no longer leaves rooms that were entered after a reactivation. An unread server notice's invite cannot be declined, and stays.

**Test.** `tests/accounts/test_joins_that_overlap_changes.py`.
