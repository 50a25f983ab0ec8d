# Where a reply waits on twelve machines

**Problem.** `everyday` misses its limits from about 3,000/s, while a third of the cores are idle. [The profile](holds-by-load.md#the-roofline-and-what-is-left-under-it) was flat, and did not say which wait made the tail.

**Method.** Every process timed its calls, its loop's stalls and its time in the kernel's run queue, and reported every 10 s. Variants took turns every 30 s inside one run,
as machines change more from minute to minute than most variants do. All figures are from twelve 4-core virtual machines at `--scale 1` with compaction.
Percentiles are means over processes and windows, so they understate the cluster's own. The tracing was a temporary patch, and the variants were changed constants.

## What it showed, at 4,000/s

| | Median, ms | p90 | p99 |
|---|---|---|---|
| A ledger's sync | 1 | 3 | 6 |
| An append, as the ledger sees it | 5 | 9 | 17 |
| A round of appends, as the worker sees it | 16 | 26 | 42 |
| A transaction's call, inside the worker | 35 | 79 | 184 |
| A transaction, inside the front | 49 | 109 | 372 |
| An event, from when it was due | 70 | | 1,363 |

- **Most of a worker's cost is fixed.** One with 170 events/s wanted 0.70 of a core, and the one with 660 wanted 0.80. Each makes 43 rounds a second, of 16 frames, and serves 24 fronts.
- **The tail comes from the slowest machine,** and not from the busiest room. A worker with 290 events/s was full, at a p99 of 850 ms, because its machine was slow and also sent to peers.
  The others' p99 was 96 to 230 ms. A busy server's transactions touch every shard, so they all wait for that one, and the next transaction waits for them.
- **A quarter of a worker's time is spent in the run queue.** It is preempted 1,350 times a second, probably by the machines' software tunnel.
- **A front's full garbage collection** took 450 to 1,750 ms, and freed 1,000 to 28,000 of over two million blocks. Its caches set it off.

## What each change gained

| Change | Gain by itself | Kept |
|---|---|---|
| Fronts collect at the workers' threshold of 8 million blocks | Six collections in a minute, and then none in four | Yes |
| The outbound log is pushed on the beat, and not at each commit | 4,296 pushes a second at 4,000/s, and 1,449 at 3,200/s. Its CPU was not separated | Yes |
| One frame a beat on each link; an acknowledgement moves only its own cursors | Not separated. The cursors had been 2% of a worker | Yes |
| Fronts answer 6 polls in a turn, and not 32, and start 2 ms of requests, and not 8 | At 3,200/s a transaction's p90 was 75 to 94 ms against 85 to 103, for the same CPU. Polls waited longer to start | Yes, as 8 and 4 ms, which was not timed by itself |
| Old chunks are archived 8 tails at a time | Ends a stall of 30 to 80 ms in each second | Yes |
| Workers wake on a tick of 4 ms | 2 to 4% of the workers' CPU, for 5 ms more at the median | No |
| Ticks of 8 ms for workers, 12 for fronts and 4 for ledgers, and rounds 30 ms apart | 30.2 cores against 32.1, for 17 ms more at the median. The tail was no better | No |
| Rounds 40 ms apart, and not 20 | 0.7 of 33 cores, and no better tail | No |
| Ledgers sync at once | A core more, and no quicker round | No |
| Reno in place of BBR | None | No |
| Long slices for fronts, and short ones for ledgers | None that we could see | No |
| Fronts in `SCHED_IDLE` | Inside workers, p99 236 ms against 578. But requests waited 430 ms at the p90 to start, against 150, and as many were late | No: it also starves a front beside any other program |

The last five rows are from a run at 3,800/s in which the hosts took 3.8 cores, 1.6 of them from one machine. Only large effects could show there.

## Wrong guesses

- That socket calls and the loop were two fifths of a worker. `py-spy` counts a thread that waits in the run queue as running, and it waits just there. By `perf` the kernel is a sixth of a worker, and the interpreter over half.
- That waking less often would save much. It trades a percent for every 3 ms, here as [on one machine](cheap-requests.md).
- That keys, room versions and escorts, which each cost a further commit, made a transaction's tail. They are in too few transactions.

## What is left

A slow machine gets as many clients as a quick one, and is as likely to send to peers. Placement can move only the smaller part of its load. Next we would choose senders by their machines' spare CPU,
and let a node's ledger fan a round out, so that a worker pays for two frames and not sixteen. Neither was built.
