# A sliding sync hung at a handover

**Found by** a second tester, a model, in the record of seed 301. The checker let it pass, as the waits stayed under 60 s.

**How it showed.** Sliding syncs and a query of keys that were open at the handover waited up to 40 s, and all ended in the same second. Sends waited 14 s at most.

**Cause.** A dropped read is forwarded with its body. `Request.body` also confirms the sender, by the hook that the dropped handler had left, and so waited for the old cluster's closed shards.
The test of dropped reads had replaced the forwarding with a mock.

**Fix.** Forwarding takes the bare body. The cluster that answers checks the sender.

**Test.** `test_a_real_sliding_sync_is_answered_by_the_new_cluster` in `tests/move/test_syncs_at_a_handover.py`, which timed out without the fix.
