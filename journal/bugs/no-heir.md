# A dead worker got no heir while all others were blamed

**Found by** an independent tester of fixes, a model, by reading.

**How it showed.** Of two workers, one had given up its shards for a slow link. The other died, and the plan went on naming it for every shard.

**Cause.** A blamed worker says that it is draining, and `replan` changes nothing while all are. That suits a cluster that is stopping, and the heartbeat did not tell the two apart.

**Fix.** The heartbeat says whether the link is slow. A blamed worker drains only while its view has a staying worker that is not blamed. When one comes back, it falls silent as it did the first time.

**Cost.** One field. A restart of the only trusted worker now moves its shards away and back. Meanwhile they are served only as well as the bad link allows.

**Option that lost.** Staying whenever all others drain, with no new field. Two blamed workers would each give way to the other, in turns.

**Test.** `test_blamed_workers_inherit_only_while_no_other_is_left` in `tests/cluster/test_slow_links.py`, seen to fail without the fix.
