# Runs of the scenarios

What each scenario does is in [the manual](../docs/developers/scenarios.md). These are the runs behind its first figures.

Figures in bold miss their limit. `large-room` and `late` ran with two fronts on a 4-core AMD EPYC virtual machine, which also ran the
scripted servers. The first two columns of `late` had 6 cores of a shared machine instead, at `1604f12`.

| `large-room`, with 1 shard worker | Result | Limit |
|---|---|---|
| Owner's CPU for an event, beside a small room on the same server | 376 against 279 µs | Twice |
| Owner's added memory, taking 20,000 events after a restart | 158 MB | 300 MB |
| Owner's added memory while the room was built, which fills every cache of the process | 260 MB | 300 MB |

| `late`, with 2 shard workers | Replayed | Pulled | Replayed, `--with power_changes=5` | Pulled, the same | Limit |
|---|---|---|---|---|---|
| Drain | 21 s | 32 s | 38 s | 31 s | 60 s |
| p99 in other rooms, calm / during | 13 / 29 ms | 19 / 31 ms | 16 / 39 ms | 15 / 42 ms | 250 ms |
| p99 in the same room, calm / during | 11 / 53 ms | 15 / 79 ms | 9 / 92 ms | 11 / 93 ms | 250 ms |
| Owner's added memory | 225 MB | 245 MB | 238 MB | 273 MB | 300 MB |

Each ended in the state of a twin that never compacted. The compaction took 23 to 45 s. These machines' speed varies about twofold from
minute to minute: in three earlier runs without changes of power levels, the drains took from 32 to **68 s**.

A queue that closes the room, or demotes a moderator, is much slower, as every membership that it could undo is then resolved in full.
So is one in a room that is joined by invitation.

`stampede` ran as one node, on AMD EPYC cores that also ran the scripted servers. Those that ask use only idle CPU. The first
column had 6 cores of a shared virtual machine, at `d3890f1`. The second had a machine of 8, at `2ff0a84`.

| `stampede` | 800 servers in 8 processes, three runs | 3,000 servers, a process each, of which 800 ask | Limit |
|---|---|---|---|
| Ingest p99, calm / during | 28 / 42, 26 / 35 and 29 / 34 ms | 32 / 52 ms | 250 ms, and twice the calm |
| Ingest p99 in the first wave of reads alone | 54, 49 and 54 ms | 172 ms | |
| Reads shed or wrong, of 6,400 | 0 | 0 | 0 |
| Longest wait for a whole answer | 12, 12 and 10 s | 12 s | 20 s |

In the first column, the compaction took 54 to 62 s. Those runs predate handshakes in threads. One run with them, on a busier machine, gave 38 / 64 ms,
a longest wait of 15 s and a compaction of 115 s. The second column is `--with per_process=1 --with onlookers=2200`, and needs 31 GB of memory.

One worker serves all of a room's history, at about 100 reads a second, so the longest wait needs that worker to have a core: on an
overloaded machine it was **26 s**. With `--with askers=3000`, ingest kept a p99 of 44 ms, but **2,937 of 24,000 reads timed out**.

`bounded` has 12 nodes and 12 shards on one machine, with their files in `tmpfs`. Its budget is their least, 4.8 GB, of which 3.6 GB is
set aside for logs; the first and last runs had 3.4. Its events are 60 kB of noise each, so that the bytes pass in an hour.

| `bounded` | Result | Messages kept | In use at rest, of the space at which compaction starts |
|---|---|---|---|
| Ten budgets, at `7d73334` on 8 cores: 792,000 events, 145,000 receipts and to-device messages, 604 logins | The highest of 3,501 samples was 91.8% | 822 MB | 80% |
| Two budgets, at `9601184` on 32 shared cores | The highest of 624 samples was 94.6% | 776 MB | 89% |
| Lowered from 33 GB, at `16d8f00` on shared cores | Under budget in 60 s, and no send took over 0.36 s | 932 MB | 91% |

The scenario's bar for the last column is 70%. A flood's segments and unsealed rows take space until it ends, and history is
cut for them too.

At 02ba832 `abuse` passed with both clusters on one machine of 32 cores: 6,316 messages kept of 6,712, and a reply p99 of 56 ms, or 106 during the copy.
These two, on twelve machines of 4 cores, had the code of 4a1eb9f and 1b4fbfd, before d98dfd8 corrected the count of a dead node.

