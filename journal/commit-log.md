# The commit log: etcd, or a quorum log of our own

**Problem.** A write must survive the loss of any 5 of 12 nodes before it is acknowledged, a deposed owner must
be unable to write, and a cutover must stop every writer at one instant.

**Outcome.** We built both. The direct log is clearly faster on one machine, and etcd is still what runs, because
the direct log loses acknowledged writes when a disk is old.

## Before there was a server

JetStream stops at 5 replicas and MongoDB at 7 voters, so neither can lose 5 nodes. PostgreSQL standbys are whole
copies, which the disk budget rules out. Those three were not run.

We expected 12 etcd voters to be far too slow, and tried it: 12 virtual machines of 4 cores about 2 ms apart, 24
writers with a batch every 20 ms, 400 random bytes an event, no TLS, one run of 15 s a row. The rival was a bare
prototype that sent to 12 files and counted 7 syncs, with no fencing, recovery or readers. Ranges are over nodes.

| Events/s | etcd p99, ms | etcd cores a node | Prototype p99, ms | Prototype cores a node |
|---|---|---|---|---|
| 2,000 | 11–16 | 0.5–0.8 | 5–7 | 0.2–0.4 |
| 20,000 | 16–29 | 0.5–0.8 | 5–7 | 0.3–0.4 |
| 60,000 | 59–154 | 0.7–1.2 | 5–7 | 0.3–0.5 |
| 100,000 | 224–426 | 0.7–1.4 | not run | not run |

With five members frozen, the leader among them, the longest wait was 1.55 s. etcd's cost followed the number of
transactions more than their size. It had three times the room that `bulk` needs, and fences and seals are plain
guarded writes, so we started with it.

## In the real server

The direct log is in `alternatives/direct_log/`. It last ran at 529f117, with `CAIRN_DIRECT_LOG=1`. etcd keeps
ownership and manifests. Each supervisor keeps a ledger in append-only files, an owner sends each record to all of
them, and a majority of syncs commits it. A record is one instance of Paxos whose ballot is the shard's epoch. A
new owner fences a majority, takes the entry with the greatest epoch and number, and commits that again.

Twelve nodes on 24 cores and **one disk** of an otherwise idle machine, at 5a9f21e. One stage of 6 s a row, with
every answer correct:

```
python -m sim run WORKLOAD --nodes 12 --cores 24 --processes 8 --scale 0.05 --seconds 6 --warmup 4 \
    --set processes.fronts=1 --set processes.shard_workers=1 --rate RATE
```

| Load | Log | Reply p50 / p99, ms | `/sync` p99, ms | Cores: etcd + supervisors | Limits |
|---|---|---|---|---|---|
| `everyday` 1,000/s | etcd | 43 / 256 | 472 | 8.1 + 0.6 | missed |
| | direct | 24 / 68 | 249 | 2.0 + 3.5 | held |
| `everyday` 2,000/s | etcd | 186 / 1,000 | 2,663 | 6.3 + 0.7 | missed |
| | direct | 30 / 84 | 313 | 2.2 + 3.8 | held |
| `bulk` 5,000/s | etcd | 93 / 427 | 594 | 6.5 + 0.7 | missed |
| | direct | 49 / 110 | 118 | 2.2 + 3.3 | held |
| `bulk` 10,000/s | etcd | 289 / 2,054 | not noted | 6.2 + 0.9 | missed, at 8,228/s |
| | direct | 61 / 148 | 270 | 2.3 + 3.9 | held |

The win is in latency. The saving of CPU is only an eighth to a third, since ledgers are Python and etcd still
carries heartbeats.

On twelve real machines only etcd was run. What limited it there was the number of packets, which the direct log
does not lower, and [a scribe](one-scribe.md) did.

## Why it is not the default

On three nodes the promise checker passed it through `kill`, `pause` and `kill-all`, so fencing and the recovery of
the tail work. But a ledger whose disk is old votes as if it were whole, which is the fault that
[when a disk may vote](when-a-disk-may-vote.md) cures for etcd. `alternatives/direct_log/old_disk.py` shows an
acknowledged record vanish that way. The checker's `roll-back` and `lose-overlap` did not show it in one run. We
first took two missing to-device messages for it, but that audit had ended without waiting for them.

It also needs a way to change its members, a seal that fences every shard, and a share of the
budget. Each of those is a protocol to get right, and none was built. It is the first thing to finish if etcd's
latency is what limits a cluster.

## What we did for etcd instead

- **Fewer transactions.** A worker rested 1 ms a node between commits. Now, while several callers share its
  rounds, it rests up to 41 ms on 12 nodes of 2 workers. A lone caller waits no longer than before. Reads that
  start together share a call. The table above includes this. We had hoped to halve etcd's CPU, but `bulk` at
  5,000/s went only from 7.0 cores, in a similar earlier run, to 6.5.
- **Fewer stalls.** We had been compacting every second, on the guess that small compactions are cheap. Each
  walks every live key and syncs the database after each thousand, and commits are not applied meanwhile. The
  same goes for etcd's own flush, ten times a second.

One member of three, over 22 s of `bulk` at 1,000/s, from its own metrics. One run each, on a machine at a load of
280, so the counts and bytes are firmer than the times:

| | Flushes | Time in flushes | Compaction pauses | Written |
|---|---|---|---|---|
| Compact every second, flush every 100 ms | 204 | 5.4 s | 1.13 s | 51 MB |
| Compact every 20 s | 179 | 4.3 s | 0.10 s | 33 MB |
| **And flush every 500 ms** | 51 | 0.6 s | 0.15 s | 30 MB |

The price is up to an eighth of the log's allowance in dead revisions. Past that, it compacts every second.
