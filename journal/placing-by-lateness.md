# Placing shards by how late a worker is

**Problem.** Each worker had an equal number of shards. But the busiest room is a tenth of all traffic, and the
machines that we were lent differed in speed by up to 2.4 times. At `everyday` 2,000/s the busiest room's worker used
0.5 to 0.7 of a core and its loop ran 10 ms late, while most used 0.2 and were on time. Those few workers set the 99th percentile.

| Option | Trouble |
|---|---|
| Weigh each shard by its CPU, and even out the sums (reasoned) | Blind to a slow or crowded machine. With even traffic, noise in the weights would keep shards moving, and a move pauses a shard for about half a second |
| **A worker whose loop is much later than most lowers its own quota** | It reacts only after the harm has begun |

**Choice.** The second (`cluster/strain.py`). Lateness is what users feel, whatever causes it, and it is zero on a
cluster that is coping, so nothing moves there. The lightest shard leaves first, and the busy room keeps its warm
caches. A worker's last shard leaves only if the machine is slow or crowded: one that would fill any worker would otherwise
tour the cluster for ever. When all workers are late, none is later than most, so overload moves nothing.

**What went wrong.**

- Shards first went to the emptiest worker, which had to restore them from the vault, at the worst moment. In one run at
  20,000 `bulk` events/s, restores and replays were the longest stalls (121 and 167 ms). They now go to their warm standby where that is fit.
- The first rule waited 6 s. Neighbours on the hosts came and went about that fast, and the one stage in which it moved
  shards had the worst p99 of seven (1,462 ms, though the scribe was also off). It waits 8 s now, which is still a guess.
- The leader's machine does not look late until every commit in the cluster is slow, and then every worker is. So that
  case is a rule of its own. Together with more groups in flight, it cut the median commit at 20,000/s from 87 ms to 25 (see [the scribe](one-scribe.md)).

We could not measure the gain from shedding alone: the noise between stages was as large as any effect.
