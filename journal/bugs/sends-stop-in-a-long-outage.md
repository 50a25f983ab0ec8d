# Sends stop in a long outage

K40, shown by an independent storage tester, a model: `storage/k40_sends_stop_in_a_long_outage`. **Fixed by eviction, except on three nodes or where that would cut history.**

With two of five nodes down and a budget of 2 GB, sends were refused after about 4,600 messages of 62 kB. Nothing was lost, and they went on within 5 s of the nodes' return.

**Cause.** A blob must still survive the loss of any minority, so it costs 3 bytes for one, where it cost 1.67. The dead nodes' bytes cannot be freed. So any room that is set aside runs out.

| Way to go on | What it breaks |
|---|---|
| Stop counting the dead disks | The budget, when they return |
| Write fewer spares | A saved event would not survive a minority |
| Cut history | A passing fault would cost history for good |
| Lend what is set aside for logs | It only puts the stop off. That part is 1.5 GB of the test's 2, and a small share of a real budget |
| Remove the dead nodes unasked | Their disks still count if they return, and the smaller cluster survives fewer losses |

So 0.5.0 left the choice to the operator. **The last row was wrong.** Twelve nodes with five dead survive no further loss, and seven at 4 + 3 survive three, for 1.75 bytes a byte against 1.71. And a node that returns can erase itself.

**Fix.** `node/eviction.py` marks the dead nodes as leaving, waits as `cairn node remove` does, and drops them. The roster remembers them, so that `node/readmission.py` can bring one back.
Absence is counted in the rounds of the front in charge, and stored in the log, so no clock and no stop of the cluster brings an eviction on. The same run now takes all 7,000 messages, and cuts nothing.

| Choice | Why |
|---|---|
| The dead disks stop counting when the eviction begins | Until it ends, twelve becoming seven would count 2.46 bytes for one, and sends would stop for the whole rebuilding |
| Short of room means that the outage's room is spent and writes are about to slow, and not that half is spent | At the line, remaking engines and snapshots spends much of it at once, so any restart of a few minutes would evict |
| The node, and not the cluster, erases its disk | The cluster cannot reach it |

The first test of a loss just after an eviction stopped the log: the status said that one node could be lost while a dead node still had its seat. `can_lose` now counts the log's real voters, and the leader removes all stray seats in one round.

A tester, a model, gave each node its own directory, and found that a returning node went by its own stale `cluster.json`:

| What happened | Fix |
|---|---|
| It learned the roster only from the log. After `cairn node replace` and a power cut, it waited for the log, and the log for it, for ever | It asks the other supervisors first, as every member does |
| Once refused for too small a budget, it was refused after any raise too | It reads the log's budget, and tries again as soon as that or the roster changes |

`cairn node remove` also left an evicted node's directory, and `cairn node add` could pick its name.

**Cost.** An evicted disk is outside the budget until its node starts. If that is before the eviction ends, its old fragments count again, and sends may wait until they are swept.

**Still open.** Two nodes would keep no spare, so one of three is never evicted. Nor is any if the higher parity would cut history, as from twelve to eleven at a full budget.

On three nodes at the least budget, the same 7,000 messages were all taken, since the unused shares covered the narrow stripes. So no test shows that stop.

**Tests.** `tests/node/test_node_eviction.py`, `test_node_readmission.py`, and `tests/budget/test_long_outage.py`, which needs `--all-known-bugs`.
