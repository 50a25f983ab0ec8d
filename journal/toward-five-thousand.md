# Toward 5,000 events a second on twelve machines

**Questions that one machine cannot answer.** On loopback a packet is nearly free, and all cores are equally quick. On twelve machines about a third of the busy cores are outside Cairn's processes.

1. Which links make the packets, and what do they cost?
2. Does one fuller front on each machine beat two?
3. What rate holds after each set of changes, and through the loss of five machines?

All runs are of `everyday --scale 1` with compaction, on twelve 4-core virtual machines, with three of 8 cores for the load. Latencies are in ms.

## Before: 2885d0ef

One run of each, in stages of about a minute. A sampling profiler ran during a third of the first stage at 5,000/s.

| Fronts a node | Offered/s | Readable/s | Reply p50 / p99 | `/sync` p99 | Busy cores | Stolen | Fronts | Workers | Supervisors | etcd |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 1, just after the load | | 16 / 58 | 76 | 11.6 | 2.8 | 2.1 | 2.2 | 2.4 | 1.4 |
| 2 | 2,000 | 1,972 | 35 / 129 | 631 | 26.7 | 1.1 | 8.5 | 5.8 | 3.4 | 1.1 |
| 2 | 5,000 | 4,387 | 168 / 36,222 | 38,848 | 35.8 | 2.7 | 13.8 | 8.1 | 3.4 | 1.3 |
| 1 | 2,000 | 1,975 | 42 / 298 | 1,390 | 24.9 | 2.9 | 7.5 | 5.5 | 3.6 | 1.2 |
| 1 | 5,000 | 3,414 | 371 / 31,176 | 42,506 | 31.4 | 3.4 | 10.5 | 8.2 | 3.7 | 1.4 |

- **One fuller front lost.** It saves 1.8 cores at 2,000/s, but a front that also sends to peers is then 84% full.
- **One machine probably made the collapse at 5,000/s.** Its host took 1.7 of its four cores, and it kept its sender and shards.
- **A machine sends about 4,200 packets a second at 2,000/s:** a third to clients and servers, a third between fronts and workers, and a quarter for ledgers. Three in ten are bare acknowledgements. The tunnels take about 0.65 of each machine's cores.
- **Receiving and sending events is under a fifth of a worker.** Frames are 18%, the engine 11%, running operations 10% and the loop 8%.

## Two small changes

Old and new ran side by side on a busy machine, three times.

| Change | Before | After |
|---|---|---|
| Dropping most of 8,000 copies for absent servers resumes its scan, and now runs in the background. Seconds of CPU | 1.77, 2.12, 2.38 | 0.41, 0.40, 0.44 |
| A join asks its user's shard once, where it asked three times. Seconds for the joins of a set-up | 13.8, 10.4, 11.1 | 12.6, 9.8, 9.5 |

Skipping the task that follows a join, unless the profile has changed since the join began, lost by reading: a room's creator has the profile read before that.

## After the first round of changes

