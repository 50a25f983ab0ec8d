# A retry made the member's leave

**Seen.** The set-up of `test_a_leave_ends_an_unanswered_join_that_the_state_still_has` failed in 1 of 240 runs against Synapse, and twice in an earlier loop. The leave got a 429, and its repeat a 403, though the room had taken it.
The first guess was a fault in the test's proxy rule. A trace of the requests showed two drivers.

**Cause.** A retry signed the leave while the client's driver waited for its template. A driver learnt of another's success only by a change on the member's shard, and taking back an unanswered join changes nothing there.

**Fix.** A leave also succeeds if its row is settled, the member has asked for nothing else since, and their shard holds no membership or a leave.

**Test.** `tests/membership/test_leave_made_by_a_retry.py` forces that order. All four cases got a 403 before the fix.