| `abuse` | Standby on the same twelve | Standby on the five killed nodes' machines | Limit |
|---|---|---|---|
| Messages kept, of the control's | 6,533 of 6,631 | 7,160 of 6,597 | 90% |
| Highest disk sample, old and new | 2.8 and 2.7 GB | 2.8 GB, and 1.7 of 2.7 GB | 4.8 GB |
| The same of vaults and engines | 1.08 and 0.89 GB | 1.07 and 0.90 GB | 1.2 GB |
| Highest memory of a node | 1,376 MB | 1,277 MB | 1,500 MB |
| p99 to the reply, to `/sync` and to a peer | 228, 343 and 1,349 ms | 67, 103 and 77 ms | 250, 1,000 and 3,000 ms |
| The same with five dead, during the copy | **1,296**, **1,476** and 2,159 ms | **427**, 445 and 278 ms | The same |
| Longest reply in the failover, and in the cutover | 4.1 and 2.7 s | 2.8 and 1.4 s | |

At b271cf7 `abuse` ran once more with both clusters on one machine of 32 cores. No answer was wrong and no sample over, and it kept 6,275 messages of 6,790. It **missed** the reply's limit during the copy,
with a p99 of 506 ms where 02ba832 had 106. The cause was [the budget's pace](pacing-near-the-line.md).

At a274282 it passed every check on that machine, in its only whole run since. That is the run in [the manual](../docs/developers/scenarios.md#results). A traced run of its hostile half, shortly before, had 214 ms during the copy where this had 200.

## 0.5.0

Each ran once at `--size full` at 6435578, on 32 cores that other work shared. No answer was wrong, and no limit was missed.

| Scenario | Result |
|---|---|
| `late`, replayed | Drained in 32 s. The p99 in other rooms was 18 ms, and the owner grew by 248 MB |
| `late`, pulled | Drained in 37 s. The p99 in other rooms was 28 ms, and the owner grew by 294 MB, of a limit of 300 |
| `stampede` | The p99 of ingest went from 56 to 70 ms. All 6,400 reads were answered, the slowest in 16 s |

### The margins of the small `abuse`

Two runs from about the time of [a leak's fix](bugs/refusals-kept-their-bodies.md), and probably without it, had failed: one with a node at 1,507 of 1,500 MB, and one with 89.6% of the control's messages.
A developer, a model, then made these runs at 1b6e3c6, with the test's settings, on four cores of a machine whose load was 100 to 250. In part of runs 1 and 2, and all of 3 and 4, workers also printed their memory and the governor its gauge.

| Run | Control kept | Abused kept | Highest node | Outcome |
|---|---|---|---|---|
| 1 | 1,815 | | 950 MB by then | Ended by our own limit of 600 s. Setting up had taken most of that |
| 2 | 1,860 | 1,846, or 99% | 1,094 MB | Passed |
| 3, the hostile trial alone | | 1,831 | 1,037 MB | Nothing wrong |
| 4 | 1,763 | 1,778, or 101% | 1,083 MB | Passed |
| 5 | 1,848 | | | Stopped after the control, for lack of time |

Neither failure recurred, and nothing was changed. The abusers were short of CPU too, so a quieter machine may see higher peaks.

**History.** What a trial keeps depends on the gauge at its last cut. Rows that are not sealed yet swell the engines and the snapshots, which raises both the floor and what is set aside for an outage.
At the cuts, the room was between 146 and 158 MB. The floor without logs ended between 20 and 27 MB, and was no larger under abuse. So controls alone have kept from 1,763 to 1,944, a spread as wide as the bar of 90%.
**A high control beside a low hostile trial can still fail the check.** Sealing every row before each cut might narrow the spread. It was not tried: it would raise the control too, and takes seconds.

**Memory.** Under the abusers alone, a single node's shard worker grew from 100 to 330 MB in six and a half minutes, and by about 10 in the last 80 s. Its front stayed between 390 and 445 MB after the first minute, rising slowly.
In two traced minutes of another such run, the worker's Python objects grew by 28 MB. Of those, 6 were cycles, and 15 were in the cache of current state, filled by the keys that sliding syncs ask for. The rest of its growth was not traced, and we did not show that it ends.

That cache also kept keys of any length that were never set, which is [fixed](bugs/long-state-keys-filled-a-worker.md).

**It failed again at a089b48,** in a full run of the tests: 1,762 kept, of the control's 1,980. Four more runs, made to see the spread, passed: 1,960 of 1,795, 1,781 of 1,708, 1,733 of 1,780, and 1,866 of 1,677.
So controls range from 1,677 to 1,980, and hostile trials from 1,733 to 1,960. Abuse costs no history that shows, but the governor cuts deeper in some runs than it needs to. Neither the governor nor the check was changed.
