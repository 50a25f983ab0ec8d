# Taking work off the owner's loop

**Problem.** One room took at most 3,100/s of `everyday` and 5,700/s of `bulk`. On twelve machines `bulk` had a p99 of 2.3 s at 10,000/s, and the shard workers
went from 6.0 to 8.7 cores in twenty minutes. We believed that the busiest room filled its worker.

**Outcome.** Reading rows back and looking for anchors take about an eighth less of the loop, and RocksDB's threads less than half of what they did.
**Every target is still missed,** and twenty minutes of `bulk` on twelve machines were not run again.

Shares are of the CPU time of a worker's Python thread, sampled every 2 ms. Unless it says otherwise a figure is from one run, on a crowded machine.

## What we changed

One room is `bulk --rooms 1 --scale 0.001 --compact 10s`, after 100 s before the changes and after 30 s with them. Many rooms is `bulk --scale 0.05 --shards 4 --compact 60s --rate 1300`, after three minutes.

| Change | Work | One room | Many rooms |
|---|---|---|---|
| 1. A new event is known by its depth | Looking for its anchor | 6.9% → 1.6% | 4.8% → 1.1% |
| 2. The packer reads large snapshots from RocksDB's files | Reading and encoding them | 5.2% → under 0.5% | 4.5% → under 0.6% |
| 3. Hot rows go to the packer as the engine gives them | Sealing | 5.0% → 3.6 to 3.9% | 3.5% → 2.7% |
| 4. A record says how far back its oldest parent lies | A cut's boundary layer | | 5.7% → 4.1% |
| 5. No compaction for deletions' sake, where disk is plentiful | RocksDB's threads | | 3.1% → 1.3% of a core for each 1,000/s. See below |

