# A cut closed its shard over a past extremity

**Found by** a tester, a model, in 1 of about 300 random rooms that 0.7.0 had begun (seed 8461).

**Cause.** A compacted message can count as an extremity after its cut, as when a gap proves it a fork. Its body goes once it has ceased to count. A later cut that ended between those moments wanted its ID for the checkpoint, raised an error, and closed the shard.

**Fix.** The checkpoint leaves it out, as it does a parked extremity. Its state still counts in the checkpoint's. Keeping a skeleton lost, as it would help neither level 7 nor rooms that have already lost the body.

**Test.** `test_a_cut_can_end_where_a_tip_has_since_lost_its_body`.
