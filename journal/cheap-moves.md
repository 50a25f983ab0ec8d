# Cheap moves

**Problem.** With twelve nodes moving to twelve at 500/s on one busy machine, `cairn move start` neither ended nor was refused. Seven to seven at 400/s on four cores did the same, and was profiled.

| Finding | Change |
|---|---|
| An owner forgot a record 1.5 s after it could be archived. A slower round read it from the vault, or found only a newer snapshot, loaded that and verified the shard again. So lateness made work | Owners keep up to 8 MiB of records for a reader, in memory |
| Each shard read two members of the old log in every round, even when idle | It asks only the owner |
| The new cluster copied every segment and snapshot, though its own log had the same records | It takes up a manifest once a minute, or when its log needs room |
| Verifying read the new log once for each page, and got one page a round from a starved owner | It uses the records at hand, and a call is limited by CPU time |
| Each claim of space could have every node walk its disk, four times a second | Every 3 s while there is ample room |
| A waiting command spent half of its time asking for the status, which surveys every shard | A fifth |
| A cutover sent all the old cluster's records through etcd at once, for a minute, even if it was then refused. After 4 s every front also polled the new cluster | Only once the new cluster is ready. The fronts together ask as often as one |
| A shard that was rebuilt again and again counted its pages again, which passed for progress | Only its best pass counts, so the command gives up |
| The copy gave way only by its rate in bytes, which small blobs never reach | While calls in the old cluster are late, it rests four times as long as it works |

These were not measured apart.

**Options that lost,** all reasoned. A lower CPU priority for the standby: an unprivileged process cannot raise it again at the handover. Stopping the copy while requests are late: an overloaded cluster could then never move to a larger one.
Having owners push records: a worker's calls in one round already share a frame, and a pull needs no flow control.

## Figures

All on four cores of a busy machine. First, the cores that a caught-up move adds to three nodes and an idle standby of three, with 48 shards. Once each: two further runs overlapped, and are left out.

| | Before | Now |
|---|---|---|
| Idle | 0.21 | 0.09 |
| 100 sends a second | 0.31 | 0.14 |

Then `python -m sim.promises local --seed 605 --scale 0.01 --rate 20 --no-write-off --fault move+kill-minority`, once each. The cores were full in every run.

| Nodes a side, `--everyday` | Before | Now |
|---|---|---|
| 5, 100 | Moved. `start` took 28 s, and the longest wait at the cutover was 26 s | Moved, in 37 s and with 26 s. All promises held |
| 5, 250 | Not run | All shards verified, and `start` returned. The copy stayed 13 to 55 s behind, and the run was stopped during its first cutover. That led to copying 16 blobs at once instead of 4 |
| 7, 400 | `start` had not ended after 300 s | 34 of 48 shards verified after a minute, where before it was 32 after two. Stopped, with no verdict |
| 3, 300, with `--press` and a continuous backup, after `kill-minority`, `erase` and `kill-all` | Not run | Moved 125 MB at the first cutover. The median send took 0.3 to 0.9 s during the copy, and 0.4 to 0.5 s just before. **Failed `answers`:** events of the load that were due during `kill-all`, before the move, waited up to 327 s. **Failed `timelines`,** with examples from one room whose pushes were a minute late. Neither cause was found |

So no run here shows a move that ends now and did not before, and twelve to twelve has yet to be run.
At 250/s and over, the old cluster and the load nearly filled the cores by themselves. Linux also gives each session an equal share, so the whole standby got under one core, most of which its heartbeats and probes take.

**The cutover of 92.9 s** in [an earlier run](runs-under-faults.md) was four idle long-polls of the load. They were opened 108 s before that cutover, and ended about 30 s after a storm of kills had. The longest other wait was 20 s.
The record does not show attempts, but by reading, the load repeated each with its whole timeout after every kill, and the checker excused only one timeout.

## What no design avoids

The new cluster must store every write that the old one acknowledges, which takes CPU. If both run on cores that serving already fills, each moment of that is taken from serving, and a copy that takes none never ends.
The best is to take little, less still while requests are late, and to refuse a cutover meanwhile. `tests/move/test_copy_gives_way.py` and `tests/move/test_a_slow_cutover_is_refused.py` assert that.

**A second reader, a model, checked this.** It proves that a copy costs something, and not that this one takes little. So the limit stays, and `copy-slows-serving` is a known issue again.
Three nodes and a standby of three shared one core of a busy machine, with 160 MB to copy and 1,200 writers who each wait for their reply. Once each:

| | Sends a second, before and during | Longest send during it | `start` ended after |
|---|---|---|---|
| No move | 165, 224 | 22 s | |
| As built, beside that run | 171, 72 | 63 s | 97 s |
| As built, earlier | 126, 52 | 78 s | 115 s |
| With no giving way, beside that run | 106, 47 | 94 s | 99 s |

The copy did note lateness, and ended, but these runs show no gain from giving way beyond the noise. On single nodes with 300 writers, sends took up to 5 s and no lateness was noted at all:
the signal times a call to a worker, and not the members' requests. Giving way also leaves alone the standby's work of loading its engines, which was not measured apart.

## Resting more

CPU was then counted by process in the same test, once. The idle standby took 27% of the core, and 46% during a copy of 95 s, in which sends fell from 217 a second to 56.
Each of three workers copies four blobs at once, and each of those rests by itself, so some step is nearly always running.

[A patch](copy-rests-that-add-up.patch) adds up a worker's rests, and also takes a busy front with a write over 2 s old for lateness. **It lost:** `start` had not ended after 300 s, and early on estimated up to an hour.
A step's time is mostly waiting, which is a poor measure of its cost. A rest by the CPU that a step takes in both clusters has not been tried.
The patch's new sign of lateness was also run alone, once, without its change to `blob_copy.py`. Sends fell from 184 a second to 108, the longest took 43 s instead of 88, and the copy took 204 s.
That is promising, but is not in the product: it is one run, and a copy that takes twice as long has not been tried under the promise checker.

## The new sign of lateness lost too

It was tried again, read from the front's oldest open write, on one core of a busy machine. `start` was given 600 s instead of 300 in the last two runs, to see it end.

| In order | Sends a second, before and during | Longest send during it | `start` ended after |
|---|---|---|---|
| With the sign | 42, and stopped, as other work starved its clients | | |
| With the sign | 85, not known | | Not in 300 s |
| As built | 303, 131 | 39 s | 97 s |
| With the sign | 420, 103 | 69 s | 469 s |
| With the sign | 164, about 104 | | Stopped after 135 s |

The rate before a move varied fivefold, so the shares of sends say little. But no copy was as quick with the sign, and the test never passed. It stays out of the product, and `copy-slows-serving` stays open.

In samples of 10 s the standby took 31 to 48% of the core with the sign, and 42 to 43% without. Its etcd alone took 12 to 18%. So most of its cost seems to go by time and not by bytes, and resting only makes that last longer.
Making an idle and a following standby cheaper has not been tried.

In two later runs of the test on a busy machine, one before and one after [places by party](held-for-a-party.md), `start` had not ended after 300 s. The test then breaks, instead of failing as expected.