These builds have [the ledger's own process](rounds-in-phase.md), [quieter nodes](quiet-nodes.md), [a sender on every node](sending-from-every-node.md) and [the shorter path of a request](native-edge.md), which were not timed apart on real machines.
Each row is one stage of about a minute. All but the first two rows are from one set of machines, with two for the load. "Traced" runs timed every call, which costs a little.

| Build | Workers a node | Offered/s | Reply p50 / p99 | `/sync` p99 | Busy cores | Stolen | Fullest worker |
|---|---|---|---|---|---|---|---|
| e35e0aa5 | 1 | 2,000 | 33 / 165 | 740 | 19.6 | 3.0 | 0.65 |
| | 1 | 5,000 | 68 / 6,108 | 8,755 | 27.5 | 3.0 | 0.89 |
| e9e6c26c, with no node ever starved | 1 | 2,000 | 35 / 122 | 869 | 22.2 | 2.1 | 0.60 |
| | 1 | 5,000 | 57 / 895 | 2,339 | 28.9 | 1.5 | 0.73 |
| | 2 | 2,000 | 38 / 174 | 778 | 26.2 | 3.2 | 0.38 |
| | 2 | 5,000 | 64 / 684 | 1,615 | 33.4 | 1.4 | 0.49 |
| 6ba75ab0, the same, traced, seed 9204 | 2 | 5,000 | 121 / 5,102 | 10,172 | 35.8 | 2.8 | 0.59 |
| With a balancer that rests, traced, seed 9204 | 2 | 5,000 | 63 / 612 | 1,462 | 33.8 | 1.4 | 0.58 |
| | 1 | 5,000 | 73 / 5,001 | 6,108 | 29.5 | 3.3 | 0.81 |

**The 19.6 cores are those of nine workers.** Three nodes had [called themselves starved](starved-machines.md) during the set-up, and the nine workers that were left could not carry 5,000/s. A node must now be that slow for 10 s on end.

**The balancer never came to rest.** In the traced run it moved two shards a second, with no worker over 0.6 of a core. A shard costs most just after a move, which probably caused the next.
It now waits 30 s after any move, and leaves a worker that needs under 0.55 of a core alone. Moves fell to one in ten seconds. Those two rules and the 10 s were not timed apart.

**Two workers a node are now the default on twelve 4-core machines.** They cost four more cores and 4 GB, so the targets for cores and memory at 2,000/s are further off. But one worker is full at 5,000/s whenever its machine is a little slow.
A second worker that holds no shards until the first is busy would have both gains: an empty one takes 0.03 of a core. That was not built.

**What is left is the wait of a busy server's transactions.** In the last traced run with two workers, a round of appends took 12 ms at the median and 22 at the p99, a shard's call 37 and 127, and a transaction 42 and 182.
Yet the p99 from when an event was due was 612. A server has one transaction of at most 25 events in flight, which waits for the slowest of its shards, and twice if it has a room key. We infer that the busiest servers queue behind their own transactions. Their waits were not timed apart.

### Wrong guesses

- That the balancer's bands were wider than its noise. Its moves are logged only at the level `info`, so nobody saw them until etcd's callers were counted.
- That fewer, fuller processes would win. They use less CPU and miss the limits sooner, for fronts and workers alike.

### Two trials that lost

One stage each at 5,000/s, on the same machines and seed, untraced.

| Change | Reply p50 / p99 | Verdict |
|---|---|---|
| A transaction with a room key does not wait for its second commit | 64 / 517 | No clear gain, and it brings back [a bug](bugs/an-acknowledged-event-could-not-be-read.md). One node was starved throughout |
| That, and rounds at most 12 ms apart in place of 24 | 61 / 886 | No gain, so the spacing of rounds is not the tail |

In the first, a host took 1.8 cores from one machine. The warm-up had a p99 of 12 s. Once that node had given up its work, the cluster did as well as with twelve.

### Five machines are killed at 2,000/s

| Build | Workers a node | Longest reply, s | Replies within the limit again |
|---|---|---|---|
| e35e0aa5, with a survivor starved | 1 | 26.0 | Not in 60 s |
| e9e6c26c | 1 | 18.0 | Not in 40 s |
| e9e6c26c | 2 | 15.6 | Not in 40 s, though 1 to 5% were late from 20 s on |
| 6ba75ab0, traced | 2 | 20.9 | Not in 27 s |

All are from before the balancer rested. In the last, the dead workers were removed within a second, and a transaction's p99.9 inside a front was 2.7 s. So most of the wait is probably before a request is read, as its client reconnects.

## 35ba1e66 beside 0.5.0

One run each on a third set of machines, with seed 9205. The new default ran first, then 0.5.0, and then the third column. No answer was wrong. The third column's last two stages ended with events undelivered.

| | 0.5.0 | Now | Now, one worker a node |
|---|---|---|---|
| Reply p99 at 2,000/s, ms | 97 | 96 | 125 |
| At 3,500/s | 1,296 | 267 | 1,116 |
| At 5,000/s | 491 | 670 | 40,433 |
| Busy cores at 2,000/s | 24.1 | 26.2 | 21.3 |
| Memory at 2,000/s, GB | 14.9 | 18.4 | 15.6 |
| Longest reply after five die, s | 19 | 26 | 54 |
| Stolen cores at 5,000/s | 2.9 | 1.7 | 4.9 |

**No overall gain is shown.** The new default did better at 3,500/s, and worse at 5,000/s, in cores, in memory and after five deaths. 0.5.0 did worse at 3,500/s than at 5,000/s, which shows how little one stage says.
With an equal number of workers the saving is 2.8 cores. In that run the hosts took most, and one worker was 94% full at the end. Whether the resting balancer or starved nodes made it worse was not found out.
After the deaths, 0.5.0 had 1 to 2% of its replies late from 25 s on. The new build still had 20 to 65%. The balancer's rest may leave heirs too full for too long, so that is the next thing to look at.

Three nodes on 12 cores of a quiet machine took turns, three times each, with [the usual command](cost-of-the-fixes.md), stages of 18 s and seed 9102. Every stage held.

| | 0.5.0 | 1cae1e8e |
|---|---|---|
| CPU for each event at 1,000/s, ms | 6.02, 6.25, 5.71 | 5.38, 5.34, 4.54 |
| The same at 2,000/s | 4.00, 3.86, 3.58 | 3.58, 3.61, 2.93 |
| Reply p99 at 2,000/s | 122, 96, 78 | 194, 119, 66 |
| `/sync` p99 at 2,000/s | 259, 244, 232 | 527, 571, 606 |
| Median to a peer at 2,000/s | 212, 202, 194 | 436, 410, 360 |
| 707 local joins, s | 7.1, 6.4, 6.4 | 5.2, 4.1, 4.1 |

That build still had [the late question about keys](bugs/quiet-delivery-waited-for-a-round.md).

## The full-size data, and long stages

**Questions that one machine cannot answer.** A billion anchors and 650,000 blobs take more disk than our machine has free, and `--scale 1` takes more cores.

1. Do they load into twelve nodes in an hour, and which rate then holds, with how much memory on a node?
2. What does the release hold for ten minutes after ten, in `everyday` and in `bulk`, and how does it recover from the loss of one machine and of five?

[The answers](twelve-machines-at-0.6.0.md) have their own entry.
