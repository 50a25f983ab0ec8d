# Moving in from Synapse

**Problem.** A server's rooms, sessions and keys are in Synapse's database, which may be several times the budget. Members and other
servers must notice nothing but a pause, and the two servers must never both sign. The [manual](../docs/moving-from-synapse.md) has the steps.

## Choices

| Question | Choice | Instead of, and why |
|---|---|---|
| Whose verdicts? | Synapse's, with its state at every event | Replaying through `Room.receive`. In a prototype that gave another state in 4 of 10 rooms: Synapse never corrects a state that it took across a gap, and a purged room cannot be replayed |
| In what order? | All rooms together, by Synapse's stream | Room by room, which touched 2.6 pages an event against 0.16, and would fill the budget with one room's past |
| Who remembers? | The shard. It commits a cursor with each event, and answers a step with the state group or auth events that it lacks | A reader that tracks what it has sent, whose memory would grow with the database and be lost in a crash (reasoned) |
| What holds the budget? | The governor. Events keep Synapse's times, and the copy obeys the published pace | Planning a cut and copying only anchors before it. In the prototype that was 1.8 times as fast, but it is a second way to compact, and rests on an estimate |
| What stops Synapse? | A trigger on each of its tables, and a raised `schema_compat_version`. See [the live move](moving-in-live.md) | The version alone, which Synapse reads only as it starts. One that was paused while its connections ended looked stopped, woke after the copy, and acknowledged a message that the cutover lost |
| Old sync tokens | Position zero | An error, which matrix-js-sdk retries for ever, or a first sync, which omits left rooms |
| To-device messages | They keep Synapse's positions, in an era before the shard's first | A table from old positions to new |
| Passwords | bcrypt stays, with the pepper encrypted beside each hash | Hashing again at sign-in, which would be a second writer of passwords |
| A partial join | It blocks the move | Asking a peer for the state afterwards. That was built, and failed: such a state can name no other server to ask |

The decision is a compare-and-swap on a row in Synapse's database, so only one of a cutover and an abort succeeds. The cluster gets the key after it.

## Measurements

One run each, of one node, with PostgreSQL 15 and the command on the same 4 cores of a busy shared machine. The rows were generated in Synapse's schema, and fitted in memory.

| Source | Budget | Copy | `check` said | Notes |
|---|---|---|---|---|
| 150,500 events in 100 rooms, 366 MB | 20 GB | 32 s | 61 s | The shard worker took 27 s of CPU. The command took 11 s and 132 MB |
| A room of 120,000 members, of whom 110,000 came with our join | 20 GB | 41 s | 47 s | The command took 167 MB, and holds all of a join's state keys at once |
| 5,000 accounts, 10,000 devices, 3,000 files of 100 kB | 20 GB | 56 s | 72 s | The command took 32 s of CPU |
| 140 MB of messages that do not compress | 20 MB | About 5 minutes | | Disk use stayed near 13 MB. `check` does not allow for waiting on compaction |

Each cutover took under 2 s. A cold disk was not tried.
The tests of rooms, peers, keys and real clients also passed once with two event persisters and two federation senders. The suite leaves that out, as it would need Redis.
