# One scribe for all the workers' commits

**Problem.** On twelve real machines `everyday` missed its limits at 2,000 events/s, and `bulk` at 5,000. We had
written that "the limit is waiting, not CPU", because no process was full, and that the cure was
[a log of our own](commit-log.md).

**That was wrong.** We had added up only our own processes. A count of everything on each machine, at about 1,300 events/s
on ten of them, showed them three quarters busy:

| | Fronts | Shard workers | etcd | The network's tunnels and kernel threads |
|---|---|---|---|---|
| Cores, all machines together | 7.2 | 6.0 | 5.6 | 9.8 |

A worker that handled 40 events a second used a fifth of a core. The cost followed packets and wake-ups, and not
events: 24 workers each committed about 25 times a second, beat three times and read six times, and each of those
calls made etcd's leader talk to eleven others twice. The leader sent 10,000 packets a second. A commit took 32 ms,
where [the bare trial](commit-log.md#before-there-was-a-server) had taken 5, because each of its steps queued for a core.

## Options

| | | |
|---|---|---|
| Space each worker's commits further apart | It was at 41 ms already, and a remote server waits for each transaction before it sends the next | Rejected |
| Finish the direct log | Every owner would talk to twelve ledgers for each commit: more packets, not fewer. It also needs its own rules for old disks, seals and resizing | Reasoned only |
| **Send every worker's changes to one process, which makes one etcd transaction of them** | No new protocol. Each change keeps its own guards, so the process needs no state and no election | Built |

The scribe is the supervisor on the leader's machine (`cluster/scribe.py`, `storage/logs/grouping.py`). A worker that gets no
answer in 0.7 s goes straight to etcd for ten seconds.

## What happened

Twelve machines of 4 cores, one run a row, no compaction. The machines' speed changed by up to twice within a minute,
so only the large differences mean anything.

| Step | Load | Median commit, ms | p99 to the reply, ms |
|---|---|---|---|
| Before (d798546) | `everyday` 2,000/s | 32 to 45 | 436 |
| Scribe for data only | The same | 41 to 48 | **618** |
| The same, in one run at scale 0.5, switched on and off | Off | 17 to 38 | 304, 353, 1,462 |
| | On | 18 to 36 | 246, 281, 423, 246 |
| Heartbeats and their reads too; standbys read once a second | `bulk` 5,000, 10,000, 15,000/s, scale 0.5 | 20 at 10,000/s, 87 at 20,000/s | 146, 156, 304 and 1,040 |
| No shards on the leader's machine; five groups in flight, not two | `bulk` 15,000/s, scale 1 | 25 at 20,000/s | 326 and 482 |

The last comparison was the cleanest: commit f342a21, `everyday` at 2,000/s and scale 0.5 with compaction, and eight stages of 15 s in
one run. Heartbeats always used the scribe, and only the way of the data changed.

| Data goes | A worker's rest between commits | p99 to the reply, ms, in two stages |
|---|---|---|
| **Through the scribe** | **20 ms** | **182, 139** |
| Through the scribe | 8 ms | 246, 218 |
| Straight to etcd | 20 ms | 445, 554 |
| Straight to etcd | 30 ms | 810, 427 |

Straight to etcd, the median commit was quicker (16 to 20 ms against 19 to 21). But the slowest worker's median was 37 to 116 ms,
against 22 to 32, and the slowest worker is what a 99th percentile sees.

**The first version made things worse.** It put two more steps on the one machine that was already full, and it took
away less than half of etcd's messages. The rest were heartbeats and linearizable reads, which we had thought too
rare to count.

**Reads that need no quorum** would have been the easy way to drop those. They are unsafe here: a worker could renew its
lease and not yet see a seal. So workers share one linearizable read, which must start after they asked.

**A heartbeat is never sent twice.** Our first plan, when the scribe was silent, was to send the same heartbeat again
directly. But a worker is removed when its heartbeat is seen unchanged, and a frozen scribe that woke could write the
old value over a newer one. The worker would then be removed while its lease still ran. A failed heartbeat is
simply lost, and the next one goes direct.

**Raising etcd's priority** over the workers' (`nice` 5 and 10) showed no gain through the noise, and was not kept.
