# A shorter pass, huge pages, and what grew with age

**Problem.** One room must hold 3,500/s of `everyday` and 6,000/s of `bulk`, and an event must cost within a tenth as much in minute 60 as in minute 10.

**Outcome. Both rates are still missed, and the growth is only reduced.** One room takes 3 to 8% more of `bulk`, which is within the spread of the runs. No stored format changed.

## Each change by itself

Instructions are thousands for each event, by `python -m tests.rooms.instruction_benchmark bulk`. Its room is young, so it shows only the cost of change 2.

| Change | Gain |
|---|---|
| 1. A busy worker's heap goes on huge pages | **8 to 12% of the time** in all five pairs: 158 to 227 µs became 144 to 203. That benchmark ran 45,000 events, with both builds taking turns on one core |
| 2. Old nodes' timestamps and servers come from memory | 327.5 → 329.7. In an old shard, decoding blocks for live events fell from 2.0% of the loop to 0.4%, and a cut's reads of nodes from 1.3% to under 0.15% |
| 3. A member event no longer reads its gist or early receipts from the engine, or weighs a cache entry again | 329.7 → 325.0 |
| 4. Alerts search the client form, not the whole event. A room's names and openness are derived once | 325.0 → 314.5 |
| 5. A remote event is judged with no closure and no sets | 315.7 → 310.9 |
| 6. Upkeep puts off up to 0.3 s of its share while the loop is full | No CPU. At 5,500/s of `bulk` the median p99 of six runs fell from 702 ms to 372: 232 to 980 became 257 to 582. At 5,000/s it made no clear difference |
| Taken out: extremities packed by `struct`, and sliced | 314.5 → 315.4 |

`everyday` went from 568 to 555, and a local send from 467 to 463.

## One room, on a running server

940aee0 and 8d61adf took turns three times on a quiet machine, by [the manual's command](../docs/performance.md#one-room). Every answer was right.

| | Before | After |
|---|---|---|
| `bulk` at 5,000/s: reply p99, ms | 1,568, 387, 198 | 221, 251, 188 |
| The same: the worker's cores | 1.03, 0.87, 0.85 | 0.85, 0.81, 0.83 |
| `bulk` at 6,000/s: readable a second | 4,954, 5,867, 5,596 | 5,756, 5,584, 5,905 |
| The same: reply p99 | 4,436, 1,583, 1,491 | 923, 1,648, 1,020 |
| `everyday` at 3,000/s: reply p99 | 2,247, 427, 249 | 458, 170, 254 |
| `everyday` at 3,500/s: readable a second | 2,804, 3,419, 2,865 | 3,323, 3,021, 3,326 |

**The ranges overlap, and the best run of `everyday` was the old commit's.** An earlier comparison, of nearly the same code, gave 5,786, 5,447 and 5,429 against 5,656, 5,887 and 5,894 in `bulk`,
and 3,012, 3,276 and 3,040 against 2,917, 3,134 and 3,273 in `everyday`. So `bulk` gained 3 to 8%, and no gain is shown for `everyday`.
The old commit also did better here than [it had before](off-the-owners-loop.md#one-room-on-a-running-server), so most of the rise in the manual's figures is not these changes.

At 3,500/s the generator's busiest process takes 0.8 to 0.93 of a core, and its p99 is 0.2 to 0.6 s late. Latency counts from when a request was due, so that alone can miss the limit.
A cheaper server would not be enough to show this target: one room's traffic must first be spread over the generator's processes.

## What grows with age

We aged one shard ten times as fast as on twelve machines, with as many rooms: `bulk --scale 0.02 --shards 1 --budget 5GB --compact 6s --rate 2100 --seconds 400`.
The machine was crowded, so CPU is given as a multiple of the fronts' in the same seconds. There was one run of each, and the second shared its cores with tests. Both missed the latency limits, with a p99 of 0.4 s and 3.6 s.

| As if in minutes | 9-14 | 56-67 | Rise |
|---|---|---|---|
| The loop, before | 1.33 | 1.52 | 15% |
| The loop, after | 1.13 | 1.27 | 12% |
| With packers and threads, before | 1.96 | 2.36 | 20% |
| With packers and threads, after | 1.89 | 2.04 | 7% |

Packers work in bursts, so the last two rows depend on the window: from minutes 4-9 the rise is 32% after, and 43% before. **This does not show that the target is met.**

- **Ended:** a leave or a new name read the node that it replaced, for its timestamp, and a cut read a node for each speaker, for its server. Members are of any age, so both came to touch every block.
  A new owner still reads the nodes from before its time.
- **Left:** blocks decoded for cuts go from under 1% of the loop to over 2%, and small snapshots read on the loop reach 0.7%. Merging rewrites a row once more each time its run grows fourfold.

## The roofline, and what is left under it

Shares of the owner's thread in one room, sampled by its CPU clock. `bulk` is after changes 1 to 4, and `everyday` before them.

| | `bulk` | `everyday` |
|---|---|---|
| Judging | 11% | 6% |
| Storing, and indexers other than rendering | 31% | 23% |
| Rendering, and encoding chunks | 14% | 12% |
| Making local events, and their transaction IDs | | 8% |
| Receipts, typing and presence | | 9% |
| The inbox | | 5% |
| Encoding commits and writing them to the engine | 11% | 8% |
| Sealing, cuts and snapshots | 9% | 4% |
| Calls, replies and the loop | The rest | The rest |

A full loop takes about 172 µs an event in `bulk`, and 300 in `everyday`. The limits held up to about 0.85 of a core in `bulk` and 0.92 in `everyday`, which allows 142 and 263 µs at the targets. So 17% and 12% more must go.

An event in `bulk` runs about 4,200 bytecodes in 130 calls, and no function has 5% of them. The interpreter's own loop is 42% of the instructions.
Rendering elsewhere, or unsealed rows kept out of the engine, would each save at most 14 to 15%, so `bulk` needs most of both. Neither was built: the first is paid again by every front, and the second changes stored formats.

| Smaller things, not done | At most |
|---|---|
| Keep buffers of over 512 kB on the heap, where now each is mapped and faulted in afresh. Freed ones would leave holes | 2.5% |
| Huge pages for fronts | Not measured. Probably what a shard worker gains |

## Wrong guesses

- That huge pages make [no difference](one-busy-room.md#the-ordinary-path-is-flat). That trial was lost in noise. Two processes that share one core meet the same noise.
- That the interpreter was failing to specialise something common. About 70 accesses of attributes an event are generic, half of them stores into a `Struct`, for about 3% of the instructions.
