# A name that changed during a join never reached that room

**Found by** independent testers, all models: `record/join_races_account_change`, `clients/profile_change_misses_slow_join`.

**How it showed.** The room kept the old name for good. A remote join's window was seconds.

**Cause.** The change went to the rooms that were recorded by then, and the join had read the profile before it.

**Fix.** Each join first notes on the user's shard which fields it copies from the profile. Recording the join leaves an errand that compares those, and writes only over the join's own event. A name that the client chose for the room stays.

**Cost.** One table, and two more commits and a few calls for each join.

**Twins.** New rooms and upgrades take the same path. A pending knock or invite keeps the name that it was made with.

**Test.** `tests/accounts/test_joins_that_overlap_changes.py`.
