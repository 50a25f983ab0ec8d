# Moving in while Synapse serves

**Problem.** [Copying a stopped Synapse](moving-in.md) keeps a large server down for hours. Synapse must serve during the copy, unmodified,
and still no acknowledged write may be lost, and the two servers must never both sign.

## The fence is the uncommitted decision

Every write of Synapse's takes a shared lock on an empty table, by a trigger. The decision is a transaction that drops that table.
While it is open, Synapse's writes wait. If it commits they fail for ever, and if it ends otherwise they go on.

| Option | Why it lost |
|---|---|
| Take `LOGIN` from Synapse's role, and end its sessions (the prototype: a pause of 1.2 to 1.4 s) | It needs a superuser. Someone must undo it after a crash. A rehearsal fails requests |
| Triggers that refuse writes, and are dropped after a rehearsal | A peer's event could be refused, and its transaction then recorded and acknowledged (reasoned) |
| An advisory lock, and a flag that the trigger reads | Synapse's transactions are `REPEATABLE READ`, so one that waited reads the old flag (reasoned). The catalogue is always read afresh |
| Locking all of Synapse's tables | It deadlocks with transactions that take them in another order (reasoned) |

PostgreSQL's own timeout ends the fence of a command that hangs. A command that dies after the decision leaves nobody serving, so a front runs `cairn move settle`.
Each command takes a rising run number from the database, and shards refuse writes with an older one: a paused command could otherwise wake and bring back a token that was signed out.

`tests/importing/test_cutover_search.py` drives the real `cut_over` and `settle` through every interleaving of three commands. It fails if either safeguard is taken from its model.

## Following

Triggers queue a part, a key and an item: `devices`, a user, a device. A round deletes some of those rows, copies what they name from the same snapshot, and then commits.

| Case | Choice |
|---|---|
| Events commit out of order, though never within a room | The first copy stops at the position that the stream had when the triggers were in place. Later positions come from the queue, and each room passes over what it has |
| A partial join's states are rewritten later | The room's changes stay queued until the join is complete, and block the cutover |
| Backfill, and outliers that get a place | They fill the gap that leads to them, children first, and stay queued in case their child comes later. Each keeps a row for its old page tokens, which otherwise repeated a page |
| Purges | Refused during the move. Following one would mean taking back events, states and memberships, and a room could vanish before its members' leaves were read |
| An erasure | It is copied before the round's events. The first version copied it after them, and a later joiner could read the erased text |
| Unsent and staged work | It is kept as calls that the shard runs when its import ends, and can be withdrawn until then. The first version copied it after the decision. There a bad row would have left neither server running, and a rehearsal would not have timed it |
| Debts to other servers | They change with nearly every event, so the cutover compares them, before and inside the fence |

## Forwarding

A front reads the log after each request arrives, and requests share those reads. With a poll, one front could send Synapse a token that another had just issued, and get a hard logout.
Sends and reads are never held: at the handover they are dropped and served again, and a send's transaction ID has come along with its event.
Other writes take Synapse several transactions or have no ID, so fronts hold them and wait for the open ones. Safety does not rest on that wait.

## Measurements

From `python -m tests.importing.benchmark`. One run each, with Synapse, PostgreSQL, the cluster and the clients on the same 4 cores of a busy shared machine. The database fitted in memory.
The rate is over the whole of `start`. One client sent to Synapse throughout.

| Source | Nodes, readers | Events/s | Synapse's p99, before and during | Longest send at the cutover | Largest shard worker |
|---|---|---|---|---|---|
| 120,000 events in 50 rooms | 3, 1 | 3,449 | 71, 86 ms | 0.46 s | 266 MB |
| The same | 3, 2 | 3,320 | 82, 93 ms | 0.34 s | 266 MB |
| One room of 300,000 joins, partly beside another test | 1, 1 | 1,695 | 77, 112 ms | 0.49 s | 316 MB |

An event cost about 340 µs in shard workers, standbys included, and 100 µs in the reader. A worker's profile is the ordinary storing of an event, with no peak.
So one reader cannot pass 10,000 events/s, and `readers.py` shares the rooms among up to eight. **That gained nothing on 4 cores, and is not measured on more.**
Twelve nodes on those cores had not opened their shards when the command gave up, so it now waits longer. That run was not repeated.

12,000 devices with old tokens, each in five rooms with whole member lists, all had their first reply after 127 s. The aim is 60 s on twelve machines.
With 3,000 devices, each cost 28 ms in shard workers and 6 ms in fronts. That was not profiled.

With two event persisters, two federation senders and eight clients, none of 2,843 sends failed, was lost or was doubled. The longest took 0.59 s.

Running the tests with rounds back to back found two faults. The command's heartbeat could fall between a `BEGIN` and its isolation level.
And a purge of only state events deletes no row, so it was not refused.
