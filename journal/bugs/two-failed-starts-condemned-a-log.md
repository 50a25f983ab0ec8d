# Two failed starts condemned a sound log

**Found by** an independent storage tester, a model: `storage/two_failed_starts_condemn_a_sound_log`.

**How it showed.** After a power cut, etcd's port was in use for a minute on two of three nodes. The cluster never started, and status advised a restore.

**Cause.** Two failed starts made a copy count as none, and only a start reset the count. A node with no copy is never chosen to start.

**Fix.** While the plan is to wait, such a copy is offered again after 10 s. If the others can start without it, they still do. Status gives etcd's last words in place of the advice to restore.

**Cost.** A testimony gains a field. **Left as it is:** a refused copy is still erased once the others have started, so it counts among the bad disks.

**Test.** `test_copies_that_etcd_refused_for_a_passing_reason_are_tried_again` in `tests/node/test_node_log_restarts.py`.

**Since 0.6.0**, [generations](../generations-of-the-log.md) have replaced this fix, and closed what it left open.
