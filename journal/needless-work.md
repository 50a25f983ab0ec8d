# Needless work under load

**Problem.** On twelve 4-core machines at 2,000 events a second, cuts and what follows from them took a quarter of the workers' time and about a core of etcd's.
The floor for a cut is a digest, a few rows and a range deleted, whatever its length. The rest was work for other rooms, or work done twice.
Figures from "before" are of 0.7.0, from profiles on those machines or on a slice of the workload. The gains are counts, as the machine was too crowded for timing.

| Cause | Before | Now |
|---|---|---|
| `cairn compact` made a request for each room, and each checked the operator's token with a linearizable read on two members | 85 requests a second took etcd from 0.7 cores to 1.6, and added 7,900 packets a second | A request for each shard, and one more for every 200 rooms or 10 s |
| Each cut read a copy of every room on its shard, to find those 30 days old | 3 to 8% of a worker, quadratic in rooms | Its own room's. All rooms once a minute |
| A cut deleted its old pins with the room held | 272 ms for 9,610 | 256 at a time |
| Each second a sender walked every queued event, for `cairn status` | 2 to 22 ms a second, and rising | Lengths, and the first events of each queue |
| Each process collected all its garbage every half hour | 0.2 to 0.5 s, once in 37 s among 48 processes | Only when memory has grown |
| A cut voided every reader's unread count | 85 to 150 calls a second, 4 to 11% of a worker | No call for a reader with the predefined rules and no unread highlight |
| A path's copies looked up each parent by its ID | 3.7 reads of an event and 1.5 of an anchor for each event, in 46 to 51 µs | 1.7 and 0.5, in 44 to 48 µs |

## Compacting by shard

Trusting the read for a second gave 0.9 cores, but admits a removed machine's secret for that second. So the request takes many rooms.
A first design gave it only a shard's number. But a request that is repeated after a failover would then have lost the count of all that it had cut. So it names rooms, and answers for those done before a failure.
A node that dies still takes up to 10 s of results with it: the rooms are cut, and the command's total is too low.

## Counts across a cut

The trial simply kept each count, so that compacted messages went on counting on that front, and not on another. That is a wrong answer.
What is unread in a thread is always its newest messages. So the count after a cut is the lesser of the old count and the messages that the cut leaves, and that number is the same for all readers.
The shard reads it from the tallies, a row for 128 events, and pushes it with the cut.

A first version also let the front deliver messages that a cut had just taken: only the voided count had sent such a reader to the shard. A test of `--at-once` showed it, and the front now looks for them by number.

The shard is still asked by a reader with rules of their own or someone ignored, an unread highlight or state event, or over 100 unread threads, and in a room that keeps over about 250,000 messages.

## Collections

Cycles that the samples miss now stay until a process has 8 million small blocks, or 256 MiB more that no class explains. Timed collections had found 188 to 16,370 objects each.

## What else asks etcd

A probe counted calls by their caller on five nodes at about 90 events a second, with compaction, a kill and a drain. In a minute under load there were about 3 linearizable reads a second, and no caller made more than 1.1.
There were 30 guarded commits a second, nearly all through `commit_for_certain`, and each is confirmed by a second member. Those are what is left to reduce.

## Not built

**Signing an event once.** Each of a local event's 4.7 senders signs it, for 0.4 cores of 40 at 5,000 events a second. Of 28 to 32 µs, 22 to 27 are Ed25519 itself, so there is nothing to trim around it.

- The shard could sign as it pushes. That saves about 0.3 cores on senders, which can wait, and adds 0.1 to workers, which are the limit, and most to the busiest (both computed). Workers would also need the key, its rotations and its removal after a move.
- The front that took the write could sign after its reply. But the shard pushes in the same beat as it replies, so the signature needs a frame to every sender, and a fallback for when it is late. That is the design to try, with senders signing only as they fill a transaction.

**A range in place of copies.** Copying what absent servers are owed was 61% of a cut. It takes about 45 µs an event: a quarter to unpack it, and most of the rest for three or four rows.
A range would leave the sealed messages where they are, from the first that is lacked. It needs all of these, behind a level:

- The sweep, and the expiry of records and anchors, stop at the range, which moves as debts are paid. Members must still see those events as compacted.
- Its packed bytes are charged to `shares.outbound`, and it gives way in the order of `undelivered._make_room`. A range cannot drop a path and keep our own events, so it must turn into copies under pressure.
- A redaction finds its target there, as do bulk redaction and a room's own rule.
- `verify` and the weighing of cuts count it.
