# Paging back to a redaction that was a state event closed the shard

**Found by** an independent tester of federation, a model: `state_redaction_closes_shard`.

**How it showed.** The shard closed twice for each such event, which then stayed a gap.

**Cause.** The event had come in the state of our join, when the room had no current state. Its sender's power was looked up in that empty state.

**Fix.** Such an event's sender is judged by the room's present state.

**Cost.** None.

**Test.** `test_a_redaction_in_the_state_of_our_join_can_be_paged_to` in `tests/federation/test_history_behind_two_gaps.py`, which failed without the fix.
