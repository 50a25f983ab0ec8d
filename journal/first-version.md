# The first version, beside Synapse

The tag `first-version` is commit `414982f97c04`: the first that ran both workloads with every part in
place, before any work on speed.

## Method

A 32-core AMD EPYC virtual machine that ran nothing but these measurements, with Debian's Python 3.11
(a PGO build) for both servers. Each server had 8 cores of its own and its load had others. They ran at
the same time, so they shared the disk and the memory bus. Synapse 1.167 had 13 workers, PostgreSQL 15,
Redis and nginx, with presence off; Cairn had presence on and was being compacted. Three runs, a new seed
each, driven by the simulator of commit `fe42811`:

```
python -m sim run everyday --scale 0.001 --cores 8 --processes 6 --compact 10s --seconds 7 \
    --warmup 2 --drain 2 --rate 1000 --rate 1500 --rate 2000 --rate 2500 --rate 3000 --program OLD/bin/cairn
python -m sim run everyday --scale 0.001 --cores 8 --processes 2 --target synapse --seconds 13 \
    --warmup 2 --drain 8 --rate 8 --rate 12 --rate 16 --rate 24
```

`bulk` was offered to Cairn at 2,000 to 8,000/s for 7 s each. Synapse's `bulk` (25 and 50/s, 22 s each)
ran in the alternate runs on the same machine. The world is the smallest one, 12 rooms, because Synapse
takes too long to set up a larger. The stages are short, so they say nothing of slow drift.

## Figures

| | First version, three runs | Synapse, three runs |
|---|---|---|
| `everyday`: highest rate tried that held the limits | 1,000, 1,000, 1,000 | 12, none of those tried, 8 |
| `everyday`: most readable in a stage that delivered everything | 1,348, 1,330, 1,134 | 20, 20, 22 |
| `everyday`: CPU for each event | 5.9, 5.4, 4.7 ms at 1,000/s | 358, 329 ms at 24/s (two runs) |
| `bulk`: highest rate tried that held the limits | 4,000, 2,000, 2,000 | None of those tried |
| `bulk`: most readable in a stage that delivered everything | 3,949, 3,975, 4,161 | 21, 18, 22 |
| `bulk`: CPU for each event | 0.77, 0.80, 0.66 ms at 2,000/s | 156, 154, 135 ms at 25/s |

Each ratio is Cairn's worst run over Synapse's best:

| What is compared | `everyday` | `bulk` |
|---|---|---|
| Rate within the latency limits | 83× | Synapse has none |
| Rate of readable events, whatever the latency | 52× | 181× |
| CPU for each event, each server near its own capacity | 55× | 169× |

Synapse was still delivering everything at 24/s of `everyday`, so its readable rate may be a little
higher. At 50/s of `bulk` it lost events and gave some twice, in all three runs.

## What it showed

- **One room's worker is the limit.** The busiest of 12 rooms has a third of the traffic. Past its
  capacity forks grow longer and each event costs more, so the rate fell as the load rose.
- **The fronts cost more than the shards,** 2.8 cores against 1.2 at 1,000/s. Most of that was hand-offs
  between threads and small messages: see [cheaper-fronts.md](cheaper-fronts.md).
- **One run gave wrong answers,** in two stages of overload: 456 deliveries of a child before its parent.
  We blamed the scripted servers for forgetting parents. [That was wrong](gaps-side-by-side.md#children-before-their-parents):
  the likely cause is that `--compact 10s` overtook slow readers, though that is not proven for this run.
