# The first start after an upgrade believed a wrong clock

**Found by** an independent tester of the operator's tools, a model: `operations/first_start_believes_wrong_clock`.

**How it showed.** A server of 0.4.0 was upgraded, and ran for 20 s with its clock 100 days ahead. Acknowledged to-device messages were dropped.

**Cause.** A shard with no [clock of its own](wrong-clock-expires-queues.md) yet started one from the machine's.

**Fix.** A shard that is written to takes a snapshot at least daily. So its clock starts no later than a day after its last snapshot, and any step beyond that is doubted as usual. That covers a restored backup of 0.4.0 too.

**Cost.** A shard that had been idle for over a day lags for one more. A wrong clock can still age its rows by up to a day.

**Option that lost.** Starting from the newest stored event would put most shards in doubt at every upgrade, and hold back compaction for a day.

**Test.** `test_nor_does_it_at_the_first_start_after_an_upgrade` in `tests/cluster/test_wrong_clocks.py`. It failed without the fix.
