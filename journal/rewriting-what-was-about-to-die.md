# Rewriting what was about to die

**Problem.** On twelve machines, with `cairn compact` going round 9,000 rooms, five minutes of `bulk` at 10,000/s had a p99 of 13 s on 0.3.0. The shard workers
went from 5.5 cores to 9.8. 0.2.0 had held it, on other machines.

**Outcome.** Packing and unpacking take about half the CPU that they did, and on one machine the p99 fell by about an eighth
([figures](runs-of-the-benchmarks.md#five-minutes-on-one-machine)). **The shard workers' own growth in `bulk` remains. We never reproduced the 13 s, and did not go back to twelve machines.**

## Was it a regression?

0.2.0 (`3631f9f`) and 0.3.0 took turns on a quiet 32-core virtual machine: three nodes, 1,350 rooms, a budget of 6 GB and `--compact 20s`, in three stages of 35 s.
This is the last stage, on each of three seeds.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| `bulk` at 5,000/s: p99 to the reply, ms | 151, 160, 145 | **486, 262,** 104 |
| Cores of the packers and unpackers | 0.9, 1.0, 1.0 | 1.5, 1.6, 0.7 |
| `everyday` at 800/s: p99 to the reply, ms | 57, 60, 58 | 61, 70, 51 |

So probably yes, for `bulk`. We infer that making [a round of compaction quicker](what-grew-with-age.md) made more rounds, each with the waste below. These short stages were
not run again after the changes.

## What we found

We sampled every process's stack by CPU time, and counted blocks unpacked and rows packed by their cause. That was on a shared machine, once each, so we trust
the counts and not the latencies. To make a round as slow as on twelve machines, some runs rested 0.1 s before each cut.

| Waste | Change |
|---|---|
| A sealed part holds a minute of many rooms. It was rewritten whenever another 15% had died, and again after each round, though all of it would soon be dead. At 3,500 events/s about 3,000 messages a second were sealed, and 10,000 rewritten | While a table is being cut or written to, dead rows may take 1/128 of the shard's share of the budget. Most parts are then freed whole |
| Rooms were cut in the order of their IDs. Small rooms share blocks, so each block was unpacked and repacked for one room after another | They are cut in the order that they are stored, and shards take turns. Alone, that saved about a fifth of the packers' time |
| In `everyday`, each cut walked the whole outbound log back to the slowest peer: up to a twentieth of the workers' time | The log keeps its events by room too |

The price is disk: up to 0.8% of the budget for each of the three tables that cuts drop from, before parity, and for up to a day. `cairn compact` leaves that much on a busy shard.

## What failed, and what is left

| Idea | Outcome |
|---|---|
| Rest longer between our own compactions of RocksDB, whose threads grew from 0.04 to 0.3 of a core | Measured: no change, so taken out. Its log showed that nearly every flush has enough deletions to start a compaction by itself |
| Drop that trigger | Reasoned: at most 3% of the CPU, and scans would wade through more deleted rows |
| Seal anchors and records sooner | Not tried. Hot rows are limited by bytes and cost by number, so these small ones pile up for minutes. That is probably why snapshots and the engine's compactions grow. It would mean more runs for each new ID to be tried against |
| Lower the packer's priority | Reasoned: on a full machine sealing would fall behind, and a small budget could be overrun |

On the shared machine, with five cores, the p99 was 298 ms before the changes, and 501 and 326 ms after. Other work loaded that machine heavily, and the quiet one gave the
opposite order on every seed. But it had cores to spare, so a gain in latency where cores are short is not shown.
