# The log stayed down for two minutes after every disk had been full

**Found by** an independent tester of the core, a model.

**How it showed.** All three disks were full for 30 s under load. The cluster was healthy only 119 s after there was room, and said "waiting for the others to agree". A developer repeated it on ext4, with 126 s.

**Cause.** Before a node starts the log, the others promise to back no other plan for as long as that start may take. That time doubled at every attempt.
On a full disk an attempt fails at once, so it reached 120 s within seconds. If the copies then called for another plan, that had to wait out the last promise.

**Fix.** The time doubles only when a start runs out of it. The same load then recovered in 8, 8 and 4 s. A change of plan can still wait up to 17 s, or longer after starts that did time out.

**Cost.** None known.

**Option that lost.** Releasing the promise when a start fails. A node could then act at once on testimony from before that start, which the promise's length now makes unlikely.

**Test.** `test_only_a_start_that_ran_out_of_time_bars_other_plans_for_longer` in `tests/node/test_node_steps_aside.py`.
