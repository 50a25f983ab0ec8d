# Taking work off a starved machine

**Problem.** On twelve machines at 5,000/s, one lost 1.7 of its four cores to its host. It kept its shards and its sender, and the reply p99 rose to 36 s.
The balancer saw stolen time only through a memory of 45 s, saw no waits for a core, and counted compaction as load.

**Choice.** [Storage](../docs/developers/storage.md#shards) has the rules. A starved worker reports itself as draining, so nothing new moves its work.

| Option | Verdict |
|---|---|
| A memory of 2 s for every worker that is over 80% full | Built, and lost. A burst that filled all three workers made twelve moves in eleven seconds |
| **The same, only if the worker is also slower than those on other cores** | A cluster on one machine, or one that is evenly busy, behaves as before |
| Hand a starved worker's shards over one at a time, while it serves | Built, and lost. Each took 3 to 8 s, behind the backlog |
| **Close them all, and then hand them over together** | Chosen. Not yet timed |
| Fall silent, as behind a slow link | Reasoned only. It costs the lease, and the sending would come back while the worker is out of the view |

`alternatives/slowed_worker.py` leaves one worker of three an eighth of a core, at 200/s. That is far harsher than the case above, and its heartbeats often fail. Every answer was right.

| | Reply p99, s | Late replies in the last 5 s of 30 |
|---|---|---|
| Before | 28.5; 17.5 | 78%; 95% |
| Starved nodes, with shards handed over one at a time | 18.2; 19.9 | 6%; 35% |

Two more runs, with all shards handed over together, never recovered: their p99 was 21 and 19 s. Other work had overloaded all their cores, so they say little.
**Stolen time has been tried only with made-up clocks,** and so has leaving out background work.

On real machines this rule first took three of twelve nodes out for brief spells of stolen time. It now [waits for 10 s of them](toward-five-thousand.md#after-the-first-round-of-changes).

## Costs

- A machine that is starved by its own other programs looks sound once it is idle. It is tried again every two minutes, and the cluster is slow for some seconds each time.
- The other nodes carry its work, which is up to half as much again on three nodes.
- Each background slice reads the thread's clock twice.
