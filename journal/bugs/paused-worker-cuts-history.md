# One frozen worker had a third of all history cut

`core/paused_worker_cuts_history`, found by an independent tester of the core, a model.

**How it showed.** With nothing being written, one node's shard worker was stopped for 75 s. 798 of 1,185 messages stayed.

**Cause.** Its supervisor still answered, so its engines were counted beside the copies that the others had made. After 30 s that passed for lasting growth.

**Fix.** A node's engines count, and the cluster counts as undisturbed, only while all of that node's workers are in the view. That also covers a worker that hangs, crashes in a loop or cannot reach the log.

**Test.** `test_a_frozen_workers_engines_are_not_counted_beside_their_copies` in `tests/budget/test_meter.py`.
