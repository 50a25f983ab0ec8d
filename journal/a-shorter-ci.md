# A shorter CI

## The problem

The 6,700 tests took 37 minutes on 32 cores, with the machine half idle. In a sample, starting servers took 59% of the CPU. The aim was 20 minutes, with no retries and no test eased.

All figures here are from four cores of a machine whose other cores were busy.

## Using less CPU

A random sample of 32 tests, most with servers of their own, went from 219 CPU seconds to 153, before the last two rows below. The sample was run once each way.

| Change | Gain |
|---|---|
| One thread for OpenBLAS | Importing numpy started a thread for each core, and each spun for about 0.13 s. That was 0.4 s for every command on four cores, and grows with the cores. A review on one core could not see it |
| Commands import no code for shards, and collect no garbage while importing or at exit | With the row above, importing `cairn status` fell from 0.98 s to 0.27 s |
| Checking settings imports only the tables that are given | From 0.66 s to 0.18 s for each `cairn up`. It costs a list, in `node/sections.py`, which a test keeps whole |
| The rig reads "Cairn is ready" from the log, and otherwise follows one `cairn status --watch` | `cairn status` fell from 17.5 s of the sample to 0.3 s |
| Bytecode is written even where the environment forbids it, and pytest freezes what it has collected | Collecting the suite fell from 29 s to 8 s, in each worker |
| No collection before workers are forked | 0.2 s of each node's start. It freed 3,000 of 595,000 blocks |
| The rig looks for a server's processes once, and not at every poll | About 0.35 s of each start |

| Not done | Why |
|---|---|
| Forking workers from a process that has imported | It was done already. Forking nodes from `cairn up` would save 0.25 s each, and they would no longer start as they do by hand |
| Importing aiohttp, Pillow and Authlib on first use | About 0.25 s for each node, but workers would not share them, and a request would wait for the import |
| Cheaper empty shards | The profile is flat, and the largest part is syncing each shard's first fragments |
| A ready-made database for Synapse | Its second start takes 1.76 s, against 1.91 s for the first |

## Planning better

- **A batch was charged for a start for each of its tests.** An unmeasured test ran alone, so each recorded its file's start. Once together again, 30 such tests were given 12 cores, where they use about two. A batch is now charged once, and unmeasured tests stay with their file.
- **Killed processes were not counted.** The first fix read the CPU before each teardown. That was a wrong guess: trials kill nodes all the way through, and two of them recorded 425 s of 817. Each worker now runs under a small process that adopts orphans, and the same two recorded 974 s of 980.
  The worker could adopt them itself, but it cannot tell them from children that a test means to wait for.
- **Headroom** fell from 2 to 1.15, and the least share from 1⅓ cores to ½. Trials that time a cluster run first and together, at 1.5. `nice` would not protect them, since Linux shares cores among sessions and each node leads one.
  One trial measured 2.67 cores where the table had 1.82, so the 13 long trials of faults were scaled by that until the next recording.

Two samples of about 3% of the suite passed, 543 tests in all, the second with four cores 84% busy. Their tests took 83% and 94% of the recorded time, and two thirds of the recorded CPU.
With every test but the trials scaled so, the real scheduler on a simulated clock gives 16.3 minutes. It gives 16.9 with a least share of ⅔, and 15.9 with a headroom of 1.1, which leaves the machine nearly 90% busy.
A third sample, of 250 tests with orphans counted and more clusters, passed too with the cores 85% busy, but used 91% of the recorded CPU. So those times may be a minute or two too low.

Before the tests, a fresh clone took 135 s to install and check. With the steps side by side, and bytecode compiled on all cores, it took 78 s. Installing the previous release has since been added.

## One pair of waiting functions

`basics.until` still returns a false result when its time is up. Of its 290 calls, 265 are inside `assert` or `need`. The other 25 keep the result, expect a timeout, or are followed by a check of their own, with few exceptions. The scripts that reproduce old bugs import it too, so it was left as it is.

## Whole runs

| Commit | Beside it | Outcome |
|---|---|---|
| 998e4a0f, on 28 cores | Other work, at loads of 180 to 280 | 36 minutes. Six failed: two for real, and four by races. Each was mended |
| bed4927a, in a fresh clone, with `--record` | Little | 20 min 32 s, of which the tests took 18 min 49 s. 7,119 passed, with 15 expected failures and 3 skipped |
