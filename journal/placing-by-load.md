# Placing shards by measured load

**Problem.** [Quotas by lateness](placing-by-lateness.md) fell every 8 s and rose every 10 minutes. Four of twelve nodes held no shard before any fault, and after five losses three survivors held 42 of 48.
We had rejected weighing shards as blind to slow machines and prone to wander. Both objections can be met.

**Choice.** Each worker reports its machine's pace, which is a fixed sum's time stretched by what the host steals, and each shard's work in units of that pace. One worker evens out the costs
(`cluster/ownership/balance.py`). The mode switch at nine nodes is gone: the leader's machine just counts as slower, and the lead leaves a machine that is much slower than another.

Twelve 4-core machines, `everyday` at `--scale 1` with compaction, one run of 40 to 60 s a row. Sets A and B are different machines. The first row's compaction failed to start, and a neighbour took half of its leader's cores.

| | Set | Shards on each node | Workers' cores, least to most, at 2,000/s | p50 / p99 at 2,000/s | At 3,500/s |
|---|---|---|---|---|---|
| 0.3.1, 2 workers a node | A | 0 to 6 | 0.08 to 0.73 a node | 221 / 786 | 320 / 2,885; 3,200/s got through |
| By load, 2 workers a node | B | 2 to 6 | 0.47 to 0.71 a node, 0.30 on the leader's | 70 / 270 | 214 / 1,040; all |
| By load, 1 worker a node | A | 2 to 6 | 0.47 to 0.58, 0.26 on the leader's | 70 / 631 | 132 / 677; all |

## How many workers

| Layout, with the later changes | Load | Busy cores | Result |
|---|---|---|---|
| 2 shard workers, 2 fronts (B) | `bulk` 10,000/s | 28.9 | p99 677 ms |
| **1 and 2** (B) | The same | 22.5 | p99 251 ms. Ledgers also shared syncs in this run |
| **1 and 2** (A) | `everyday` 5,000/s | 34.4 | All delivered, p99 1.1 s |
| 1 and 1 (B) | The same | 31.0 | p99 3.5 s, with fronts at 0.8 of a core |

Each worker costs its own rounds and links. So beyond twelve in a cluster, a node runs one for every four cores.

## What went wrong

- **It did wander:** 21 moves in two minutes, following one host's neighbour, and each pauses a shard for half a second or more. Nothing now moves while all workers are within 70 to 120% of the mean, and memories are 15 and 45 s.
- **An idle worker's own overhead was charged to its shards,** so quiet clusters shuffled them and `cairn status` flickered. Overhead is capped at four times the operations' time, and a shard under 0.03 of a core counts as that.
- **Two equal shards could swap for ever** inside one plan. The [simulation](deterministic-simulation.md) hung on it within minutes of being written. Unit tests with Zipf loads had not.
- **Trying only the fastest machine** for the busiest shard left it on one that was 1.5 times slower, when the fastest held heavy shards. All faster ones are tried.
