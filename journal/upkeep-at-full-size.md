# Upkeep at full size

Full size is a billion anchors and 650,000 blobs, which is 13,500 for each of 48 shards. Several jobs cost as much as there was data, on the loops that serve events.
Figures are CPU time on a shared, busy machine, with old and new run alternately.

## Sweeps and surveys

Every shard listed all its blobs on every node each 10 s, and surveyed them all whenever a node came or went, which is just when the survivors are busiest.

A node now remembers the last 1,024 blobs that gained a fragment in each folder, and an owner asks only for those (`storage/vault/caretaker.py`). A node that falls silent causes no pass, as repairs
assume that it keeps its fragments. A blob with one whole stripe is recognised without planning its placement. A node keeps its listings as sorted file names, and gives them a page at a time.

| One shard of 13,500 blobs on twelve nodes, three runs, without the catalogue | Before | After |
|---|---|---|
| A round with nothing new: the worker | 43 to 57 ms | 0.5 to 0.9 ms |
| A whole pass: the worker | 1.73, 1.82, 1.82 s | 0.54 s each |
| A whole pass: each node | 0.15 s each | 0.16 s each |
| When a node dies | A pass for every shard | A pass for each shard that changes owner |
| A node's memory for the listing | 6.5 to 6.9 MB | 1.9 MB |

All 48 listings now fit their cache, which held 335,000 blobs and now holds 2.2 million. Past the old size, every sweep read its folder from the disk again.

**Pacing** (`storage/vault/pace.py`). Surveys and repairs rest once the loop is 40% busy, and get a tenth of it from 70%. That lengthens a repair on a full cluster: by arithmetic, a node of 50 GB takes half an hour, where it would
have taken three minutes of every worker's whole loop. The charges are estimates from these runs, because the cost falls in the connections' callbacks.

| Option | Why it lost |
|---|---|
| Sweeping only after a takeover and hourly | A narrow stripe, a deposed owner's snapshot or a missed deletion would hold its space for an hour |
| The owner notes what it wrote itself | It misses a deposed owner's writes, and a slow node's that land after the deletion |
| A whole pass whenever a node answers again | A node is shunned for lagging half a second, so under load passes would never stop. What it missed is kept for three rounds instead |
| Resting in proportion to the time that a step took | That is mostly waiting for other nodes, so a slow node would slow its own repair tenfold |
| Surveys in a child process | It needs its own connections and roster, to save 2 s of a worker's loop in an hour |

A second reader, a model, ran random writes, deletions and handovers while links failed at random calls. One run in 60 left garbage for the hourly pass, and reading the code gave two causes.
A node that was briefly silent during a pass kept its bookmark, and a survey could settle a blob whose deletion a node had missed meanwhile. With both mended, 120 runs left nothing.

The hourly pass stays, as a net under this bookkeeping.
A worker's shards ask on the same tick, so that their calls can share frames. That saving was not measured.

## The scrub

In the first run at full size on twelve machines, 2,000 events a second did not hold, and the supervisors took 2.1 to 3.4 cores against 0.7 when empty. In one's profile, three quarters of the samples were at
the waits of its threads and loop, which suggested wake-ups. The scrub gave each file to a thread and then slept, over 200 times a second. A small vault is read in seconds and then left for a minute, but 650,000 files take 50 minutes.

A step now reads as many files as are charged 1 MiB, which is 32 small ones. The limit of 8 MiB/s is the same.

| One node scrubs 2,000 fragments of 4 kB from a cold disk, three runs | Before | After |
|---|---|---|
| CPU | 0.96, 0.82, 0.99 s | 0.20, 0.20, 0.19 s |
| Voluntary context switches | 8,449 to 9,222 | 2,188 to 2,241 |
| Time | 9.5 to 9.6 s | 8.2 to 8.3 s |
| So twelve nodes, by arithmetic | 1.2 cores | 0.3 cores |

It was not run again on twelve machines, and it does not explain that run's spells of lateness, as the scrub is steady. Their hosts took away 1.3 to 4.8 cores meanwhile, and an empty cluster missed in two stages of four with 0.9 to 2.5 taken.
The rest of the supervisors' time is probably whole passes. At least 16 shards changed owner during the second stage, each of which starts one, and `cairn status` has a new owner survey its blobs a second time.

