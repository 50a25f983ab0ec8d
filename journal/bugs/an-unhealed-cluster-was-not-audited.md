# A cluster that did not heal was not audited

**Found by** CI. `test_a_reply_before_the_commit_is_caught` saw only `answers` broken, and not `saved`. The bug was the checker's.

**Cause.** [The wait for health ran out](trials-waited-for-an-unprovable-ban.md), and that ended the run before the audit. So no acknowledged write
was read back. A server that loses writes can cause the same: a probe that loses its user may leave its room unverified.

**Fix.** If the cluster is ready when the wait runs out, the run fails as before and brings no more faults, but the audit runs. One that is not ready
is still not audited, as all its writes would look lost. Limits, load and seeds are unchanged.

**Cost.** Such a failed run takes longer.

**A wrong guess.** A few syncs with `timeout=0` hung, which looked like a fault of the server. The planted fault causes it. A `follow` must be answered after
its first update, and the plant answers before. A trace showed the reply, the front's `unfollow`, and then the update. That front never heard of a ban,
and waited for the user's shard and the room's to agree. The real server holds the reply until the commit that sends the update.

**Test.** `tests/faults/test_an_unhealed_cluster.py`.
