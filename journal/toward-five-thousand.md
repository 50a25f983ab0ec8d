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
