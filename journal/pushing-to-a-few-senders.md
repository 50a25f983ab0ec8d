# Pushing the outbound log to a few senders

**Problem.** Every front sent to its share of the servers, and polled every shard for it. On twelve nodes at 2,000 events/s
that was 1,860 calls a second to `pull` and `acknowledge`, and a local event was signed seven times. The owner of a room
listed the servers again for every event and front. Fixed waits of 0.4 s and up to 1.9 s made the median to a peer 733 ms on
a server with nothing else to do. [Lanes and cursors](outbound-cursors.md) were sound, and stay.

All figures are from 32 AMD EPYC cores, with P-384 handshakes, and are medians of three runs unless said. A sender is measured
without a cluster, at its share of the simulator's full world, against one listener that takes TLS for 3,000 names:

```sh
python -m tests.federation.measure_sender --rate 10000 --senders 4 [--busy 0.3] [--longest-hold 0s] [--aiohttp]
```

`--busy` spins for a front's other work, and is not counted. Every peer is healthy, and answers at once.

## The roofline

At 10,000 events/s one of four senders signs 1,500 events a second, and makes 13,500 deliveries of about 900 bytes in 720 transactions.

| Work | Unit cost, hot | Cores |
|---|---|---|
| Signing events | 32 µs | 0.05 |
| Signing requests. Ed25519 hashes the body twice | 30 µs, and 5.4 µs a kB | 0.10 |
| TLS and system calls (from `perf`) | | 0.06 |
| Floor with libsodium | | **0.21** |
| Measured | | **0.40** |

`perf` gives libsodium 33% and the interpreter 39%. We stopped at twice the floor: all four senders are 1.6 of 48 cores.
OpenSSL signs a 20 kB body in 108 µs against libsodium's 136, but a small one in 41 against 32, so we did not add a second signer.

## Each change by itself

| One sender's cores | With | Without | What else changes without it |
|---|---|---|---|
| A small client on httptools, at 10,000/s | 0.40 | 0.66 (aiohttp) | |
| The same at 2,000/s, with no holds | 0.31 | 0.61 | |
| Holds that follow load, at 10,000/s | 0.40 | 0.86 | 3,400 transactions/s, not 720. p99 0.18 s, not 1.57 |
| The same at 2,000/s, beside 0.3 cores of other work | 0.16 | 0.31 | 1,500 transactions/s, not 470. p99 0.10 s, not 1.13 |
| Four senders, not 24, at 10,000/s: all of them together | 1.6 | 5.6 | Each of 24 is idle here, and so hardly holds. Real fronts would hold, and the gap would be smaller |

On the owner of a room, for a local event with its receipt or typing, in commits of ten, on the embedded log:

| Servers in the room | 24 fronts pulling, µs | kB to them | 4 senders, pushed, µs | kB |
|---|---|---|---|---|
| 20 | 109 | 17 | 39 | 5.6 |
| 200 | 179 | 39 | 40 | 5.6 |
| 2,000 | 229 | 120 | 38 | 5.6 |

The cost no longer follows the room's size, because a sender is told a room's servers only when they change. The old figures
leave out the calls themselves. About two fifths of what is left is storing and deleting rows. One row for each commit could save
that, some 4 µs for the average event, and was not built. Building one push for each beat, not each commit, took the measurement's shards from 0.47 and 0.43
cores to 0.44 and 0.42, which is within its noise, and could cost a second frame beside the beat's other pushes. It was dropped.

The whole server, `sim run everyday --scale 0.05` on one node with eight fronts, before and after, in the two rounds that the host left alone:

| | Median to a peer, ms | Transactions in 8 s | CPU for each event, ms |
|---|---|---|---|
| 50/s, before | 415, 346 | 1,691, 1,842 | 20.4, 22.7 |
| 50/s, after | 58, 77 | 2,648, 2,215 | 19.0, 19.4 |
| 1,000/s, before | 571, 549 | 2,055, 2,204 | 4.64, 4.61 |
| 1,000/s, after | 72, 94 | 13,028, 9,317 | 4.33, 4.80 |

**At this size no CPU was saved.** The fronts had time to spare, and spent the saving on five times as many transactions. Most of the
58 ms was a fixed beat between processes. Once that too followed load, the median at 50/s was 9 to 16 ms (`--scale 0.02`, two fronts, four runs on a crowded machine).

## How long to hold

| Option | Verdict |
|---|---|
| A set rate of transactions (the old way) | The rate was fitted to the benchmark's 3 s, and a quiet server waited for nothing |
| A hold in proportion to the process's load | Reasoned, not run. A front at a quarter of a core would wait a third of a second, for a few hundred cheap requests |
| **An allowance of CPU time, which shrinks with load** | Chosen. Servers queue for it, oldest first, so the hold is whatever the allowance makes it |

The cost of a transaction is measured as it runs, so a slower machine holds sooner. `federation.longest_hold` caps the wait at half
of the promised 3 s, and a full transaction never waits. Overdue servers get up to half of the loop's time however long its turns are.

The first allowance was a quarter of the idle time. Four idle senders then burnt 1.2 cores at 2,000/s, for a median of 55 ms that nobody
needs. One run each, on a crowded machine:

| Allowance of an idle process | Median at 50/s, ms | Transactions/s at 2,000/s | Cores |
|---|---|---|---|
| 0.2 (the tables above) | 9 | 494 | 0.18 |
| **0.1** | 11 | 308 | 0.15 |
| 0.05 | 10 | 337, all at the cap | 0.16 |

## How many senders

An event is signed 1.0, 1.5, 2.4 and 7.1 times by 1, 2, 4 and 24 senders. We expected one sender to be best up to a few thousand events a
second. It is not: 3,000 handshakes at 3.5 ms are over 10 s of CPU, and at 2,000/s its p99 was still 8.8 s after a warm-up of 12 s. Every restart and failover
would cost that. So the least number grows with the square root of the fronts, and is four on twelve nodes with two fronts each.

That leaves 2.4 signatures where we aimed for one. Passing signatures between senders would save under 0.2 cores at 10,000/s, and add a
hop and a way to fail. Signing on the shard would put the work on the process that limits the cluster, and the key where it has never been.

A sender also serves clients, so it is the first front to fill. One that stays over 80% busy for 10 s, with sending a real part of that, raises
the number by half. It falls by one after five calm minutes. The number is a row on the first shard, since all fronts must agree on it. Senders that
lose lanes keep their queues and connections. This is tested for correctness, and has not been timed on a cluster.

On twelve machines that growth itself made a tail, and [it was replaced](sending-from-every-node.md).
