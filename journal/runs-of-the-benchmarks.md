# Runs of the benchmarks, up to 0.3.1

What the manual's page on performance said at 0.3.1, with the commit of each run. [The manual](../docs/performance.md) has the current figures.

A rate counts distinct events that were authorised, made durable and read by every online member. It
**holds** if the 99th percentile is within 250 ms to the reply, 1 s to `/sync` and 3 s to a healthy remote
server. [The simulator](../docs/developers/simulator.md) defines the `everyday` and `bulk` workloads and checks every answer.
All figures have TLS and fsync on, a new seed for each run, and Debian's Python 3.11, which is built with
PGO. Other builds of Python are slower. Most stages were seconds long; each table says how long.

## Targets

| | Target | Aim | Measured | Verdict |
|---|---|---|---|---|
| `everyday`, 12 machines, for 5 minutes | 2,000/s | 10,000/s | 2,000/s was all delivered, with a p99 of 423 ms, in one run. 0.2.0 held it in two runs of three | **Missed** when last run |
| `bulk`, 12 machines, for 5 minutes | 20,000/s | 50,000/s | No rate tried held. 10,000/s had a p99 of 13 s, in one run. 0.2.0 held it in its one run | **Missed** when last run |
| One room | 2,000/s | 8,000/s | 3,000/s of `bulk` for 90 s, in three runs of three. 2,000/s of `everyday` for 120 s, in one run of three | Met for `bulk`; **missed** for sustained `everyday` |
| One node against Synapse | 50× | 200× | `everyday`: 312× within the limits, 145× at most delivered | Met; aim met within the limits only |
| 100,000 syncing devices, with front nodes | 5,000/s | 20,000/s | Not measured, for want of machines | Unknown |

