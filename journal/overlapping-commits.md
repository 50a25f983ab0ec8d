# The time to a full transaction's reply

**Problem.** `bulk` held 10,000 events/s on twelve machines, where the target is 20,000. A server sends one transaction at a time.
At the target, the busiest server of seed 1 has 10.7 to send in a second and the next eight have 5 or 6, and together they are 13% of the
events. The median reply took 84 ms even at 5,000/s. So those servers queue behind their own replies, and set the 99th percentile,
long before the machines are full. A transaction touches 5.4 shards on average, and most of its events are in one room.

We expected to find CPU to save, and found waiting.

**Outcome.** On one quiet machine the 99th percentile fell by about a quarter. **On twelve real machines no gain could be seen, and the
target is still missed.**

## Where the CPU goes

Three nodes on three shared cores at 1,500/s, with compaction: shard workers took 0.77 of a core, etcd 0.56, fronts 0.45 and
supervisors 0.31.

| Candidate | Measured | Outcome |
|---|---|---|
| A front's checks | 86 µs an event for the signature, 19 for shape and hashes, 6 for the request | Left |
| Another Ed25519 | Debian's libsodium 65 µs, PyNaCl's 85, OpenSSL 108 | Left: 3% of an event, for a second way to load a library. Another implementation might accept other signatures than Synapse does |
| Encoding a call | 0.2 µs an event | Left |
| The log record | 1,064 bytes an event, compressed to 333 in 1.8 µs. Level 6 gives 329, and level −1 gives 392 | Left: it is mostly hashes, signatures and ciphertext |
| The standby's replay | 4.5% of the workers' samples | Left |
| Sealing, snapshots and segments | About 7% of a busy room's worker | Left |

## Where the time went

From the end of a large operation to its reply took about two commits, for three reasons.

| Cause | Change |
|---|---|
| A commit crosses the worker's loop about five times, and each crossing waited for a 4 ms turn of operations | After a full turn the loop makes four passes without operations (`cluster/pacer.py`) |
| The first few events started a round, which the rest then waited for | Writes that no reply needs yet linger for up to 40 ms |
| Other callers' rounds were in flight | A *pressing* caller starts one behind them, up to three in all |

Each was switched on and off every second or two within one run, on three nodes with their data in memory. The scribe was made
12 or 15 ms slower, so that a commit took as long as on real machines. One run for each column, on a shared 32-core machine.

| ms | One room at 2,500/s: from the operation's end to its reply, mean | 12 rooms at 1,500/s: the whole transaction, median | 90 rooms at 1,500/s: the same | The same, on six cores |
|---|---|---|---|---|
| Before | 55 | 55 | 74 | |
| Free passes | 44 | 54 | | |
| And lingering | 43 | 39 | 66 | |
| And a large share is pressing | 34 | 40 | 58 | 54 |
| And small shares leave before the large one is verified | | | 60 | 50 |
| **And all shares are pressing** | | | 58 | **46** |

On three cores the last column's gain was lost in waiting for a core. It costs 12% more rounds. So only a server that sends 16 events
or more, within 0.25 s of the reply to as many, is pressing. `everyday` is seldom that, and
[closer rounds made it worse](one-scribe.md).

## All of it together

Six nodes on a 32-core AMD EPYC virtual machine that ran nothing else, sharing its disk, with fsync. Commit `a44668a` took turns with the same
tree less these changes, on seeds 1 to 3. Ranges are over the three runs. Every answer was right.

```
python -m sim run bulk --nodes 6 --cores 24 --processes 8 --scale 0.04 --setup-concurrency 32 --seconds 14 --warmup 3 --drain 6 \
    --compact 10s --set processes.fronts=2 --set processes.shard_workers=2 --rate 8000 --rate 13000 --seed SEED
```

| | Without | With |
|---|---|---|
| 8,000/s: reply p50 / p99, ms | 52–60 / 119–159 | 46–51 / 94–110 |
| 13,000/s: reply p50 / p99, ms | 66–76 / 212–270 | 57–58 / 168–179 |
| 13,000/s: cores of the shard workers | 4.2–4.9 | 4.6–4.9 |
| 13,000/s: cores of etcd | 2.3–2.5 | 2.4 |
| Memory of all nodes at the end, GB | 8.7–9.5 | 9.8–10.1 |

We did not find out why memory was higher. At 8,000/s it was not, nor on three saturated nodes after 100 s: 3.1 GB without and 3.0 with.

Twelve machines of 4 cores then gave a p50 / p99 of 126 / 323 ms at 10,000/s, 145 / 472 at 15,000/s and 323 / 4,757 at 20,000/s, in one run
of 15 s stages at `92615bf`. 0.2.0 had given 84 / 237, 135 / 548 and 242 / 4,262, but on other machines, and machines differ by more than
this gain. The mean node used 2.1 of its cores at 15,000/s. etcd's leader seemed to be on a slow machine, so the commit itself is probably
what is left. Its time was not measured in that run.

## Why overlapping is safe

A batch is guarded by the tenure, the seal and the head that the batch before it writes, as it always was. So the log takes a shard's
batches in order or not at all, and one that overtakes is refused and sent again. Rounds are settled in order. A lost reply still means
"unknown", and is explained by finding the head of this batch or of a later one. While any round is retrying none starts behind it, or each
would be refused in turn for as long as the load lasted. No stored format changed.

By design it holds at most two more batches in memory for each shard, usually of 50 kB. Disk and recovery are as they were: what is in flight
was never acknowledged.

`tests/cluster/test_overlapping_commits.py` holds each of those windows open. Three cases of the promise checker passed with every caller
made pressing, which overlapped 9,143 batches, and so did twelve runs of `bulk` with nodes killed or paused. Their data was in memory, so none tried a power cut.

## What went wrong

- **The free passes blinded placement.** It judges a worker by how late its timers are, and they now ran between turns. With operations
  filling 80% of a loop, the median lateness fell from 5.3 to 1.2 ms, where the threshold is 5. It now counts the wait for a turn, and is 9.6 ms.
- **They also gave a standby's replay five steps for each turn,** so they now end after 4 ms.
- **The scribe ended a group at the first change that touched another's keys.** Two batches of one shard do, and all behind them would
  have lost 10 ms. It now passes that one over. We found all three by reading.

## Not built

| Option | Why not |
|---|---|
| Send a large share in pieces, each as soon as it is verified | Reasoned: 2 to 4 ms, for more calls and more rounds |
| Verify on two threads | Reasoned: about as much, and only where a core is idle |
| Reply once the events are durable, and judge them later | A reply promises a verdict |

## Long steps

A 4 ms timer on a busy room's worker found twelve steps of 26 to 51 ms in 100 s that were sending a blob's fragments, all in one pass.
They now leave one at a time, and the next run had none of over 22 ms. What remains, at 22 to 36 ms a few times a minute, is a scan
for rows to seal, probably wading through deleted ones.
