# Two copies that etcd refused took turns, and status never said why

**Found by** a developer, a model, when `test_copies_that_etcd_refused_for_a_passing_reason_are_tried_again` failed once on a busy machine.

**How it showed.** With etcd's port taken on two of three nodes, status said "waiting for others to start the log" for two minutes, and never gave the reason.

**Cause.** The rest before a retrial counted from the copy's own failure. One copy's rest passed while the other was being tried, so the state in which both are refused lasted for a single round.

**Fix.** The rest counts from when the log is first found unable to start. A node that waits for others also says what is wrong with its own copy.

**Cost.** A retrial can come up to 10 s later.

**Test.** `test_a_refused_copy_rests_from_when_it_is_first_missed` in `tests/node/test_node_log_restarts.py`. It failed without the fix. The first test is unchanged.

**Since 0.6.0**, [generations](../generations-of-the-log.md) have replaced this fix, and closed what it left open.
