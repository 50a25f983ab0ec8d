# A standby passed its budget on a busy machine

**Found by** a developer, a model, as a test that failed now and then.

**How it showed.** `test_a_standby_stops_at_its_budget` saw 31.3 MB of 30 once, and 30.2 MB in one of eight runs of an earlier commit.

**Cause,** by reading. A node that takes over 0.2 s to measure its disk answers with its previous figure. The standby asks only when it has something to write, so that figure can be of any age. It dropped its claims on that answer, and granted their space again.

**Fix.** A claim counts until the second reading after its write. Near a full budget that delays the copy by one reading.

**Wrong guess.** That the test counted a renamed file twice. It goes by inode.

**Test.** `test_a_busy_nodes_earlier_reading_frees_no_claim`, seen to fail. It tests the supposed cause: the excess was too rare to trace.
