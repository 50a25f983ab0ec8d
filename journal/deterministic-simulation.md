# A deterministic simulation

**Problem.** No seed replayed a failure, and two mutations of the lease passed all of `tests/cluster`.

| Option | |
|---|---|
| One event loop for everything, as the prototype had | A process cannot be frozen, and a crash has to be acted out by the code under test |
| Tag each callback with its process (reasoned) | Greenlets lose context variables, and the scheduler is shared by a loop |
| **A loop for each process, stepped by hand on one clock** | Freezing is not stepping it, and a crash is dropping it |

The server needed no change. Sets of futures, tasks and connections iterate by address, so the harness hashes them by order of creation. 90 simulated seconds take about 9.

**Checking replies by when they were asked finds nothing.** A call is admitted under a valid lease, so its reply is linearizable however late it leaves. Replying without the lease matters to reads that wait and then look,
such as long-polls. So the read says when it looked, and must not be older than what was acknowledged by then.

**Adding ledgers hid that mutation again.** A cut-off owner's reads queue behind any write that is stuck, and more kinds of fault made each rarer. One front now only reads, and faults aim at owners. About half of the seeds catch it.

It found one real fault, an endless loop in [placement](placing-by-load.md). It does not cover HTTP, etcd, the commit proxy, erasure coding, federation or a move.
