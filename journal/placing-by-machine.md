# Fewer shard workers, placed by machine

**Problem.** Twelve 4-core machines ran 24 shard workers. With one worker a node, a trial's workers used 8.8 cores at 5,000 events a second, against 12.0, as each has its own rounds, links and heartbeats.
But the busiest was then 83% full at 3,000/s, and after five deaths only seven would be left.

**Choice.** About twelve workers always run, and supervisors start spares under load. [Storage](../docs/developers/storage.md#spare-workers) has the rules.

| Option | Outcome |
|---|---|
| Always one worker a node | Not built. It leaves no room for five deaths |
| Keep the second worker running, with no shards | Not built. Its heartbeats, its row in every view and its memory would stay |
| Start above 0.65 of a core for 5 s, at each machine's own pace. Stop one a minute, below 0.5 | **Lost on twelve machines.** At 2,000/s, 19 workers ran and used 7.1 cores, where the trial's 12 used about 6. Hosts stole 4.2 cores, and two machines had shed all their shards. Stolen time and their absence both counted as a shortage |
| Start above 0.75 for 20 s, at the usual machine's pace, counting starved machines as present. Stop below 0.6 | On [twelve machines](twelve-machines-at-0.8.0.md) at 3,500/s none started, though nine workers took 0.8 of a core or more and 14 cores were idle. Slow machines carry less than the average |
| The same, above 0.55 and below 0.45 | Kept, but not shown to help: its one run on those machines was the worst, under the worst hosts |

**Costs.** A spare starts alone, so it shares no memory with the others. A sudden lasting load waits 20 s for it. The first worker's engine keeps buffers sized for sharing the node.

## A machine that is fuller than the rest

The balancer knew each worker's pace, but not its machine's fronts, kernel or neighbours. At 3,500/s, five machines with over 3.2 busy cores had 85% of the late replies.
Now a worker reports the cores that all else leaves it, and what it lacks counts as load. Idle time alone would rise as shards left, and call them back.

**No gain has been timed.** In one run, four nodes had a core each at 400/s, on a shared machine, and a third of one core was taken. That node's four shards were planned away 42 s later.
The reply's p99 was 172 ms in the stage before, and 427 and 284 in the two after, so the limits did not hold. There was no control.
On real machines stolen time wanders within a minute, which is faster than this follows. Late replies there came in bursts of 10 to 15 s. Whether moves or stolen time cause them is not known, so the simulator now lists the moves.

**Lanes move last,** and only off a machine with next to no idle time. Weighing them smoothly was not built: each heir reads inherited lanes through a second subscription, so any move makes every sender decode each row twice.
Joining the two subscriptions would repeat some seconds of sending, and is not built either.

**One move at a time** has a price. Five nodes that return need over 20 moves, at 2 to 5 s each.

## A dead node's clients

Sharing began only once 32 handshakes waited. With P-256 that line never forms. We called one of four local nodes with 1,400 TLS clients, at 500 a second, with sharing forced on:

| Three runs of each, in turn | Handshakes on each node | Seconds |
|---|---|---|
| Only a long line is shared | All 1,400 on one, each time | 3.4, 3.1, 3.0 |
| So is a surge | 436 to 446 on that one, and 312 to 330 on the others | 3.3, 3.1, 3.1 |

This had been [built and removed](bugs/only-the-senders-fell-behind.md), when it was tried only on full machines. It then waited for a front's loss to be known, which may come after the callers. Now any surge counts.
A forwarded connection still crosses the first node, and ends with it. So a rolling restart still hands each node the sockets of those before it.

## While all machines are full

Balancing and new standbys wait, background work gets its shortest slices, and members are refused sooner. Servers are still held, as a Synapse that is refused stays away for ten minutes, and they bring most of the load.
Unread counts are still rebuilt. Only tests with forced figures cover these rules.

## The promise checker

Five nodes and their load shared four cores of a crowded machine, with a kill and a drain. The first and third runs passed, with outages of 12 to 25 s. **The second failed,** with outages of 35 and 68 s.
Its record was deleted before anyone read which promise broke, so the cause is unknown, and the third run does not clear it. The third also had others' later changes.
