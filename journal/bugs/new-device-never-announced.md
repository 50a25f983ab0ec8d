# A device that signed in during a held-up join was never announced

**Found by** an independent tester, a model: `record/new_device_never_announced`.

**How it showed.** The room's members fetched the joiner's devices, and never heard of the one that came just after. They did not encrypt for it.

**Cause.** Changes go to the rooms that the user's shard knows of, and it learns of a join after the room has announced it.

**Fix.** When it learns of one, it announces the user again if their devices may have changed since the join began. For remote users it keeps the times of changes in 1,024 slots, so it may announce needlessly.

**Cost.** One bounded table.

**Twins.** A large room that turns to encryption takes the same path. Announcing every join twice would have been simpler, but wakes every member again.

**Test.** `tests/accounts/test_joins_that_overlap_changes.py`.
