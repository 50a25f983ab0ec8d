# What the correctness fixes cost

`cc05458` is 74 commits after `1d82e6c`. On `everyday`, its median CPU for each event is 2% higher at 500/s and 1% higher at 1,000/s,
which is less than either commit varies between runs. **The local joins of the set-up took about 30% longer**, and there the ranges do not overlap.

The commits took turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else, with Debian's Python 3.11.2.
Three nodes shared 12 cores, and the load had the rest. Each commit used its own simulator, on a world of 180 rooms, 1,200 members and 60 remote servers.

```
scripts/install test && scripts/install-etcd && . .venv/bin/activate
python -m sim run everyday --nodes 3 --shards 12 --scale 0.02 --cores 12 --processes 6 \
    --set processes.fronts=2 --set processes.shard_workers=2 --compact 10s --warmup 3 --drain 6 \
    --seconds 30 --rate 500 --rate 1000 --seed 1 >out.json
python -m sim.summary <out.json
```

## Every run

Runs are numbered in the order in which they ran. Every stage held the limits, and no answer was wrong. Latencies are p50 / p99 in ms.

| Offered/s | Commit | Run | CPU for each event, ms | Reply | `/sync` | Remote server |
|---|---|---|---|---|---|---|
| 500 | `1d82e6c` | 1 | 9.16 | 10 / 28 | 36 / 98 | 85 / 196 |
| | | 3 | 8.72 | 10 / 23 | 31 / 70 | 81 / 196 |
| | | 5 | 8.52 | 9 / 20 | 29 / 68 | 67 / 165 |
| | `cc05458` | 2 | 9.12 | 10 / 26 | 39 / 77 | 84 / 264 |
| | | 4 | 8.91 | 9 / 23 | 33 / 70 | 88 / 210 |
| | | 6 | 8.63 | 8 / 22 | 30 / 69 | 68 / 174 |
| 1,000 | `1d82e6c` | 1 | 5.50 | 14 / 37 | 79 / 164 | 151 / 852 |
| | | 3 | 5.29 | 13 / 31 | 67 / 134 | 144 / 506 |
| | | 5 | 5.09 | 11 / 28 | 60 / 108 | 114 / 326 |
| | `cc05458` | 2 | 5.39 | 14 / 36 | 71 / 142 | 124 / 733 |
| | | 4 | 5.33 | 13 / 34 | 73 / 146 | 159 / 786 |
| | | 6 | 5.02 | 12 / 31 | 54 / 103 | 108 / 414 |

In the set-up, the first load process's 1,000 local joins took 4.9, 5.0 and 4.1 s on `1d82e6c`, and 6.4, 6.5 and 6.1 s on `cc05458`. The cause was not looked for.

## At 1e75615

The same command, with three runs each in turn. At 1,000/s the median CPU for each event is 6% higher, and the ranges just miss each other.

| | `1d82e6c` | `1e75615` |
|---|---|---|
| CPU for each event at 500/s, ms | 8.93, 8.28, 8.84 | 8.62, 8.75, 9.16 |
| The same at 1,000/s | 4.95, 5.14, 5.24 | 5.25, 5.44, 5.48 |
| Reply at 1,000/s | 11 / 30, 13 / 32, 13 / 32 | 12 / 31, 13 / 35, 14 / 35 |
| `/sync` at 1,000/s | 53 / 99, 61 / 115, 70 / 125 | 70 / 135, 74 / 165, 78 / 175 |
| Remote server at 1,000/s | 107 / 486, 146 / 625, 116 / 827 | 182 / 914, 196 / 904, 182 / 690 |
| 1,000 local joins, s | 4.6, 4.2, 4.5 | 6.6, 6.3, 7.0 |

## At 9d28b31

The same command, three runs each in turn. **At 1,000/s the median CPU for each event is 7% higher, the p99 of `/sync` 75% higher, and joins take half as long again.** Every stage held the limits, and every answer was right.

| | `1d82e6c` | `9d28b31` |
|---|---|---|
| CPU for each event at 500/s, ms | 8.62, 8.09, 8.23 | 8.62, 8.80, 8.92 |
| The same at 1,000/s | 4.97, 4.82, 4.90 | 5.25, 5.27, 5.13 |
| Reply at 1,000/s | 11 / 27, 11 / 30, 10 / 25 | 12 / 33, 12 / 35, 10 / 31 |
| `/sync` at 1,000/s | 53 / 102, 49 / 96, 49 / 92 | 70 / 168, 70 / 172, 58 / 138 |
| Remote server at 1,000/s | 139 / 386, 141 / 663, 118 / 375 | 184 / 663, 146 / 375, 156 / 410 |
| 1,000 local joins, s | 4.6, 4.2, 4.3 | 6.4, 6.7, 6.6 |

An earlier set was worse. The virtual machine's host was busy after its first pair, which is why the set was repeated. Every answer was right there too.

| | `1d82e6c` | `9d28b31` |
|---|---|---|
| Time that its cores waited for the host's, s | 1, 64, 189 | 0, 760, 270 |
| Held at 500/s; at 1,000/s | All three; all three | **Two; one** |
| CPU for each event at 500/s, ms | 8.54, 8.34, 8.90 | 9.07, 10.42, 10.27 |
| The same at 1,000/s | 5.01, 5.30, 5.92 | 5.40, 6.12, 6.02 |
| Reply at 1,000/s | 11 / 30, 14 / 115, 33 / 225 | 13 / 36, 256 / 1,061, 37 / 289 |
| `/sync` at 1,000/s | 56 / 107, 66 / 264, 144 / 390 | 76 / 186, 402 / 1,750, 144 / 449 |
| Remote server at 1,000/s | 114 / 650, 152 / 733, 188 / 990 | 186 / 960, 697 / 1,665, 292 / 980 |
| 1,000 local joins, s | 4.7, 4.1, 4.9 | 6.5, 17.7, 9.9 |

Disk was not measured. What single fixes cost in disk and availability is in their files in [bugs/](bugs/).

## What the figures cannot show

- **A cost of a few percent.** Both commits got 6 to 9% cheaper from their first run to their last. `cc05458` always ran second, so that drift favours it.
- **A change in the tail.** At 1,000/s the median of the p99s to a remote server rose from 506 to 733 ms, but the older commit alone ranges from 326 to 852.
- **The highest rate that holds.** No worker took more than half a core. Fronts [answer in rounds](../docs/sync.md#holding-replies-under-load) under load, so dearer work can appear as fewer syncs instead of more CPU.
- **Other conditions.** There was one seed, a minute of load, no network between the nodes and no node fault. `bulk` and sliding sync were not run.

## From 0.5.0 to 2885d0ef

The same command, with stages of 20 s, a third at 2,000/s, and seed 9101. The host took CPU from every run but the first of 0.5.0, so **no cost is shown**. Every answer was right.

| | `da98e64b` | `2885d0ef` |
|---|---|---|
| Time that its cores waited for the host's, s | 0, 170, 109 | 141, 148, 58 |
| CPU for each event at 500/s, ms | 8.64, 9.68, 9.11 | 8.46, 9.98, 9.12 |
| The same at 1,000/s | 5.22, 5.81, 5.31 | 5.73, 5.95, 5.39 |
| The same at 2,000/s | 3.33, 3.80, 3.44 | 3.87, 3.81, 3.50 |
| Reply p99 at 2,000/s | 104, 383, 98 | 657, 159, 79 |
| 704 local joins, s | 4.7, 6.4, 5.2 | 4.6, 6.2, 6.4 |
