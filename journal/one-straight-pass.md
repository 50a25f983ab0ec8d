# One straight pass for ordinary events

**Problem.** One process judges all of a room's events, so the busiest room's worker limits the cluster. A throw-away prototype that handled plain
remote messages, joins and leaves in one function took 184,000 instructions an event against 434,000. It had its own copy of the auth rules,
of rendering and of every table's format, and left out local sends and the inbox.

| Option | Outcome |
|---|---|
| The prototype, beside the general path | Not taken: a rule could then be changed in one copy only |
| **One path, made short for the usual case** | Built. It gains about a third of what the prototype did |

## Figures

Thousands of instructions for each event, by `python -m tests.rooms.instruction_benchmark WORKLOAD`. Two runs differ by less than 0.2%, on a machine
whose load made times useless. They include rendering for six fronts, encoding the commit and writing it to RocksDB.

| After | `bulk` | `everyday` | Local sends | Rows, in `bulk` |
|---|---|---|---|---|
| The start | 425 | 677 | 587 | 7.1 |
| Judge, place and store rewritten, with the extremities in the timeline's row | 348 | 617 | 570 | 5.8 |
| Our own events are not parsed and checked as if a stranger had sent them | 348 | 602 | 506 | 5.8 |
| (Other work, on pushes) | 345 | 594 | 499 | 5.8 |
| The timeline as bits, 64 slots to a row, and no look for our own new message's anchor | **340** | **587** | **484** | **4.8** |

Two parts of the rewrite were turned off again, one at a time, in `bulk`:

| Part | Saves |
|---|---|
| A verdict serves every sender whom the room's settings do not name, where it used to serve one sender's messages. The real rules still give the first | 20 |
| A member event that cites the one it replaces walks no auth chain, and writes no count only to delete it | 15, and 0.3 rows |

## One room, on a running server

69d5814 and 35ccba8 took turns, three times, on a quiet 32-core AMD EPYC virtual machine. The later commit also has other work, on pushes and calls.
The two workloads ran at once, each with its load on 16 cores, for 9 s at each rate:

```
python -m sim run WORKLOAD --rooms 1 --scale 0.001 --processes 6 --set processes.fronts=6 --set processes.shard_workers=1 \
    --compact 10s --warmup 2 --rate LOW --rate HIGH --seconds 9 --drain 4
```

| In each run | Before | After |
|---|---|---|
| `bulk` at 4,000/s: the worker's cores | 0.91, 0.83, 0.98 | 0.68, 0.78, 0.83 |
| The same: runs within the limits | None | One |
| `bulk` at 6,000/s: readable a second | 4,152, 4,877, 4,366 | 5,673, 4,744, 4,531 |
| `everyday` at 2,500/s: the worker's cores | 0.98, 0.93, 0.91 | 0.83, 0.80, 0.91 |
| The same: runs within the limits | Two | Two |
| `everyday` at 3,500/s: readable a second | 2,543, 2,677, 2,754 | 3,135, 2,782, 2,713 |

**Both targets are missed:** no run held 6,000/s of `bulk` or 3,500/s of `everyday`. No answer was wrong. The host took CPU from the second run of the
later commit, and the ranges at the high rates overlap, so only the fall in cores is shown with any confidence. Runs this short also understate the cost.

## Why rows count for more than these figures show

In a real worker with all of `bulk` in one room, compacting what was 10 s old, sampled for 24 s on a crowded machine before the last step:

| Share of the loop | |
|---|---|
| Judging and storing | 25% |
| Indexers, of which rendering is two thirds | 16% |
| Encoding commits and writing them to the engine | 10% |
| Reading the same rows back, for snapshots and to seal them | 16% |
| Calls, pushes, compaction and the loop | The rest |

So each of the 5.8 rows cost about 5% of the loop, before the standby, RocksDB's threads and the packer. That is why the timeline's row was worth removing,
although the benchmark above credits it with 1.5%. An ordinary message now writes three: its anchor, its body and its record.

## The roofline, and what is left under it

An event in `bulk` now runs about 4,150 bytecodes, and no function has more than 5% of them. With no indexers it takes 243,000 instructions. The
prototype without rendering took 132,000, which is about the floor for these rows in CPython. The difference is the price of having each table and each rule
in one place: some 90 calls, and a guard for every hard case. Inlining them all might gain a third of this benchmark, and so a sixth of the worker.

More lies outside the pass. Keeping unsealed rows out of the engine would remove most of the 26% above, and rendering elsewhere 11%.

## Wrong guesses

- That fewer calls would halve the cost. The rewrite removed about a fifth of all calls, and a fifth of the instructions.
- That the engine's Python loops mattered. Scanning through rocksdict's own iterator took 0.24 µs a row against 0.33, and filling a batch by `map` 0.10
  against 0.11. Both were left as they are: it is the number of rows read, not the reading.
- That a remote event which cites an extremity must be new, and needs no look-up. It may be held as an outlier. Ruling that out takes the greatest depth of any
  outlier, which older rooms have not recorded.
