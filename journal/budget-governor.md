# The budget governor

**Problem.** No sample of the disks may pass the budget, and yet as much history as fits must stay.
A cut cannot be undone, and its effect reaches the disk seconds later, through merges and snapshots.

| Option | Verdict |
|---|---|
| Count logical bytes and multiply | Reasoned only. It misses the log, block rounding, engine waste and narrow stripes, which is where surprises come from |
| Give each shard an equal share | Reasoned only. Under Zipf traffic, busy rooms would keep hours of history and quiet ones years |
| Measure the disks, and pick one cut-off time for all rooms | Chosen |

Each room reports up to 64 evenly spaced arrival times, so choosing the cut-off reads a few rows a
room and no bodies. The governor keeps no state that matters: any front can take over, and two at
once only repeat a cut.

## What failed

The test fills a server with 400 MB of messages and lowers the budget to 60 MB.

| Version | Messages kept |
|---|---|
| Free the whole measured excess, rest 3 s, repeat | 1.3 MB |
| Wait until the disk stops falling, and take a large excess by halves | 17 MB |
| Also cap the embedded log's WAL at 4 MB, down from 16 | Over the test's bar of 20 MB |

The wrong guess was that a fixed rest would let the space come back. On a busy machine it did not,
the second round saw nearly the same excess against far fewer messages, and it took them all. The
budget was met, so a test of the upper bound alone would have passed. The test for "keeps what fits"
is the one that matters.

With a 60 MB budget the log's own share capped writes at about 2 MB/s, because records waited 1.5 s
for the standby before they were trimmed. A crowded log is now trimmed at once, and the standby reads
the vault instead.

## Feedback alone overshoots

Later speed work let a 60 MB server take about 15 MB/s. Samples then reached 61 to 63 MB in three runs
of three on a busy machine. The governor needs a second or two to see growth and have writes held, and
it judged growth by the last five seconds, which is zero just when held writers are let go. Two changes
went in together, and were not measured apart: under a budget of 1 GB the fronts admit 4% of it a
second, and the governor plans for the recent peak of growth. Pacing the commits instead was also built
(46ecaba), and dropped without a comparison, because it delays reads too.

At that rate one second of arrivals was a quarter of the budget, so a single cut-off time was too coarse,
and kept 19.7 MB. The last second of a cut is now taken room by room.

## Twelve nodes kept only 56% of what fits

On 12 nodes at the least budget, 4.8 GB, a flood left 56% of the space in use once it had ended. Three things
added up. They were changed together, and floods of ten and of two budgets then left 80% and 90%. Those had 12 shards and 24 rooms, where
the first had 48 of each.

| Cause | Change |
|---|---|
| The governor freed ahead for eight seconds of peak growth, up to a quarter of the space. When a flood ends, that growth never comes | It frees for what is on disk. Holding writes is what keeps the budget, and it loses nothing. So freeing comes early only where writes would else be held |
| Hot rows, segments and engine buffers were shares of the budget, though 85% of that was the log's. History was cut for scratch space that was gone at rest | They are shares of what the log leaves |
| etcd made a snapshot every 1,000 commits, and can delete a write-ahead file only behind one. The logs reached 3.8 GB | At the least budget it makes one every 50. The reserve fell from 340 to 280 MB a node, which doubles the space for data |

The rest of the reserve cannot go. etcd allocates files of 64 MB ahead of use, a size that no flag sets, and holds three
just after it starts a new one. Punching holes in their unused ends was only reasoned about: it races with etcd's own
writes, and a sample could still fall between the allocation and the hole.

Filling a cluster to 6.7 budgets showed another fault. After the budget was raised, 12 nodes took under 2 GB of log in 12 minutes.
We blamed the busy machine, until we saw it idle with the disks not growing. Writers called the log crowded by the
allowance that they had started with, while etcd was compacted early only by the new one. So they waited for the
compaction that comes every 20 s.

## The log outgrew its reserve

A faster flood, on 24 cores at 1604f12, reached 98.8% of the least budget within two budgets of traffic, where earlier ones had stopped at 94%. No sample was over. Sampling each directory showed members' logs at
up to 299 MB, against a reserve of 280: three write-ahead files, and a database of about 100 MB. All twelve start a new file at the same entry, so they peak together, and reached 3.5 GB.
With the data at the level where writes are held, that would have been up to 4.9 GB of 4.8.

We first suspected [dead rows that wait](rewriting-what-was-about-to-die.md), but by arithmetic they are at most 1.2% of this budget.

| Option | Verdict |
|---|---|
| Reserve the log's present size and a margin | Already done. It misses a peak that comes 64 MB at a time and is gone within a second |
| Remember each log's recent peak | Reasoned only. The first peak is still unforeseen, and the space for data would move with the load |
| **Reserve 300 MB** | Chosen. At the least budget it costs a sixth of the space for data, and above about 10 GB a node nothing |

Two budgets then peaked at 94.6%. That is one run, beside other work, and its flood was about a tenth slower.

## Cuts through a burst

A shrink from 400 MB to a room of 32 once kept 18 MB of messages, where it usually keeps 25 to 28. We first suspected swollen engines. But what was left had arrived within about two seconds,
and a cut takes whole seconds, while the plan counted only the stretches that ended in them. In a model of seven such rooms a cut took up to 12% of all messages more than it meant to.
The plan now counts the rest of the second, and stops at the nearer step. The model's worst case is under 4%. That this was the cause of the one failure is inferred, as we could not repeat it in nine runs.
