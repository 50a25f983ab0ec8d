# Answering `/sync` from tails

**Problem.** In the `everyday` workload an event reaches 20 long-polling members and brings two or three EDUs
with it. At 2,000 events/s that is over 40,000 replies a second if each goes out alone, against 2,000 writes.
So the cost of a reply, not of an event, decides how many cores the server needs.

| Option | Verdict |
|---|---|
| Wake the long-poll, then ask the shards what changed | Reasoned only. A call and a rendering for every reader of every event, on the one core that owns the room |
| A stored inbox for each device | Reasoned only. Twenty writes an event, and 12,000 in the largest room, inside a disk budget |
| Each front follows a room once and keeps its last seconds, rendered | Built |

**Choice.** The shard renders an event once and pushes it to the fronts that have a reader. A room keeps the set
of devices that have read everything, and empties it at the first change, so a burst costs nothing more for a
device that has not been answered yet. Devices that stand at the same place with the same filter share one
excerpt. What a tail cannot tell is asked of the shard, for all of the user's rooms there in one call.

## Tokens

A token holds a position only for the shards of its user's rooms, and a position moves only when something from
that shard is delivered. A vector of every shard would have to be merged with the front's own for each reply.

## A departure that the user's shard has not heard of

A ban commits in the room's shard, and reaches the user's shard a moment later. Meanwhile the front still lists
the room, and its tail already holds the next message. The first plans were a table of departures in flight, or a
check of every room whenever a session starts. Neither is needed. A tail refuses to serve a stretch that
changes the reader's own membership, and the shard refuses to answer until the two records agree. So no token
passes a departure unnoticed, on any front, and fronts keep no state about it.

## Conflicts

Classic `/sync` cannot say "this event is in the timeline but lost". Sending it anyway leaves the client with
the wrong state, and dropping it leaves an unmarked gap. The timeline is cut just after it and marked `limited`.

The first version sent every reader to the shard whenever resolution changed state. That is right, but one
conflict in a room of 12,000 readers would make 12,000 calls, so fronts now get the corrected keys. With those
corrections removed on purpose, all three seeds of the random-fork test in `tests/client/test_sync_with_peers.py`
fail. Readers still all go to the shard after a gap, a change of over 64 keys, or a fork in a room whose history
is restricted.

## Holding replies

Replies are now [held by load](room-chunks.md#how-long-to-hold). This is the first version.

A reply costs about the same with one event or ten. Both ways were run side by side, once each, on a shared 32-core
AMD EPYC machine with a load average over 100, using
`python -m sim run everyday --scale 0.005 --rate 100 --seconds 15`, two fronts and three shard workers:

| | Replies | Whole server's CPU per event | p99 to `/sync` |
|---|---|---|---|
| Answer at once | 48,313 | 26.2 ms | 160 ms |
| Hold for up to 0.4 s, past 50 replies a second | 2,170 | 19.0 ms | 449 ms |

Holding won, since the limit is 1 s. The default threshold is 200 a second, so a quiet server answers at once.
The trigger is the rate of replies and not the front's CPU use, which stays low when it competes for cores.

An earlier comparison, with one front at 200 events/s, showed no difference (6.9 and 7.0 ms). Both runs were
overloaded, and made about as many replies (4,507 and 5,335): a front that is behind merges them by accident.

## What a reply costs

The aim was tens of microseconds, and it is not shown. On that busy machine `tests/client/measure_sync.py` gave
345 µs of server CPU for each long-poll reply, against 188 µs for a `whoami`, so about 160 µs is sync's own.

## From a send to its readers, up to 0.3.1

From `python -m tests.client.measure_sync`: one node with one front and three shard workers, over TLS, on
a shared 32-core AMD EPYC machine with a load average of about 130. The reader is in 1,000 rooms, ten of them with 5,000
members.

| | First request | Median | Server CPU |
|---|---|---|---|
| A send, and the `/sync` that shows it | 22 ms | 9 ms | 8 ms |
| A send, and 200 long-polls answered | 120 ms | 89 ms | 69 ms |
