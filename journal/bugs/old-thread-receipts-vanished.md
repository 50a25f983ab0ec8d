# A new device lacked its member's receipts in older threads

**Found by** an independent tester, a model: `clients/own_receipts_vanish_past_200_threads`.

**How it showed.** After receipts in 205 threads, a first sync had 200.

**Cause.** Of an older receipt only the position was kept, for counting.

**Fix.** From level 7 it moves to table 1401, which is compacted with the room's events. A sync reads that only if it has 200 of the member's own receipts. Such a receipt also cannot move backwards any more.

**Options that lost, and what stays.** Raising the limit would make every count read every receipt, and no cut would free them. Receipts that were deleted earlier cannot be rebuilt.

**Test.** `tests/client/test_threads_over_time.py`, `test_a_device_gets_its_members_receipts_in_every_thread`.
