# A joining node counted as a lost disk

**Found by** an independent storage tester, a model: `storage/restart_plus_one_loss_never_recovers` and `storage/add_then_power_cut_never_recovers`.

**How it showed.** One machine of three was lost while another was restarting. Or a fourth was added but not started, and the power failed during a restart.
The cluster never started again, and status advised restoring a sound disk.

**Cause.** `recovery.decide` refused once more than a minority of the roster had no copy of the log. A node that has given its seat up in order to rejoin
has no copy, and nor has one that never ran, but neither is in any quorum.

**Fix.** It refuses only if, besides, the voters without a copy make a quorum in some electorate of the best copy. A seat that a restarting node handed on
as a placeholder is not counted (`node/etcd/placeholders.py`), and is never started again. The seat of a node that left or changed hosts is counted, as its member may have run on.

**The search.** `python -m tests.node.recovery_search` runs the real steps of `seats.py` for one to five nodes, up to six steps deep. It lets every sound disk lag as far as Raft allows,
makes bad ones empty, declared lost or as they were at any earlier time, and asks the real `decide`. It has one term, and no member that kept running: the seeded test beside it has those.

| Faults | Outcome |
|---|---|
| A minority of the nodes that have voted | Every case starts with every write. On three nodes and six steps that is 371,837 cases, of which the old rule refused 20,277 |
| More, all of them lost disks | Every case starts with every write, or waits |
| More, one of them an old disk | A write can be lost unnoticed, as before |

**What is newly let through** is all in the last row: a node is between seats or has never run, an old disk hides that the log moved on, and the other disks that knew are lost or old too.
The smallest: c is rejoining, a is lost, and b is rolled back to a time when c had no seat. That is two bad disks of three. With three nodes, four steps and up to three faults,
12,414 such cases join the 30,359 that already passed. They look exactly like a sound b, so no rule that starts the first case can refuse them.

The search also found a case that the old rule let through with no old disk: four nodes, one between seats and a fifth joining, lose two of their three voters. The count now stops at one node more than there are voters.

**Cost.** Only that. A copy's description between nodes gains a field.

**Lost.** Keeping the old copy until the new one votes doubles the log's disk, and misses the added node. Without placeholders, an addition, a restart and one lost disk still never started.

**Tests.** `tests/node/test_node_recovery_rules.py` has the search at a smaller size, and `tests/node/test_node_log_restarts.py` a real cluster.
One line of `test_without_a_quorum_of_copies_the_best_one_seeds_a_new_membership` asserted the bug. It now expects a start there, and the refusal when both voters are gone.