1. An ID that is a hash covers the depth, so an event deeper than all that its room has stored is new. [The straight pass](one-straight-pass.md#wrong-guesses) had left this for want
   of the greatest depth. The head now has it. Rooms from older releases do not, and go on looking. In a young room the change gains nothing: 344,800 instructions an event became 344,300.
2. rocksdict keeps the interpreter's lock while it scans or writes, so a thread is no use. The files trail the engine, and a snapshot waits for them. A forced flush was only reasoned about:
   it would more than double the flushes. SQLite, small snapshots and urgent ones are read on the loop, as before.
4. Only the few events that reach behind a cut have their bodies read. Their 64 records still are.

## One room, on a running server

2013b56 and dca0652 took turns three times on a quiet machine, by [the manual's command](../docs/performance.md#one-room). The later commit has other work too, on messages and on `/sync`.

| | Before | After |
|---|---|---|
| `bulk` at 4,000/s: the worker's cores | 0.90, 0.89, 0.84 | 0.80, 0.72, 0.74 |
| The same: reply p99, ms | 357, 383, 320 | 267, 232, 257 |
| `bulk` at 6,000/s: readable a second | 4,894, 4,877, 4,640 | 5,283, 5,143, 5,242 |
| `everyday` at 2,500/s: the worker's cores | 1.00, 0.97, 0.91 | 0.90, 0.85, 0.86 |
| The same: runs within the limits | One | Three |
| `everyday` at 3,500/s: readable a second | 2,933, 2,810, 2,644 | 2,552, 2,849, 2,771 |

So `bulk` gained 8%, and **the most that `everyday` delivers did not rise.** There the generator's busiest process takes 0.9 of a core and is up to 0.5 s late, so it may be part of the limit.
Two earlier comparisons, of 7b58f78 and 50c5a96 with stages of 12 and 20 s, were noisier. Their medians gained 4% and 10% in `bulk`. In `everyday` they gained 15% and nothing, and no run of 50c5a96 held 2,500/s.

## What grew with time was RocksDB's threads

On twelve machines, with changes 1 to 4, we ran `bulk` at 10,000/s for six minutes and read each thread's CPU every 30 s. From the second minute on the loops stayed at
31 to 59% of a core. RocksDB's compactions went from under 5% to 4 to 24%, and were still rising. Nearly every new file has enough of sealing's deletions to be compacted at once, and so is each
file that this makes, down to the last level. The cost therefore follows the size of the engine.

`python -m tests.storage.measure_compaction` plays such a worker's rows. In percent of a core:

| Minutes | 0-5 | 5-10 | 15-20 | 55-60 | Scans, at 15-20 |
|---|---|---|---|---|---|
| Compact for deletions | 4.9 | 6.1 | 6.6 | 8.6 | 0.39 |
| **Do not** | 1.9 | 2.5 | 3.0 | 3.9 | 0.84 |
| Do not, with universal compaction | 2.1 | 2.1 | 2.2 | | 0.86 |
| Do not, with files a quarter as large | 2.3 | 2.6 | 3.2 | | 0.76 |

The column for the hour is from a second run. What growth is left from minute 10 to 60 is 1.5% of a core, where it was 2.8%; on the real machines the threads cost about twice what they do here.
Universal compaction can need twice the engine's size in disk, which is too much for the last 0.8%. Real servers side by side agreed. In `bulk` the threads took 7.3 s against 3.0, and scans went from 18 to 21 µs an event.
In `everyday`, whose queues leave more deleted rows to cross, they took 5.7 s against 3.4, and scans went from 41 to 48 µs of 1,370. An engine with less than 256 MB keeps the old rule.

A second rule would have made a step in the cost at about 290 MB: a busy engine was compacted whole once its files took a quarter of its allowance. It now waits until they have *grown* by a quarter. This one was only reasoned about.

## On twelve machines the busiest worker is not full

In that run the busiest room's worker took up to 1,650 events/s with 55% of a core. One with 330 events/s took 32%. So about a quarter of a core is spent on frames, TLS and rounds whatever the rate.

The p99 was 2.1 s in the first 100 s, while shards moved to where their load belonged, the busiest among them. It was then 313, 310 and 357 ms, and the workers took 7.1, 7.2, 7.8 and 7.6 cores.
We suspected that compaction's bursts moved shards, but none moved in the last three minutes.

A second run, of two minutes with all five changes and others' work on messages, timed each call of a transaction on its worker. Its p99 was 295 to 588 ms, with 5.0 to 6.2 cores.

| Mean ms of a call | Queued | Running, or waiting for its room | Waiting for its commit |
|---|---|---|---|
| Nine others | 0 to 1.2 | 0.5 to 5 | 16 to 24 |
| The two slowest workers | 5.5 | 13 to 14 | 30 to 31 |

A transaction waits for the slowest of about twelve workers, after 19 ms of a front's CPU, and its sender's next one waits for it. So the limit in `bulk` is the time of a round, and the slowest machines.
Commits of over 120 ms came on several workers at once, while their loops ran freely. We suspect the ledgers' disks, and did not trace it.

## The roofline, and what is left under it

After these changes, in one room:

| Share of the loop | `bulk` | `everyday` |
|---|---|---|
| Judging and storing, with indexers other than rendering | 47% | 30% |
| Rendering, and encoding chunks | 16% | 11% |
| Making local events | | 6% |
| Receipts, typing and presence | | 9% |
| The inbox | | 5% |
| Encoding commits and writing them to the engine | 9% | 8% |
| Cuts, sealing and snapshots | 9% | 6% |
| Calls, replies and the loop | The rest | The rest |

No Python function has more than 2.5%. To hold 6,000/s with a fifth of the loop to spare, an event may take 135 µs, and it takes about 190. `everyday` may take 230, and takes about 350.
What could still leave the thread does not add up to that:

| Option | At most | Outcome |
|---|---|---|
| Engine writes on a thread | 4% | Measured: a write of 200,000 rows on another thread stopped the loop for all of its 0.47 s |
| The packer reads hot rows from the files too | 3% | Reasoned: it needs a flush for each sealing, or else to know which rows changed after the last flush |
| One range deletion for a sealed table, in place of a deletion a row | 3% | Reasoned: a new kind of record, and rows written meanwhile must be put again |
| The receiving front finds the content and the mentions | 3% | Reasoned: the event grows on the wire, in the inbox and in the cache |
| Followers render | 12% | Reasoned: most of it reads the room's state, and the rest is paid again by each front |
| Packing a slot's extremities with `struct`, and binding the table of messages once | | Measured: 344,300 instructions became 346,300. Taken out |

So the targets for one room need the first two rows of the first table compiled, or a room's member tables in a process of their own.

## Wrong guesses

- That the busiest room fills its worker at 10,000/s. We had read the CPU of the whole process, with RocksDB's threads in it.
- That dropping the trigger would save [at most 3%](rewriting-what-was-about-to-die.md#what-failed-and-what-is-left). That run was too short for the engine to grow.
- That a tenth off the loop would show as a tenth more in a stage of 12 s. So young a room has few runs and small snapshots.
- That the benchmark of instructions still stopped the clock. Modules had come to import it by name, and every event got a commit of its own: 695,000 instructions, with a spread of 10%.
