# Where the time of a failover goes

**Problem.** In the long fault run, losing five of twelve nodes stalled sends for 6 to 10 s at first. After 25 minutes and a move to
SQLite it was 21 to 29 s. Once, with five nodes unable to send, rooms stalled for the whole 15 s. Five losses take both
holders from about seven shards, which must be restored from the vault.

## It was age, and not SQLite

We aged a server of four shards with 120,000 events of `everyday`, which gives each about as many as a shard of the long run had, and the same
share of the budget. Three of them had a snapshot of 2 to 3 MB and 22 to 32 segments, with 950 to 1,230 records. The fourth had just made a snapshot.
`python -m tests.cluster.measure_restore` restored them. "Busy" is a model: other work takes 4 ms of every turn of the loop, and a read of the vault takes 40 ms.

| Seconds for each of the three | RocksDB, idle | SQLite, idle | RocksDB, busy | SQLite, busy |
|---|---|---|---|---|
| A blob at a time, and a record in each turn | 0.17 to 0.23 | 0.25 to 0.26 | 6.3 to 8.1 | 6.4 to 8.2 |
| **16 blobs ahead, and 1,000 rows in each turn** | 0.17 to 0.19 | 0.25 to 0.32 | 0.74 to 0.78 | 0.83 to 0.94 |

The engine is worth a tenth of a second. The restore was waiting: it gave the loop away after every record, to a worker that had just
inherited a backlog. Segments may grow as large as the snapshot, so their records grow with the shard's age. The fourth shard took 0.3 to 0.4 s either way,
which is why single runs differ so much. We had guessed at SQLite's range delete and its slower writes.

A standby still takes steps of 100 rows, as nobody waits for it and its worker has rooms to serve.

## What else was in the way

Found by logging the plan five times a second through kills and one-way partitions of twelve nodes.

| Seen | Cause | Now |
|---|---|---|
| With five nodes mute, the last shards to return were on the leader's node, 12 s after the fault | In a busy cluster that node gives up its shards, so it is the emptiest, and got the orphans. It restored them on the busiest machine, and then passed them on to be restored again | Orphans go to workers that want more |
| After one kill, a shard failed over and was moved again before it had opened: 8.7 s. Two shards that had lost nothing paused for 4 s | Numbers were evened out in the same plan | Not for 10 s after a loss |
| Shards were given to workers that were already dead | The dead were removed one commit at a time, with plans made in between | One commit |
| New standbys were copied while orphans waited | Nothing ranked them | They wait until every shard is served |
| Rooms stalled for up to 7 s *after* a partition healed | A returning worker still listed its old copies as warm, so it was handed shards before it had caught up | Removal makes every copy cold, and so do 2 s of failing to catch up |
| With that fixed, 14.5 s after another | Five workers returned over 5 s. One shard was given to three of them in turn, and the first never opened it | No shard moves to a worker in its first 5 s, except while the whole cluster is new |
| The cluster had no scribe for 8 s, and the leader's node took shards back | After one slow call the leader's worker avoided its own member, and so no longer said that it was beside the leader | It says so regardless |
| Opening a warm copy took five calls to the log in a row | | Three |

**The stall with mute nodes** did not come back at its full length, and the long run's logs are gone. We found nothing that depends on the
direction: TCP stops both ways within a second. Having etcd's leader and the scribe among the five did not explain it either: the
longest stall came without them. The first row, which gave 12.5 s on a young server, is our best explanation, together with a slow restore.

Twelve nodes on SQLite in network namespaces, on six cores of a shared machine, with `everyday` at 100/s beside the checker's load. Faults lasted 15 s.
The two runs were 50 minutes apart, other changes came between them, and the machine's other load varied, so only the large differences count.

| Longest time that a room went without an acknowledged send | Before | After |
|---|---|---|
| Kill one | 8.7 s | 3.7 s |
| Kill five | 9.3 s | 5.8 s |
| Five mute, the leader among them, twice | 12.1 and 9.5 s | 6.3 and 5.9 s |
| Five mute, without the leader | 12.5 s | 5.9 s |

**What is left** is mostly the lease. Nobody may take a shard for 2.5 s, and noticing, planning and opening take about 0.7 s more. So
the aim of 3 s needs a lower `failover.timeout`, at the risk of failing over whenever etcd elects a leader.

At peak load, more time goes to [the dead node's clients](a-dead-nodes-clients.md) than to its shards. The noticing, planning and opening have since been [moved inside the lease](taking-over-inside-the-lease.md).
