# Room chunks, hints, and holding by load

**Problem.** On twelve machines at 2,000 events/s, fronts took 9 cores. Each event became 19 pushed updates, two thirds of the calls to shards
carried no event, and replies were held by a count that had been fitted to the benchmark. A failover emptied every tail, so each reader
asked the new owner for itself, and a member who was behind paid 145 to 630 µs an event.

Every figure here is from a shared 32-core machine with a load average of 25 to 65, one run each, old beside new. Counts can be trusted,
CPU to about a tenth, and latencies only within a table. None is from twelve machines.

## Each change by itself

Three nodes with one front and one shard worker each, `everyday` at scale 0.05 and 500 events/s. Times are sampled CPU, in ms a second, over all nodes.

| | Before (1c02781) | Hints and leases (7ddcd3a) | And chunks (48f803a) | And the steeper hold |
|---|---|---|---|---|
| Calls that shard workers answer, a second | 1,272 | 773 | 737 | 744 |
| Outbox deliveries, a second | 217 | under 6 | under 6 | under 6 |
| Lease renewals, a second | 20 | 12 | 12 | |
| Operations on shards | 439 | 407 | 381 | 374 |
| Taking pushes on fronts | 49 | 50 | 33 | 35 |
| Making replies | 208 | 209 | 193 | 157 |
| Replies a second | 680 | 691 | 901 | 809 |

Chunks gain with scale, as they grow. One front's share of the full world at 5,000/s and 24 fronts, in one process with no sockets, times 24:

| | Pieces a second | Taking pushes | Replies |
|---|---|---|---|
| Before | 92,000 | 0.46 to 0.51 cores | 173 to 190 µs each |
| Chunks | 8,200 | 0.21 to 0.25 | 98 to 116 |

That is 1.8 times, **not the 7 to 8 of the prototype**, which had no receipts to merge, no state to work out for a limited timeline, and no unread threads.
What is left is under one core of 48 with a flat profile, so a second, faster path for plain rooms was not worth a second copy of the rules.

## What a chunk holds

| Option | Verdict |
|---|---|
| The shard joins the JSON and adds up the counts, as in the prototype | Reasoned. It moves work onto the worker of the busiest room, which limits the cluster. And real clients' timelines hold 1 to 20 events, so most need the lines anyway |
| **Lists of typed updates, encoded once** | Built. The shard only sorts them. A front decodes a chunk in one call, and readers at one place share an excerpt |

The timeline and state rules are in `rooms/views/sync_rules.py`, which both the shard and the front call. `tests/rooms/test_chunks.py` compares them through forks.

Sliding sync shared nothing, since `$ME` put each user's name in their view. Only the shard ever tells of that key, so the view now keeps it as it is.
With the other changes, two fronts at 300 events/s gave 10,000 replies in place of 4,500 for the same CPU, and a median of 119 ms in place of 206.

## Typing and presence

They are *hints*: one message to each worker on the process's beat, with no reply, and one operation for each shard however many fronts sent some.
The surprise was presence. It went from a user's shard to their rooms through the durable outbox, which was nearly all of that outbox's traffic,
for something that a failover forgets anyway.

## Leases

A lease is renewed when it is used and half gone, and an unused link is tried every 3 s. With parked devices and no events, renewals fell from 72 a second to 35.
Nothing at all would be better, but then a cut link would look like a quiet room. Frames fell less, from 150 to 128, as a link with a call open is pinged in their place.

Letting leases lapse opened a race. A to-device message waits for no front whose lease is over, so a room message could overtake it.
A reply with room news now needs the lease of the user's own shard. The same hole had been there for a front that was cut off.

## How long to hold

Replies leave in rounds. `p` is the front's load, from 0 at 15% of a core to 1 at 60%.

| Time between rounds | 50/s, one front: median to `/sync` | Two fronts | 420/s, scale 1/12: fronts' cores, p99 to `/sync` |
|---|---|---|---|
| 0.45 s × p | 56 ms | 32 ms | |
| 0.45 s × p² (ran at 48f803a) | 33 | 18 | 1.02 (with a profiler, which costs 3%), 538 ms |
| **0.45 s × min(1, 2p)⁴** | 33 | | 0.93, 657 ms |

The straight line misses the 50 ms that a quiet server should keep. The square never reached its longest hold while there was still CPU to save.
News with no event in it is held from the first sign of load, since in `everyday` it is over two thirds of all news. **The load settles where the curve puts it:** with the square, replies
that cost half as much were simply twice as many, and the fronts' CPU did not move.

## Failover, and members who are behind

A tail now keeps its past when its feed is lost, and the new owner makes the missing chunk again from the room (`rooms/sync/missed_updates.py`), once for each front.
The same call takes a tail back to where a reconnecting reader stands. One node of three was killed at 300 events/s, with 480 devices:

| Calls in the 40 s stage | Before | After |
|---|---|---|
| `catch_up`, which renders for one reader | 1,395 | 207 |
| `count_unread` and `read_past` | | 770 and 43 |
| `follow` | 2,253 | 1,338 |
| Preferences | 727 | 276 |

So a session still opens in five calls to its user's shard, and one or two for each other shard that has news or an unfollowed room. One call for all was not built.

Chunks that leave a busy room's tail are compressed and kept for ten minutes. The busiest member, 60 s behind at 700 events/s on one node, caught up in **2.3 s, against 6.0**.
That reproduces the cost for each event, but not the minutes of the failed fault run. The shard also shares a gap from its first reader, and renders a member's other gaps side by side once they start on one.
That matters only when a front has restarted, and its one trial, on starved cores, showed no gain: 19.9 s with and without. [Reading the pages ahead](members-who-fall-behind.md#the-third-failure-with-evidence) has replaced it.

## Wrong guesses

- Pages were to stop asking the shard whether they were fresh, by making redactions urgent and letting bundled edits lag by a beat. That was a stale read, and review said so. Edits and thread replies are urgent too.
- The first measure of a straggler ended at its first quick reply. A long-poll goes on without a slow shard, so that reply lacked the busiest room. It now goes by the events.
- A straggler's sync comes from the shard, whose `prev_batch` is a cursor that a front cannot read, so the archive would never have been used. The front now names the gap by positions when it holds all of it.

## The curve is wrong for a small world

We chose the curve at 50/s and at a twelfth of the full world, and never compared it with 0.3.1 between them. On one node with 12 rooms at 1,000/s, d0ac8f2 gave a p99 to `/sync` of 472 to 532 ms in three runs, and
bcea580 95 to 104, for the same CPU. 0.3.1 answered at once up to a number of replies a second. The new hold follows the front's whole load, also where replies are a small part of it, so that holding them saves little.
On twelve machines the two releases' p99 is the same.

**So the hold is now also capped at 4 ms for each reply of the last rounds.** A reply and the next request cost about 0.3 ms, so past that spacing there is under a tenth of a core left to save.
A front with over 112 replies in a round holds as before. On a quiet machine, with that world at 1,000/s and three runs each in turn:

| | p99 to `/sync`, ms | CPU for each event, ms |
|---|---|---|
| By load alone (bcd256c) | 496 to 511 | 2.85 to 3.07 |
| With the cap (3ec951f) | 149 to 157 | 2.83 to 3.18 |

That is still half as much again as 0.3.1. The shard's own beat, of up to 0.2 s, is the likely rest. Timing each round, in place of counting it, was rejected by reasoning: a small round
shares its turn of the loop with whatever else is ready, so the figure would be highest just where the hold should be least.