| Tried | Result |
|---|---|
| The guess that a lagging node makes passes repeat | With 20,000 blobs on five nodes, and one supervisor paused for up to 0.8 s again and again, 36 rounds made no pass. None was under way when the pauses began |
| Surveying 256 blobs at a time, not 64 | A pass cost the worker 0.42 to 0.45 s against 0.54 to 0.59, and twelve nodes 1.3 to 1.4 s against 1.7 to 1.9. Left out, as a batch's last repair would act on a survey four times as old |

Not tried: handing the caretaker's bookmarks to the next owner, and sharing its findings with `cairn status`. Those would remove the passes.

## Anchors' filters

All filters shared a cache of 384 MiB with the other indexes. At 1.9 bytes an anchor, seven workers fill that at about 1.5 billion. Filters of 64 KiB or more now have a class of their own, which holds those of the shards
that a worker owns or stands by for, and no others (`node/filter_warming.py`). So its size follows the data, up to 2 GiB and within the memory that is spare.

| 5,000 look-ups of absent keys on a new owner of 21 million anchors, three runs | Vault reads | Read | CPU for each |
|---|---|---|---|
| The cache is a fifth too small, as it would have become | 1,603 to 1,622 | 303 to 306 MiB | 214 to 235 µs |
| Cold, as after every takeover before | 183 to 192 | 34 MiB | 42 to 44 µs |
| Warmed | 12 to 23, all false hits | Under 1 MiB | 22 to 27 µs |

The cost is memory. Standbys double it, to about 320 MB for each of twelve workers at a billion anchors. A standby's filters are loaded only where they fit.

## The governor's ages

A room's ages are 64 samples, and each was a block of records from the vault. The times of round-numbered events are now noted as they arrive, in one row for each room (`rooms/store/milestones.py`).
For a room of 130,000 messages on a new owner, a survey took 75 reads and 90, 91 and 98 ms. It now takes 3 reads and 4, 5 and 6 ms, and gives the same samples.

It costs a row of up to 1.3 kB, written at most once in 128 events. Keeping the samples in the room's head lost, as the head is written in every commit. A sealed table lost, as it adds blobs to every small server.
Records are still read for rooms of under about 8,000 events, for events from before the upgrade, and for some samples after a cut has halved a room.

## `cairn verify`

Each event's anchor, each cited event's anchor and each member's node was looked up, and in a large room nearly every look-up read a block. Now the room's check sums hashes of the anchors that it expects, for each 1,024 events.
The pass over the shard's anchors, which was already made, subtracts those that it finds, and only a stretch that does not come to zero is looked up. Links and members are compared with hashes kept from the same pass, in 28 bytes an event.

| 2 million membership events, on a shard with 20 million other anchors | Before | After |
|---|---|---|
| CPU for each event | 1,006 to 1,180 µs, in three samples of 20 s | 104 and 106 µs, in two whole runs |
| The room | Over 45 minutes, by extrapolation | 285 and 284 s |
| The shard's anchors | Not measured | 64 and 91 s |

Sorting the look-ups and merging them with the anchors lost on paper: a small room's would still each need a block, and most rooms are small. The second run also fetched blocks ahead, and showed no gain,
but it shared its cores with more other work. In alternating windows of 6 s, fetching ahead checked 14,080, 27,864 and 27,448 events, against 7,681 (which includes the start), 19,436 and 15,433.

A timeline is checked 500,000 events at a time. The busiest room's 60 million would otherwise pass a call's limit of an hour and start again for ever, and hold up the room's cuts meanwhile.
A new owner has lost the sums, and reads its rooms again in the same pieces.

The old and new checks were compared on 196 rooms: 168 with a row deleted, swapped, copied or altered in one of seven tables, and 28 sound. They agreed on whether each was damaged.
Neither notices a change to content that an event's ID does not cover, to some fields of a record or node, or the loss of some superseded nodes. Those rest on the blocks' checksums.

Hashing and parsing were thought to be most of what was left. A profile showed two look-ups by key for each state event, for its body and its record. Those are now read a block at a time.
On a room of 200,000 membership events, three alternating runs cost the worker 131, 109 and 102 µs an event before, and 79, 65 and 60 µs after. On a crowded machine they took 76, 43 and 26 s, against 60, 23 and 15 s.
At that ratio the room above would take about three minutes, and four and a half with its shard's anchors, but it was not run again. Hashing in child processes is the next step.
