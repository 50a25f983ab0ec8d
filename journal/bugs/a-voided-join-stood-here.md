# A join that the room had voided stood here

**Found by** independent testers, models: `crossed_join_outlives_ban` and `voided_join_is_never_told`.

**How it showed.** A join crossed a Synapse's ban, or a new join rule. The member stayed joined here for good, and their sends got a 200.

**Cause.** The voiding event went only to the servers that were in the room when it was made.

**Fix.** A [roll call](../roll-calls.md) follows each first join, and each removal of one of our members.

**Test.** `test_a_join_that_a_new_rule_has_voided_ends` and the next in `tests/membership/test_roll_calls.py`, which were expected failures.
