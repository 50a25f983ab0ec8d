# A node that was declared lost won the next election

**Found by** an independent tester of fixes, a model: `r4-nodes/lost_node_wins_election`.

**How it showed.** Of three nodes, one had been down, one had an old disk, and the third was cut off and declared lost. The two served again.
When the link was mended, the third led within 2 s. Either nothing committed any more, or its snapshot erased every write since the declaration. A restart of all did not help.

**Cause.** The log resumed with its old members, in a term that the old disk remembered. The lost node's was higher, so Raft and `recovery.decide` both took its log for the newer.

**Fix.**

- A log that starts without a declared node, and every seed, first leaps two million terms past its own term and past the clock's milliseconds. Raft then ignores the lost node, and `decide` ranks it last.
  The clock matters only if every disk that was heard has forgotten an earlier leap. The witnesses [remember each leap](a-failed-seed-outranked-the-next.md) too.
- `decide` starts no copy from before the best copy's leap. It joins as a learner.
- If a largest minority was declared lost, as one of three is, the log is reseeded, so their seats are gone before anything is acknowledged.
- A node that hears of its own declaration sets its data aside, ends its etcd and rejoins. Raft never mends committed entries that differ.

| Option that lost | Why |
|---|---|
| Always reseed | The first joiner erases its copy while the seed's is the only one. With one of five lost, the seed's disk is still allowed to fail |
| Reseed without the leap | At a later restart, the lost node's copy would still rank best |
| Only end the lost node's etcd when it hears | Its snapshot can come first |
| A new cluster ID | It is in each write-ahead file, under a running checksum, and `decide` would still need an order |

**Cost.** After a reseed the other nodes copy the log in turn, and writes wait for them, so each must have room for it. On three nodes of a loaded machine, `cairn node lost` took 25 to 34 s. etcd's terms have 13 digits afterwards.

**What remains**, by reading. With less than a largest minority declared lost, the node keeps its seat until it rejoins, and cannot lead. If old disks made its log differ, which takes two of them beside one lost of five,
the leader can count it for entries that it lacks until its supervisor has heard. That is part of [paused-node-lost](paused-node-declared-lost.md).

**Test.** `tests/node/test_node_declared_lost_is_shut_out.py`, seen to fail without the fix, and a case in `test_node_recovery_rules.py`. All the tester's variants ended healthy with every write, so their steps for a cluster that stays down did not run.
The tests in which a lost node's etcd is sent a database now use five nodes, as one of three is no longer sent any.

**Since 0.6.0**, [generations](../generations-of-the-log.md) have replaced this fix, and closed what it left open.
