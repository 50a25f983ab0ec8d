# A frozen member of the log stopped all writes for good

**Found by** CI, where one run in about twelve of a test of [flipped bits](a-flipped-bit-in-one-etcd.md) timed out. A tester, a model, had seen the same hang once.

**How it showed.** After a power cut, the member with a flipped `consistent_index` was elected. All three voted, and no shard ever opened.

**Cause.** Workers read the view beside the leader, and heartbeats in it are not confirmed. The frozen member's were a few beats old, so each removal of a dead worker failed its guard on the sound members.
No revision moved, and the audit knew a frozen member only by the others' headway.

**Fix.** A member that is behind a revision that another has already given makes a write of its own through that other. If its revision still stands, it rejoins. The count of audits is gone.

**Wrong guesses.** That the test raced with an ordinary rejoin, and that writes were only too rare for the count.

**Cost.** One key, `n/probe`, and one more small read in an audit that a write overlaps.

**Test.** `test_a_member_whose_revision_freezes_or_leaps_copies_the_log_afresh` in `tests/node/test_node_damaged_database.py` now gives the damaged member the lead and old heartbeats. Without the fix it failed in two runs of four.
It waits for the member's new seat, as a member that is slow to start rightly rejoins without the line in the log that it used to wait for.
Since [generations](../generations-of-the-log.md), no database is reopened, and that test passed without reaching the audit. It now damages the database that the leader sends to a joiner, and requires the audit's finding.
