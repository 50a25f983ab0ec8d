# Sending to thousands of servers without a queue for each

Lanes and cursors stand. Polling and lingering [have been replaced](pushing-to-a-few-senders.md), and the log
[no longer copies bodies](what-an-absent-server-is-owed.md).

**Problem.** A local event goes to 20 servers on average and 2,000 at most. At 2,500 local events a
second that is 50,000 deliveries a second, and some of the servers are dead. Every write is replicated
through the log, so what is stored for each delivery sets the cost of the whole server. Fronts do the
sending and may die at any moment.

| Option (reasoned, not run) | Rows written for an event in a 2,000-server room | Trouble |
|---|---|---|
| A queue for each destination | 2,000, and as many deletions | Also crosses shards |
| A cursor for each room and destination | Up to 2,000 as acknowledgements come | The same cost, a little later |
| A cursor for each shard and destination | 3,000 a shard for every save | A dead server holds the log for ever |
| **A cursor for each shard and lane, with a short list of laggards** | 1, and one row a shard every 2 s | Needs a second path for servers that stay behind |

**Choice.** The last (`rooms/outbox/outbound_log.py`). Servers hash into 256 lanes, and fronts take
lanes by rendezvous hashing, so nothing is handed over: a front that gains a lane reads from its cursor.
The shard refuses a front whose lanes differ from the cluster's view. That fence is for economy only.
A repeat is harmless, and random transaction IDs need no coordination, even between two clusters.

A server that fails for a minute moves to the second path: one mark for each room, and the rooms' tips
when it returns. After its first missed event in a room, each further one costs a set look-up.

Three details that the obvious version gets wrong:

- **Who gets an event is decided when it is stored, not when it is read.** Using the room's present
  servers would hand a newcomer messages from before its join. Storing the list would cost 2,000 names a
  row. So the log records changes to the set, and events share an immutable copy in memory.
- **The log holds the event's body.** A pin would save the bytes, but then every pull would open rooms
  and might wait for the vault, and a cut would have to know about cursors. With the copy,
  `cairn compact --keep-newest 0` cannot take anything that is owed.
- **A push overtakes a reply.** The first draft took a server's retry time from the reply to its
  write-off. If the server spoke in the same commit, the stale reply overwrote the news, and it would
  have waited up to six hours. Found by reading, not by a test. Senders now read only the pushed copy.

## Lingering

A transaction costs a signature and an HTTPS request however little it carries. The wait before each is
proportional to the number of destinations that are waiting, which holds a front near a set rate of transactions
until the wait reaches its cap of about 2 s, and is zero on a quiet server. The rate was 100 a second in the
run below.

`python -m sim run everyday --scale 0.01 --rate 200 --seconds 15 --processes 2`, with two fronts and two
shard workers; 786 local events to 19.5 servers each. Both ran at once on a 32-core AMD EPYC machine at
a load average near 150, so trust the counts and not the times.

| | Transactions sent | Remote p99 | CPU per event |
|---|---|---|---|
| No wait | 5,020 | 1.6 s | 9.33 ms |
| Lingering | 2,243 | 1.8 s | 9.26 ms |

We expected a visible saving in CPU, and at this size there is none: with 60 servers, pulling each shard
only every 0.1 s and sending one transaction at a time already batch a good deal. The case for lingering
is the full 3,000 servers, where it bounds the rate whatever the traffic. That has not been measured.
A [later trial](cheaper-fronts.md#sending-at-once-or-lingering) at 1,000 events/s did show a saving.

## One beat for reading and sending: not kept

With 24 fronts and 48 shards the logs are read up to 2,880 times a second, and an event waits twice: 0.4 s to be
read, and up to 1.9 s to be sent. We tried one beat of up to 1.9 s for each front, on which every shard answers and
every server then gets a transaction. By arithmetic that is a quarter of the reads for the same delay.

`python -m sim run everyday --scale 0.15 --rate 400 --seconds 20 --processes 2 --set processes.fronts=10`, one node,
with server and load sharing four nearly full AMD EPYC cores. Two runs each, taking turns.

| | CPU for each event, ms | Transactions | Reply p99, ms | Remote p99, ms |
|---|---|---|---|---|
| Lingering | 7.3, 7.8 | 5,655, 5,736 | 116, 164 | 2,116, 2,116 |
| One beat | 7.5, 7.8 | 5,070, 5,262 | 172, 264 | 2,181, 2,181 |

It saved nothing that we could see, and replies got slower, probably because the work comes in bursts. It was not tried
on separate machines, where a frame costs more. The code is `alternatives/sending_beat.py`, and last ran at `36a6eac`.

## What a cut keeps for a slow server

A peer gets our events from the log, but may lack their parents from other servers. Pinning those for every row in
the log failed a test at once: rows stay about 4 s after delivery, so `--keep-newest 2` kept events that nobody needed.
A cut now pins only for servers that a front has reported as behind. A cut that keeps less than those 4 s can still
take a parent that a peer is about to ask for. Making the cut wait for the report would close that, and was not built.
