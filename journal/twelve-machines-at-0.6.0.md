# Twelve machines at 0.6.0

These runs answer [the questions on full size and long stages](toward-five-thousand.md#the-full-size-data-and-long-stages). [Performance](../docs/performance.md#twelve-machines) has the command and the main figures.
There were two sets of twelve machines, A and B. Three machines were lost between runs, and replaced. Latencies are in ms unless marked.

| In the manual | Commit | Set, seed |
|---|---|---|
| Ten minutes after ten, and the second single kill | ac834de8 | A, 9504 |
| Short stages: `everyday`, traced, and `bulk` | 5c63cec3 | B, 9501 and 9503 |
| The full-size data | c3c28edf | B, 9502 |
| The morning rush | ac834de8 and f93abddc | B, 9505 |
| The first single kill | c3c28edf | A, 9501 |
| The rolling restart | ac834de8 | B, 9506 |

## Where the cores go

At 2,000/s there are 32,700 internal frames a second, and 58% of them are ledgers' appends and their replies. Pushes and hints are 16%. Two workers on a node make twice the rounds of one.
One worker a node took 23 cores and 116,000 packets a second, against 26 and 159,000, in one run each. But it did far worse after five deaths.

At 5,000/s an append takes 17 ms at the median, and a shard's call 63. A worker runs for 0.4 of its time and waits for a core for 0.3. So the limit is whole machines, and no single process.
Two more traced stages at 5,000/s, both on set A, had a p99 of 11.9 and 27 s. The second had `alternatives/late_setting_aside.patch`, and 4.9 stolen cores.
[35ba1e66 had 0.67 s](toward-five-thousand.md#35ba1e66-beside-050), untraced and on other machines. Whether the machines, the tracing or later commits make that difference was not found out.

## Five are killed at 2,000/s

One run each, with seed 9501. [The causes and fixes](bugs/only-the-senders-fell-behind.md) have their own entry.

| Build | Set | Stolen cores | Reply p99 / longest, s | Syncs that timed out |
|---|---|---|---|---|
| 0.5.0 | A | 1.9 | 22 / 33 | 4 |
| c3c28edf | A | 1.7 | 24 / 38 | 614 |
| 064d3e60 | A | 2.0 | 16 / 24 | 106 |
| 5c63cec3 | B | 1.2 | 15 / 21 | 0 |
| 2b8bc89d, with rounds spaced by the machine's load | B | 2.4 | 10 / 19 | 0 |
| The four fixes for senders and polls | A | 2.2 | 12 / 24 | 0 |
| Those, with callers not shared as they arrive. This was kept | A | 1.3 | 13 / 22 | 0 |
| Three of the four: requests keep a quarter of a turn | A | 3.3 | 33 / 48 | 0 |
| Not in the manual's range: the earlier recovery changes reverted | A | 3.0 | 31 / 44 | 144 |
| Nor this: the same, with one worker a node | A | 3.1 | 37 / 63 | 0 |

**The longest reply follows the stolen cores more than the build.** Only the end of the timeouts on set A looks like a real gain.

## Two alarms

- **"Child before parent, who was told of a cut",** five times with c3c28edf and nine times on the full-size data. Members were 86 and 114 s behind, and the runs compact at 60 s. In the examples that we looked at, the parents never came, and the gap was marked.
- **"Events that nobody sent",** in seven rooms of the first `morning` run. The simulator took a member's meeting a cut, in a room with no new events, for an event. A test reproduced that. The second run, with the mended check and the same seed, reported nothing.

## Beside 0.5.0

Three more machines were lost during these runs. That ended 0.5.0's long run after its first ten minutes, and three planned pairs of short runs after the first run. So the builds were not timed in turn three times.

| At 2,000/s | 0.5.0 | 0.6.0 |
|---|---|---|
| Set A, the first ten minutes: reply p99 | 368 | 980 |
| Its last minute: busy cores, and stolen | 29.5, 0.8 | 30.3, 3.6 |
| Memory then, GB | 20.5 | 27.5 |
| Set A, three short stages, with c3c28edf: reply p99 | 432, 333, 156 | 200, 419, 246 |
| Their busy cores | 25.1, 25.8, 26.4 | 28.7, 29.0, 28.3 |
| Set B, one short stage: reply p99 | 527 | |

Neither build held 2,000/s for ten minutes on these machines. 0.6.0 takes more memory and probably more CPU, and no gain is shown.
