# One busy room

**Problem.** One process judges a room's events in order. It held 2,000/s of `bulk` and 750/s of `everyday`,
where the target is 2,000/s for both and the aim 8,000/s. We set out to halve its CPU for each event, from 0.27
and 0.7 ms.

**That mostly failed, and `everyday` reached 2,000/s only for 15 s.** Over 75 s it missed the limits in three
runs of three, and 1,500/s held in two. What gain there is came from queues and cliffs. Some of it
came from the inbox's rewrite and from fronts filling a limited `/sync` themselves, which landed at the same time. [A second round](cheaper-events.md)
took a further tenth, and 2,000/s then held for a minute.

Runs of the simulator are `--rooms 1 --scale 0.001 --cores 10 --compact 10s` on a 32-core virtual machine, one
run each. The same commit varied there by a fifth from run to run, so only large differences mean anything.

## The ordinary path is flat

`python -m tests.rooms.room_benchmark busy` feeds `bulk`-like traffic through every observer. An event is about 200
Python calls and 7 rows, of which 6 are deleted again by sealing or a cut. No function has over 7% of the time.

| Option | Outcome |
|---|---|
| Hold the room's settings at hand, authorise our own events once, skip checks of citations that were just selected | Built. With the gists below, old and new side by side on one core: 211.5 and 210.9 µs. **No gain** |
| Huge pages for the heap | Measured: 200 MB were collapsed, with no difference |
| The C library's allocator for Python's objects | Measured: 215 µs against 171 |
| No row for each slot's extremities, or for its place in the timeline | Reasoned: 4 of 13 writes and perhaps a tenth of the time, for two new stored formats |
| Render on the fronts | Reasoned: an eighth of the owner's time, paid again by every front that follows the room |
| A second path for runs of plain messages | Reasoned: a second copy of the rules |

The same benchmark took from 94 to 260 µs an event as the host's other work came and went. That is more than
any of these could give. 8,000/s needs the path compiled, or a room split over processes.

## Old member events

A live event goes out with its sender's member event, and a member event with the content that it replaces. Speakers
are of any age. Once their events outgrew the caches, each read unpacked a block of 256 events, mid-step, with the
whole shard waiting. Short runs never showed it.

| Option | Outcome |
|---|---|
| Read the body | Measured with `busy --events 400000`: 184 µs an event in the first tenth, 412 in the seventh, 973 in the last |
| A larger cache | Reasoned: 50 MB for each large room, and cold after a failover |
| Unpack only a block's contents | Reasoned: cheaper, but still a wait for the vault |
| **A row for each member, in rooms with readers** | Measured: 155, 300 and 262 µs |

Such a *gist* is 143 bytes, or 52 in a snapshot, and about doubles what a restore loads for a member. It only repeats
a body, so old data needs no conversion. The disk that a whole cluster spends on them was not measured.

## A turn of the loop for each holder of a lock

A lock was handed on through a future, so each holder needed a turn of the event loop. Once a queue formed at the
room, it lasted for as long as calls outnumbered turns. We found it by reading, and showed it by lengthening the turns.

| At 1,500/s of `everyday` | Old lock | Handed on in the same turn |
|---|---|---|
| As it is | Held, p99 232 and 92 ms | Held, p99 94 and 103 ms |
| With 2 ms of sleep in each turn | 639/s got through | Held, p99 131 ms |

The sleep was also a trial of batching: it took the worker from 0.72 to 0.65 of a core and doubled the median
reply. It is not in the server.

**The new lock first made things worse.** At 2,000/s four in five remote events passed through the inbox, behind some parent
that was being fetched. Arrivals now got the room so often that the inbox, with 10 ms a turn, fell 5 to 15 s behind.
Its turn is now as long as its wait, and its newest events stay in memory, as reading them back was 5% of the time.

## Cuts and snapshots

A cut keeps the parents that an absent peer may ask for. It looked for them with the room held, through the peer's whole
backlog, and copied 6,000 rows.

| Option | Outcome |
|---|---|
| Look once before, to warm the caches, and again with the room held | Estimated from a profile: 280 ms a cut at 1,500/s |
| Look before, and with the room held only at what was sent since | Measured: **796 ms** at 2,000/s. The first look runs in the background, and so takes seconds |
| **With the room held, look only at the tips** | Built. What we send later reaches behind the cut only through them |

Copies are now made before the cut, so a redaction must rewrite them too.

The back lane took a third of a full loop, and a snapshot had a page in every turn besides. Snapshots now use the lane,
which takes a fifth. We did not measure this change alone.

## Receipts and typing

We had blamed these. Remote typing was under 1% of the owner's time and remote receipts 3%, as fronts already batch
them. Typing now makes one update a batch. Past 250 receipts a room saved only the newest 1,000 every 10 s, which took
them to 1.6%. That lost acknowledged receipts in a failover, and was [put right](remote-receipts.md).

## What is left

At 2,000/s of `everyday` the owner's loop is about nine tenths busy. Samples from just before the last change to cuts:

| Work | Share |
|---|---|
| Remote events, directly or from the inbox | 36% |
| Local sends | 17% |
| Calls, replies and the loop | 12% |
| Encoding commits and writing them to the engine | 10% |
| Cuts, snapshots and sealing | 12% |
| Receipts, and reads of the outbound log | 5% |
| The rest | 8% |

No step was to exceed 10 ms. Freeing a cache's old generation took 12 to 20 ms, and is now spread over later puts.
In that last profile a 5 ms timer still found nine stretches of 21 to 55 ms in half a minute. Those that we could name were sending a blob to the vault,
and snapshots.