Compaction has become [cheaper](#five-minutes-on-one-machine) since the runs on twelve machines, which were not repeated.

## Twelve machines

Twelve virtual machines of 4 AMD EPYC cores, each with two fronts, two shard workers and etcd, and two more of 8 cores
for the load. Their speed varies about twofold, between machines and from minute to minute. In the long runs the hosts took
0.6 to 1.3 cores away from two of the twelve. An fsync takes under a millisecond. The budget was 60 GB, and `cairn compact` went over all 9,000 rooms
again and again, down to 60 s of history, or 20 s in the short stages. Start the cluster as in [Several load machines](../docs/developers/simulator.md#several-load-machines), and on each load machine run:

```
python -m sim part WORKLOAD --scale 1 --processes 8 --setup-concurrency 72 --warmup 10 --drain 8 --seed SEED \
    --rate RATE --stage SECONDS ...
```

There is **one run** of each row, on a new cluster for each commit and seed. No answer was wrong in any.

| Workload | Commit, seed | Offered/s | Seconds | Reply p50 / p99 / p99.9, ms | `/sync` p99 | Remote p99 | Limits |
|---|---|---|---|---|---|---|---|
| `everyday` | `86acbda`, 482801 | **2,000** | **300** | 106 / 423 / 1,061 | 869 | 2,270 | **Missed** |
| | `8430df3`, 596803 | 2,000 | 15 | 66 / 192 / 286 | 677 | 2,225 | Held |
| | | 3,000 | 15 | 91 / 554 / 1,209 | 1,258 | 2,247 | Missed |
| | | 4,000, profiled | 15 | 131 / 2,054 / 3,632 | 4,480 | 2,362 | Missed |
| | | 5,000 | 15 | 221 / 9,580 / 11,584 | 11,242 | 6,684 | Missed; 3,800/s got through |
| `bulk` | `8430df3`, 678513 | **10,000** | **300** | 168 / 12,931 / 24,771 | 12,301 | | **Missed** |
| | `92615bf`, 881150 | 10,000 | 15 | 126 / 323 / 419 | 398 | | Missed |
| | | 15,000 | 15 | 145 / 472 / 657 | 527 | | Missed |
| | | 20,000, profiled | 15 | 323 / 4,757 / 6,684 | 4,805 | | Missed; 16,100/s got through |
| | | 25,000 | 15 | 445 / 7,313 / 8,412 | 7,461 | | Missed; 18,700/s got through |

Every event was delivered, except that 500 of the 3 million in the long run of `bulk` were still unanswered 8 s after its end.
That run's warm-up was 15 s.

**0.2.0 (`ceef12a`) did better for five minutes, on other machines.** It held 2,000/s of `everyday` in two runs, with a p99 of at most 221 ms, and
missed with 346 ms in a third, under a profiler. It held 10,000/s of `bulk` in its one run, with 237 ms. Its short stages gave about the same as those above.
The two releases were not run on the same twelve machines, so these runs cannot tell slower machines from slower code.
[On one machine](rewriting-what-was-about-to-die.md#was-it-a-regression), 0.3.0 was the worse under compaction in two runs of `bulk` out of three, and no worse in `everyday`.

![Time to the reply against offered load, and with nodes killed](latency.svg)

Two more stages followed the long run of `everyday`, with the kill 5 s into each. Both were too short, and ended with a backlog, so
their times are lower bounds. The second began with the first's backlog. [Another entry](recovery-times.md#time-to-recover) times recovery at a lighter load.

| Killed at 2,000/s | Stage | Longest reply | Unanswered 8 s after the stage | 0.2.0, in two runs | Target | Aim |
|---|---|---|---|---|---|---|
| One node, for 12 s | 22 s | At least 24 s: **missed** | 2.4% | 8.4 and 7.9 s | 10 s | 3 s |
| Five nodes with etcd's leader, for good | 42 s | At least 40 s | 4.6% | 23 and 38 s | 60 s | 15 s |

These runs predate changes to how a node takes in [a dead node's clients](a-dead-nodes-clients.md). With six nodes on one busy machine, the
longest reply after one kill is 7.5 to 15 s, where it was 19 to 23 s. A nearly identical build took 19.5 s with the machine busier still. None of this was timed at peak on twelve machines.

**What limits `everyday`.** At 2,000/s the machines are two thirds busy. Of its 4 cores, one spends 0.8 on fronts,
0.6 on shard workers, 0.4 on etcd, and 0.6 on the software tunnels that join these machines. That stays level for the five minutes. A remote server sends one
transaction at a time, so the eight that speak in the busiest room queue behind their own replies, and probably set the 99th percentile.
At 5,000/s the machines are four fifths busy.

**What limits `bulk`.** In short stages of up to 15,000/s the machines are half idle and no worker is full, so the time is probably
[spent waiting for commits](overlapping-commits.md). The machine of etcd's leader is the busiest. Over five minutes at 10,000/s the cost grew: all shard workers together went from 5.5 cores to
9.8, and the longest waits began in the last minute, when three of them were full about half of the time. That run was not profiled.

### Fewer machines

0.2.0, with `everyday` at `--scale 0.25` and compaction down to 20 s. One run each, in stages of 15 s. Each cell is the p99 to the reply.

| Machines | 1,000/s | 2,000/s | 3,000/s | What limits it |
|---|---|---|---|---|
| 3 | 394 ms | 5,001 ms | 12,057 ms, with a backlog | All their cores are full, at about 1,800/s |
| 6 | 221 ms: held | 449 ms | 818 ms | At 2,000/s the leader's machine is nine tenths busy |

## Five minutes on one machine

A quarter of the cluster and of the world, on a 32-core AMD EPYC virtual machine that ran nothing else. `bulk` had a quarter of its target's rate, and `everyday` half.
Both ran at once, each on 16 cores. Commit `5bbf66e` took turns with 0.3.0, on seeds 90411 to 90413. Ranges are over the three runs. **Every run held**, and no answer was wrong.

```
python -m sim run WORKLOAD --nodes 3 --shards 12 --budget 15GB --scale 0.25 --cores 12 --processes 4 --setup-concurrency 32 \
    --set processes.fronts=2 --set processes.shard_workers=2 --compact 60s --warmup 3 --drain 6 --seconds 300 --rate RATE --seed SEED
```

| | `bulk` at 5,000/s: 0.3.0 | `5bbf66e` | `everyday` at 1,000/s: 0.3.0 | `5bbf66e` |
|---|---|---|---|---|
| p99 to the reply, ms | 134–144 | 114–125 | 58–61 | 56–63 |
| p99.9 | 198–264 | 154–179 | 81–87 | 80–96 |
| CPU for each event, ms | 1.40–1.47 | 1.31–1.35 | 6.4–6.6 | 5.9–6.4 |
| Cores of the shard workers, first minute | 2.2–2.3 | 2.3–2.4 | 2.0–2.1 | 2.0–2.1 |
| The same, fifth minute | 3.2–3.5 | 3.3–3.4 | 2.4–2.5 | 2.3 |
| Cores of their children, which pack and unpack, fifth minute | 1.5–1.6 | 0.8–0.9 | 0.18–0.20 | 0.05–0.08 |

**The cost of an event is not flat.** In `bulk` the shard workers take nearly half as much again in the fifth minute as in the first, in which little is sealed or
cut. It rose more slowly towards the end, and no longer run was made. These runs do not show that twelve machines meet the target: there was no network, and the busiest
room had less than a third of the traffic that it would have.

## One machine, beside Synapse

A 32-core AMD EPYC virtual machine that ran nothing else. Each server had 8 cores and its load had others. Synapse
1.167 had 13 workers on PostgreSQL 15, with presence off. Cairn was one node, at commit `3533eff`, taking turns with
the tag `first-version` (`414982f`). Synapse ran at the same time, so all shared a disk. Three runs, **the worst for Cairn and the
best for Synapse**. Cairn's stages were 12 s and Synapse's 30 s, in a world of 12 rooms.

```
python -m sim run everyday --scale 0.001 --cores 8 --processes 6 --compact 10s --seconds 12 --warmup 2 --drain 3 \
    --rate 1000 --rate 2000 --rate 2500 --rate 3000 --rate 3500
python -m sim run everyday --scale 0.001 --cores 8 --processes 2 --target synapse --seconds 30 --warmup 2 --drain 8 \
    --rate 8 --rate 12 --rate 16 --rate 24
```

`bulk` was offered to Cairn at 2,000, 3,000, 4,000, 6,000 and 8,000/s, and to Synapse at 10 to 25/s. `first-version`
(`--program`) was offered 1,000 to 2,000/s of `everyday` and 2,000 to 4,000/s of `bulk`.

| | Cairn | `first-version` | Synapse | Cairn over Synapse |
|---|---|---|---|---|
| `everyday`: highest rate tried that held | 2,500/s | 1,000/s | 8/s | 312× |
| `everyday`: most delivered in full, whatever the latency | 3,103/s | 1,231/s | 21/s | 145× |
| `everyday`: CPU for each event, at 1,000/s (Synapse 24/s) | 4.1 ms | 5.9 ms | 342 ms | 83× |
| `everyday`: CPU for each event, at 2,500/s | 2.7 ms | | | 129× |
| `everyday`: p99 to the reply and `/sync`, at 1,000/s (Synapse 8/s) | 61, 116 ms | 206, 463 ms | 228, 827 ms | |
| `bulk`: highest rate tried that held | 4,000/s | 2,000/s | None | |
| `bulk`: most delivered in full, whatever the latency | 7,807/s | 2,854/s | 22/s | 350× |
| `bulk`: CPU for each event, at 2,000/s (Synapse 25/s) | 0.73 ms | 0.88 ms | 116 ms | 159× |
| Memory, at 1,000/s of `everyday` | 1.6 GB | 1.5 GB | 2.0 GB | |

No answer was wrong. Cairn held 6,000/s of `bulk` in two runs of the three. **The first ratio is fragile:** Synapse
held 8/s in one run and narrowly missed 12/s, which it has held in shorter stages. That would make it 208×.

Commit `1604f12` later took turns with `first-version` by the same commands, without Synapse, on seeds 61521 to 61523. The machine's other 16 cores ran
[one room](#one-room) meanwhile: `everyday` beside the first, and the lighter `bulk` beside the second. The worst of three runs is shown. No answer was wrong.

| | `1604f12` | `first-version` |
|---|---|---|
| `everyday`: highest rate tried that held | 2,000/s; 2,500/s in two runs | 1,000/s |
| `everyday`: CPU for each event, and p99 to the reply, at 1,000/s | 3.2 ms, 41 ms | 5.3 ms, 104 ms |
| `bulk`: highest rate tried that held | 6,000/s; 8,000/s in two runs | 2,000/s |
| `bulk`: CPU for each event, and p99 to the reply, at 2,000/s | 0.53 ms, 67 ms | 0.80 ms, 144 ms |

At 2,000/s the first ratio to Synapse would be 250×.

The runs beside Synapse also timed [single requests](../docs/developers/simulator.md#single-requests-beside-synapse) on an idle server, with
`python -m sim compare --cores 8`. Times are medians, with the longest in brackets. This Synapse ran six times, and
shared its cores with its one client.

| | Cairn | `first-version` | Synapse | Cairn over Synapse |
|---|---|---|---|---|
| Send | 4.8 (7) ms | 7.6 (10) ms | 47 (64) ms | 10× |
| From a send to another member's `/sync` | 5.6 (51) ms | 5.4 (9) ms | 63 (86) ms | 11× |
| A new member's first `/sync` | 5.3 (27) ms | 6.8 (11) ms | 65 (125) ms | 12× |
| Scrollback, 50 messages | 3.7 (5) ms | 4.1 (6) ms | 26 (38) ms | 7× |
| A local user joins | 8.7 (89) ms | 11.5 (80) ms | 74 (131) ms | 8× |
| Another server joins | 32 (70) ms | 80 (138) ms | 109 (138) ms | 3× |
| Draining a late queue of 500 events | 0.29 s | 0.32 s | 27 s | 94× |
| Bytes on disk for a message, half of them encrypted | 348 | 348 | 3,580 | 10× |

[Capacity](../docs/capacity.md) has bytes and late queues at full size. [Endpoints](../docs/developers/endpoints.md) has the cost of every request.

## One room

One node at commit `1604f12`, on 16 cores of a 32-core AMD EPYC virtual machine whose other cores ran another benchmark. Three runs of each, on seeds 61521 to 61523.

```
python -m sim run WORKLOAD --rooms 1 --scale 0.001 --cores 10 --processes 6 --compact 10s --warmup 3 --rate RATE --seconds S --seed SEED
```

| Workload | Offered/s | Seconds | p99 to the reply in each run, ms | `/sync` p99 | The room's worker, cores | Limits |
|---|---|---|---|---|---|---|
| `bulk` | 3,000 | 90 | 156, 188, 159 | 186, 214, 190 | 0.78 to 0.85 | Held in all |
| `everyday` | 2,000 | 120 | 684, 225, 360 | 36,586, 251, 491 | 0.98 to 1.12, with its threads | **Held in one** |

No answer was wrong. In the first run of `everyday` members fell behind, and 244,000 deliveries were still due 15 s after its end. In the others everything was delivered.

A room's events are judged in order by one process, so more machines do not raise these rates. It takes about 0.27 ms for each in `bulk`. Local sends, receipts,
typing and smaller batches make that 0.5 ms in `everyday`, so 2,000/s fills it. [The journal](cheaper-events.md) has what was tried.

## Where the time goes

Checking an event's signature and hashes takes 83 µs, which would allow 12,000 events/s on a core. In the runs
above the whole node spent 9 times that in `bulk`. It spent 21 times that in `everyday`, where each event also
brings 2.5 EDUs and goes to 20 members, and the fronts take over half of the CPU.

Samples of the busiest workers in the profiled stages on [twelve machines](#twelve-machines), by `py-spy record --nonblocking` for 9 s.
Each column has 260 to 1,500 samples. This method [overstates](cheaper-events.md#wrong-guesses) system calls. `python -m sim.stacks` does the same on one machine.

| Fronts | `everyday` | `bulk` | Shard workers | `everyday` | `bulk` |
|---|---|---|---|---|---|
| The event loop and TLS | 24% | 27% | The event loop | 32% | 13% |
| Rooms' tails and `/sync` replies | 19% | 11% | Calls and pushes | 21% | 10% |
| Calls to shards, and their pushes | 11% | 14% | Commits, replay and sealing | 19% | 25% |
| HTTP and routing | 11% | 7% | Judging, storing and rendering events | 18% | 33% |
| Parsing and sorting transactions | 10% | 15% | The engine | 7% | 12% |
| Sending to other servers | 10% | 1% | The rest | 3% | 7% |
| Checking and making signatures | 8% | 22% | | | |
| The rest | 7% | 3% | | | |

On a busy room's worker the time is spread thinly. About half goes to judging, storing and rendering events, and
a tenth each to calls, to commits, and to cuts with sealing and snapshots. [The journal](one-busy-room.md)
has the profile. `python -m tests.rooms.room_benchmark busy` times that path alone.

An idle node on 4 cores uses a tenth of a core and 0.6 GB. In a cluster of twelve machines that holds 9,000 idle rooms, a node
uses 0.3 of a core, of which etcd takes 0.12. The leader's uses 0.8.

## Overload

[Overload](../docs/developers/overload.md) has the rules. Three nodes on three cores of an otherwise idle 32-core AMD EPYC virtual machine, commit `f2f03c0`.
Four such clusters ran at once, and ranges are over three runs. No load process passed half a core.

```
python -m sim run WORKLOAD --scale 0.01 --nodes 3 --cores 3 --processes 5 --warmup 2 --drain 100 --seconds S --rate ...
```

Capacity is the most that a separate cluster delivered in stages of 14 s, when offered 900 to 1,800/s of `everyday` or 2,000 to 5,000/s of `bulk`.
The overload lasted 15 s.

| Workload | Capacity/s | Offered/s | Delivered/s until the backlog had gone | Of capacity | Peak memory, capacity run / overload | Afterwards: offered/s, and p99 to the reply |
|---|---|---|---|---|---|---|
| `everyday` | 1,155 to 1,288 | 4,500 | 1,143 to 1,439 | 95 to 112% | 2.5 / 2.5 GB | 400: 134 to 214 ms |
| `bulk` | 3,073 to 3,846 | 12,000 | 2,973 to 3,654 | 87 to 99% | 2.6 / 2.8 GB | 1,500: 307 to 690 ms, over the limit |

Everything was delivered. A time limit ended one overload of `everyday` before its final audit; in the others no answer was wrong and no
request was retried. The latency limits hold only below capacity: `everyday` held at 400/s and not at 900/s, and `bulk` held at 2,000/s in two runs of three.

## Members who fall behind

Every member waits 32 s between syncs, and then fills the gaps from `/messages`. One node on a 32-core AMD EPYC virtual machine that ran nothing else,
at commit `5b460b6`, without compaction. Three runs, all of seed 1.

```
python -m sim run everyday --scale 0.05 --rate 2000 --sync-pause 32 --seconds 64 --warmup 0 --drain 50 \
    --cores 16 --processes 8 --setup-concurrency 24
```

| | Over the three runs |
|---|---|
| Filling one sync's gaps: median | 246 to 301 ms |
| The same: p99 | 2.0 to 3.4 s |
| Everyone's p99 to the reply meanwhile | 406 to 1,105 ms, over the limit |
| Deliveries to members still due when the drain ended | 30,000 to 76,000 |

No answer was wrong.

## Parked long-polls

`python -m tests.client.measure_parked`: 4,000 devices in five rooms each, on one front, over TLS. One run at commit `e1e352b`,
while other work kept the same machine busy. A cluster with 100,000 devices was not run.

| | |
|---|---|
| Memory for each device | 47 KiB |
| Connecting, and a first sync | 5.1 ms of CPU |
| Idle, with a reply every 30 s | 0.08 cores for all 4,000 |
| A reply with news, among many | 0.17 ms of CPU |

## Limits

- **No run of over five minutes was free of faults.** [Another entry](recovery-times.md#runs) has the longer ones.
- **If no server gives a missing parent,** nor the state at any of its descendants, those descendants wait.
- **`cairn compact` over all rooms** gives way to live events, so in the runs on twelve machines 9,000 rooms took 36 to 111 s.
- **Remote delivery stalled for 5 s** in two runs of early builds, which began seconds after the server started. The cause is unknown.
- The server speaks HTTP/1.1 only. Put a proxy in front of it for HTTP/2.

## One machine, twice during 0.4.0

Before [holds were shortened](holds-by-load.md#holding-only-where-it-saves-something), 2afe131 ran beside bcea580 by the manual's method, on seeds 71601 to 71603.

| | 0.3.1 | 2afe131 |
|---|---|---|
| `everyday`: highest rate that held, of 1,000 to 3,500/s | 2,000, 2,500, 2,500 | 3,000, 3,500, 3,500 |
| At 1,000/s: reply p50, ms | 11–14 | 6–7 |
| `/sync` p99 | 97–113 | 136–172 |
| Remote p99 | 970–1,040 | 124–198 |
| CPU for each event, ms | 2.9–3.4 | 2.9–3.0 |
| Memory, GB | 1.2 | 1.1 |
| `bulk`: highest rate that held, of 4,000 to 10,000/s | 6,000, 4,000, 4,000 | 6,000, 8,000, 8,000 |
| At 4,000/s: reply p99, ms | 81–113 | 87–90 |
| `/sync` p99 | 101–135 | 149–246 |

The manual's local sends are of that build, on seeds 71611 to 71613. On those its medians at 50/s with two fronts were 9 to 10 ms to a peer and 20 to 25 ms to `/sync`. An earlier comparison, of d0ac8f2, was on a quicker machine:
bcea580 held 2,000 to 3,500/s of `everyday` and 6,000 to 8,000/s of `bulk` there. d0ac8f2 held 2,500 to 3,500/s and 8,000 to 10,000/s, with a p99 to `/sync` of 472 to 532 ms at 1,000/s.

At 50/s with one front, the median to `/sync` was 33 ms in one earlier run, and is 69 to 99 ms in these three, against 259 to 267 for bcea580. We did not find whether the machine or a change made that difference.
Three overloaded stages of `bulk` ended with 94 to 217 deliveries outstanding after the drain: one of 2afe131, and two of bcea580.

A run of ten minutes after ten at 2,500/s on twelve machines, at b51b5f1, lost a machine to its host and gave no figures.

## 0.3.1 and 0.4.0 on twelve machines

The two releases took turns on the same machines, with `everyday`, a short warm-up and stages of 40 s. Ranges are over three runs each, on seeds 301 to 303.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| At 2,000/s: runs within the limits | Two | Three |
| Reply p50, ms | 66–75 | 33–38 |
| Reply p99 | 208–259 | 92–114 |
| `/sync` p99 | 612–684 | 625–670 |
| Median to a remote server | 878–923 | 432–491 |
| Busy cores | 29.0–30.1 | 24.6–25.8 |
| Of those: shard workers, supervisors and etcd | 12.6–12.8 | 9.6–10.3 |
| Of those: fronts | 8.3–8.7 | 6.8–7.2 |
| Memory, GB | 19.5–20.2 | 12.1–12.6 |
| At 5,000/s, which neither holds: readable/s | 4,188–4,801 | 4,841–4,880 |
| Reply p50, ms | 244–346 | 68–80 |
| Reply p99, s | 4.3–14.6 | 2.0–4.7 |

## 0.3.1 and 0.4.0 on one machine

One node on 8 cores of a 32-core AMD EPYC virtual machine that ran nothing else. The releases took turns, three times each, with new seeds. Each used its own simulator and the Python that its
installer chose, which for 0.3.1 is about a tenth slower.

```
python -m sim run WORKLOAD --scale 0.001 --cores 8 --processes 6 --compact 10s --seconds 12 --warmup 2 --drain 3 --rate RATE ...
```

| | 0.3.1 | 0.4.0 |
|---|---|---|
| `everyday`: highest rate that held, of 1,000 to 3,500/s | 2,000, 3,500, 3,500 | 3,500, 3,500, 3,500 |
| At 1,000/s: reply p50, ms | 11–14 | 6 |
| `/sync` p50 | 44–47 | 34–39 |
| `/sync` p99 | 99–120 | 76–92 |
| Remote p99 | 904–1,040 | 162–310 |
| CPU for each event, ms | 2.9–3.4 | 3.0–3.3 |
| Memory, GB | 1.2 | 1.1 |
| At 2,000/s: **`/sync` p50**, ms | **47–53** | **60–68** |
| `/sync` p99 | 106–131 | 122–139 |
| `bulk`: highest rate that held, of 4,000 to 10,000/s | 6,000, 6,000, 8,000 | 10,000, 10,000, 8,000 |
| At 4,000/s: reply p99, ms | 70–89 | 67–76 |
| `/sync` p50 | 45–49 | 47–57 |
| `/sync` p99 | 102–113 | 101–111 |

No higher rates were offered. As the machine fills, fronts [answer in rounds](../docs/sync.md#holding-replies-under-load): from 2,000/s of `everyday` and in `bulk`, the median to `/sync` is up to about 20 ms later than in 0.3.1.
