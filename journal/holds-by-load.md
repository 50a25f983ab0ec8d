# One measure of load for every hold, and who gets the core

**Problem.** Each batch had its own timer, fitted to the benchmark's limits. At 50 events/s the median to a peer was 733 ms, and twelve machines with every
device parked and no events used 8 to 9 cores. Yet at 2,000/s a worker still paid for frames and commits that carried one or two calls.

All figures are from twelve 4-core virtual machines with `everyday` at `--scale 1` and compaction, one run a cell.

## Choice

`runtime/load.py` gives the share of a core that a process's loop has wanted lately. Nothing is held under 15%, and holds are longest from 60%.
`runtime/batcher.py` has the two ways to use it.

| Work | How it is held | Why |
|---|---|---|
| Nobody waits for it: pushes, typing, presence, acknowledgements, most heartbeats | Until a beat of 12 to 200 ms, for all peers at once | One wake-up serves every link. Beats follow the wall clock, so frames also arrive together |
| Somebody waits for it: calls and commits | By a share of a round's own time | A fixed wait is too long for a quick round and saves nothing on a slow one |

**Wanted, not used.** The first version counted the CPU that a loop used. At 5,000/s workers used 0.55 of a core and looked healthy, while they wanted 0.8 to 0.97:
the rest was spent in the kernel's run queue, behind fronts and tunnels. The measure now adds that wait.

We did not build the single scheduler and admission queue that the design asks for. Fronts and workers each still have one of their own.

## Holding only where it saves something

A front held events from a third of a core, even on an idle machine. And a worker's beat grew to 0.2 s, however few fronts it pushed to.
Events are now held only if the front's loop is over half full, or if the machine's cores are busy too (`runtime/cores.py`). A worker's beat is at most 12.5 ms for each front.
Raising the front's threshold alone was rejected by reasoning: on twelve machines a front is about as busy at 2,000/s, and there its CPU is taken from the shards.

One node, three runs of 12 s each in turn, with the four rows side by side on one quiet 32-core machine. The trial had 10 ms for each front, which gives the same beat with 1 or 5 fronts.
The two changes were not timed apart. Nothing was measured again on twelve machines.

| `/sync`, ms | 940aee0 | Both changes |
|---|---|---|
| Median at 50/s, one front on 4 cores | 70 to 84 | 12 |
| Median at 50/s, default settings on 2 cores | 46 to 58 | 12 to 15 |
| p99 of `everyday` at 1,000/s, 8 cores | 145 to 194 | 70 to 77 |
| p99 of `bulk` at 4,000/s, 8 cores | 154 to 196 | 112 to 122 |

At 50/s the median to a peer rose from 9 to 11 ms to 13 to 15, and an event's CPU by about a sixth. At 1,000/s and 4,000/s the CPU was the same.

**It cost no capacity on one node.** abfc4af and da6f4eb took turns by the manual's method, with only these stages, on seeds 71621 to 71623. The host took some CPU from the first run of abfc4af.

| | Before | After |
|---|---|---|
| `everyday`: runs of three that held 2,500, 3,000 and 3,500/s | 3, 1, 1 | 3, 3, 3 |
| At 3,500/s: reply p99, ms | 454, 94, 1,521 | 151, 181, 85 |
| `/sync` p99 | 670, 289, 1,698 | 259, 284, 175 |
| CPU for each event, ms | 1.39 to 1.46 | 1.59 to 1.69 |
| `bulk`: runs that held 6,000 and 8,000/s | 3, 3 | 3, 3 |
| At 8,000/s: reply p99, ms | 101 to 151 | 93 to 125 |
| `/sync` p99 | 244 to 307 | 135 to 160 |
| CPU for each event, ms | 0.46 to 0.55 | 0.39 to 0.51 |

At 3,500/s `everyday` takes about a seventh more CPU. No higher rate was offered, so we do not know whether that lowers the rate at which the cores fill.

## Who gets the core

One thread judges a shard's events, so its waits reach every sender, while a front's reach a twenty-fourth of them. At 4,000/s we changed the running
processes' priorities from stage to stage, and counted replies later than 250 ms.

| Fronts and packers | First run, twice | Second run |
|---|---|---|
| As the workers | 9.5%, 8.2% | 18.8% |
| Nice 10 | 8.4%, 7.1% | |
| Kept off the worker's core | 8.4%, 14.2% | |
| `SCHED_BATCH` | | 14.2% |
| **`SCHED_BATCH` and nice 4** | | 8.2% |
| `SCHED_BATCH` and nice 10 | 6.0%, 6.9% | 9.1% |

Nice 4 did as well as 10, and starves a front less. The machines' own noise is as large as some of these differences. No setting came near the limit of 1%.

## The roofline, and what is left under it

| Cores of 48 | Idle, every device parked | 2,000/s | 5,000/s |
|---|---|---|---|
| Fronts | | 6.8 | 10.5 |
| Shard workers | | 5.2 | 7.5 |
| Supervisors, with the ledgers | | 3.5 | 3.4 |
| etcd | | 0.9 | 1.1 |
| The rest: mostly the machines' software tunnels, and the kernel | 2.7 | 8.2 | 9.8 |
| All | 7.8 | 24.6 | 32.3 |

The idle figure is from before heartbeats joined the beat. From 2,000/s to 5,000/s a further event costs 2.6 ms of CPU, so **over three quarters of the cost at 2,000/s is fixed**, or is spare CPU that the holds
spend on answering sooner. By that slope 48 cores would carry 11,000/s. The limits are missed at under half of that, with a third of the cores idle, so the limit is waiting and not capacity:

- A remote server has one transaction in flight. The eight that speak in the busiest room queue behind their own replies, so a slow commit is multiplied.
- The busiest worker shares four cores with two fronts, a supervisor and a tunnel. Its profile is flat: operations 26%, socket writes 13%, the loop 13%, the engine 12%.
- A commit's median is 17 ms there, and it waits for seven of eight ledgers, on machines that are as busy.
- A front's full garbage collection stops it for 400 to 700 ms. We found no other stall of a loop in steady state.

[Tracing](where-a-reply-waits.md) later corrected parts of this list. The profile is not exhausted. Next we would take rendering and receipts off the busiest owner, end the fronts' full collections, and cut the packets, of which there are 70 an event at 2,000/s, counting a tunnel's twice.

## Wrong guesses

- That cheaper replies would lower the cores at 2,000/s. With holds that follow load, a saving is partly spent on shorter holds: see [room chunks](room-chunks.md#how-long-to-hold). The target of 18 cores pulls against the target for the median.
- That giving the worker a core of its own would help. It was no better in one stage, and worse in the other.
- That leaving etcd would free its five cores. [The ledgers](ledgers.md) took most of them.

## Commits of the manual's figures

The table for one machine and the medians at 50/s are of da6f4eb, beside bcea580, on seeds 71631 to 71633. In the run that missed 10,000/s of `bulk`, the p99 to the reply was 1.75 s.
Two overloaded stages of `bulk` on bcea580 ended with deliveries outstanding.

The runs of ten minutes after ten, and the new side of seed 301, were of 6206eed. The other runs on twelve machines were of d0ac8f2, beside bcea580. An earlier kill of five, on other machines, held a reply for 17.6 s,
and a kill of one for 5.5 s.
