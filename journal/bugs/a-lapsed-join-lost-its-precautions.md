# A join whose lock had lapsed lost its precautions

**Found by** the promise checker, at seed 301, while the clocks jumped.

**How it showed.** A room's encryption and a ban could not be verified at the join. A member then sent in clear, a banned one joined, and the two events never came.

**Cause.** Unverified events are kept before the join is stored. The search for their keys forgets them if we are not in the room and no join is under way, which it judged by a lock of 20 s.
A jump of the clock, or a long failover, lets that lock lapse while the join goes on. This is inferred from the record's times, and a test shows it.

**Fix.** Forgetting those events now abandons the unfinished import, so no order of events can store the one without the other. A lapsed lock that is still listed keeps them, so that the join need not fail.
Putting the lock on the shard's clock would have left the failover, and jumps of under 15 minutes.

**Test.** `test_a_join_whose_lock_lapses_is_not_stored_without_its_precautions`.
