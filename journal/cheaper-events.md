# Cheaper events on a room's owner

**Problem.** After [the first round](one-busy-room.md), one room sustained 1,500/s of `everyday`, where the target is
2,000/s. And `bulk` at 20,000/s fills the busiest room's worker on a slow machine. We again set out to halve the
owner's CPU for each event, this time by moving work off that process, or doing it once for a batch.

**It fell by a tenth, not a half.** That, with the removal of costs that grew with a room's age, let 2,000/s of
`everyday` hold for a minute. The worker is then nine tenths busy, so a slower machine will still miss it.

## Measuring

CPU time on our machine varied twofold from minute to minute, and it has no hardware counters. So we counted
instructions with `valgrind --tool=callgrind`, with slices made endless and recurring jobs off. Those counts leave out
sealing, cuts and snapshots. `tests.rooms.room_benchmark busy` gave the first two rows. `tests.rooms.chatter_benchmark`,
which is new, sends the mix of `everyday` through the worker's real connections.

| Thousands of instructions for each event | Before | After | |
|---|---|---|---|
| Remote, in full transactions | 464 | 389 | −16% |
| A local send | 660 | 579 | −12% |
| `everyday`, with its receipts, typing and late parents | 767 | 670 | −13% |

Then one node on a quiet 32-core virtual machine ran with and without these changes, in turn, three times each.
Both workloads ran at once, each with `--rooms 1 --scale 0.001 --cores 10 --processes 6 --compact 10s --seconds 60`.
The worker's CPU includes its engine's threads, which take about a twelfth. Every answer was right.

| | Without | With |
|---|---|---|
| `everyday` at 2,000/s: the worker's µs for each event | 516, 485, 471 | 507, 440, 430 |
| Its p99 to the reply, ms | 190, 129, **427** | 202, 109, 103 |
| `bulk` at 3,500/s: the worker's µs for each event | 290, 283, 280 | 286, 263, 258 |
| Its p99 to the reply, ms | **517, 286, 1,419** | **1,309, 278,** 225 |

The ranges overlap, but each run was cheaper than the one just before it: by 2%, 9% and 9% in `everyday`. A worker that is
nearly full also spends what it saves on smaller batches. It took 23,000 transactions in its better runs, against 20,000.

## What was built

| Change | Why it is safe |
|---|---|
| **Precedents.** A message is not authorised again if its sender's last one had the same type and auth events, cited the current state and was allowed. In `busy`, four messages in five have one | The rules read nothing else of it. It lapses with any change to the room's settings or the sender's member event. State events, redactions and room versions 1 and 2 never use one, and the states before and after a fork are checked as ever |
| **Extremities that are known only to lag** are not compared again for each event | An event that replaces only its own parents has every step that they had |
| The room's head and the shard's position are encoded once for a commit | A commit falls only between steps, where the head is whole |
| A commit's pushes are joined once for all fronts with the same share | The messages are the same |
| A transaction's receipts open their room and read its ACL once | |
| Caches of small values are `lru-dict`'s, and rows reach the engine in key order | Sorted, five rows took 4.2 to 4.8 µs against 5.1 to 6.4 |

No stored row or wire format changed, so neither did disk use or the time to restore. A worker's 8,192 precedents take
an estimated 8 MB. The node's memory rose by about 20 MB in `bulk`, and by less than its spread in `everyday`.

## What was not

| Option | Outcome |
|---|---|
| Compile the hottest modules with Cython, as they are | Measured, with 21 of them: 465,000 instructions became 442,000. That is 5%, for a C compiler at every install |
| Render client JSON and alerts in the front that parsed the event | Estimated from profiles: 3 to 4% of the owner. The rest of a push needs the room's state. It would also be paid for rooms that nobody reads |
| Judge a run of messages as one | Reasoned: a quarter of events change a membership, so a run is three long. Precedents save the same work with no second path |
| No row for the extremities after an event that only extends the last | Estimated: 5% of `bulk` and under 2% of `everyday`, for a new stored format that a cut depends on |
| Select a member event's auth events without parsing its content | Measured: 0.4%. Taken out again |

## Wrong guesses

We took 0.45 ms an event to hide some large cost that sampling had missed. It does not. An event is about 5,000 to 7,000
bytecodes. In `bulk`, `perf` gives the interpreter 62% of the worker, RocksDB 13%, the C library 8% and the kernel 7%.

Our first profile, by `py-spy --nonblocking` at 600/s, gave 14% to writing to sockets. One by a timer inside the worker, with batches
as large as at 2,000/s, gave 2%. A low rate also hides the inbox, which adds about a tenth to the bytecodes of `chatter_benchmark`.

Half is out of reach of changes like these. It needs the path from judging to rendering rewritten in a compiled language, or a
room split over processes.
