# Draining a node

**Problem.** A gentle stop held replies for over a second, and a move of a busy shard for half of one. Reading the code gave these waits. They were not timed one by one.

| Wait | Up to | Now |
|---|---|---|
| Fronts stopped first, so closing a shard waited for their leases to run out | 1.5 s | Shards move before fronts stop. Fronts also give their leases back |
| Callers learned of the new owner from their next view | 0.6 s | The old owner tells them as it refuses a call |
| The heir polled for the tenure, fenced the ledgers, and put all their records into etcd | 0.3 s and more | The owner copies those while it still serves, and wakes the heir |
| The heir read every event of the outbound log before it pushed one | 2 s | It reads 128 rows at a time, and only those that a server lacks |
| The node's ledger and etcd's lead went with the process | 0.7 s | Both move first |
| A starting node took connections before its fronts could answer | 4 s | It binds its ports, and the fronts listen |

We missed the last until the promise checker's p99 stayed at 2 s after all the rest.

## Choices

| Option | Verdict, by reasoning |
|---|---|
| One write passes the tenure and the ensemble to the heir | Saves about four calls to etcd. But an heir that never hears of it holds a tenure that nobody frees, and the ledgers' proof would need a new case |
| **The owner dissolves its ensemble and frees the tenure, and the heir claims it** | Each write existed already, so every state between them is one that failover handles |
| The owner finishes its round, and forwards waiting calls | Needless. Its records in flight go to etcd, and a repeated call finds its stored reply |
| Fronts keep their subscriptions, and the heir warms its rooms | Not built. Both are the next gains |
| The mark is in the roster | A drain would then conflict with every change of nodes |
| **The mark is in the view, and names the node's run** | Every process reads it for free, and the guard on its one key keeps two drains from both passing the rule |
| The vault stops writing to a drained node | No. The node is still a spare, and a port that refuses costs no timeout |

## Measured

`alternatives/rolling_restart.py`: three nodes and the load on four cores of a busy machine, `everyday` at 100/s, SIGTERM and a restart for each node in turn. Old and new took turns, and every answer was right.

| ms | Before | After |
|---|---|---|
| Longest reply | 2,033; 2,973; 4,177 | 560; 1,858; 763 |
| Reply p99 | 1,433; 1,323; 1,462 | 272; 860; 339 |
| Remote p99 | 2,095; 3,352; 3,095 | 2,054; 1,419; 1,323 |
| The load generator's own longest stall | 375; 336; 487 | 206; 333; 463 |

The new build changed between its runs. In the first, a stopped node's mark went before its fronts had left the view, so they were probably given the sending again: 14,747 events were repeated, against 4,500 to 9,800 in the other five runs.
The second was slow while a front let 100 connections a second go. The third had today's 25, and a stage of 75 s instead of 60.
At 300/s, a shard that moved alone was closed for 39 to 161 ms. **The target, twelve machines at 2,000/s, has not been run.**

`sim.promises` passed `rolling-restart` and `kill-in-drain` twice on three nodes, and the first on five. Two of those runs had overloaded cores, where replies took seconds even before any fault. The [deterministic simulation](deterministic-simulation.md) drains nodes at random through its other faults.

## Tested independently

By a model that wrote none of it.

| Looked at | Found |
|---|---|
| The simulation's faults come seconds apart, and seldom fall inside a handover | `faults_strike_handovers` aims them at its steps. An owner that does not wait for its fronts was planted, and was noticed in three seeds of three |
| The [search of the ledgers](checking-the-promises.md#searching-the-ledgers) lacked the early copy and the leaving | Four new scenarios found no loss. One of two planted faults was missed at first, as workers that differed only in `logged_sequence` counted as equal |
| "Future exception was never retrieved" | A closing shard ends a waiting operation before that reads its error, and nothing reads the error of an effect. `Shard.wait` and `Shard.run` now mark those as read |
| A standby before its move | Its workers have not joined, so a drain was refused for want of an heir, even with `--force`. It now passes, under the same rule |
| SIGTERM, idle | One node stopped in 0.5 s, three together in 2.5 to 4.1 s, and one that had lost its majority in 13 s |

## Costs

- SIGTERM takes 2 to 16 s longer, for the clients' sake.
- Only its owner plans an open shard away, so a balancing move needs that worker's loop. See [starved machines](starved-machines.md).
- On three nodes, a drained node leaves ensembles of two, so every commit waits for the slower ledger.
- A change of sender repeats the last few seconds' events, as in a failover.
- Connections that a front has forwarded to another node end only when the node stops. A long poll on one is then cut, and its client repeats it.
| 27 new seeds of the simulation with handovers | Nothing wrong |
| The promise checker on three nodes: an owner, an heir and a front paused in drains, SIGTERM to all, and drains during a backup and a move | On overloaded cores it failed `timelines` and `answers`: see [the bug](bugs/full-inbox-reorders.md). With a new seed, 10 events/s and no backup, it passed |
| The same on six nodes at 10 events/s: a zone of two killed, and a drain during a removal | Every promise held. The zone's loss cost 6.1 s. Twelve nodes did not start on three cores |
