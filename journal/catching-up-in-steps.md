# Catching up in steps, and a fence that does not scan

**Problem.** 0.7.0 could not finish the move of a large Synapse.

- Beside forty rooms of 50,000 memberships and 300 sending servers, the fenced work took 9.2 s, and the cutover was refused.
  Any change of membership made it read a room's memberships again, and it searched the same 10,000 to-device messages once for each server.
- Taking 100,000 and a million rows from the queue cost 0.2 and 13.6 s, as each take passed over all that were deleted before.
  It was one transaction, so a crash repeated all of it, and PostgreSQL could not vacuum.

## The fence

The first diagnosis named those two scans. Reading found three more, which need live traffic to show:
the members of any room with an event that the sender had not reached, the members of each room of a user whose device change was not yet addressed, and every debt to every dead server.

| What is needed | How it is had now |
|---|---|
| A room's servers, and their first joins | Rooms of over 1,000 memberships are read once, before writes wait. Later changes are folded in from a position kept for each room. Smaller rooms are read afresh |
| Debts | Only rooms with events past the sender's last position are read again, and those in which a server with a new success was behind. From level 8 only the debts that differ are written |
| To-device messages that may come again | One pass before the fence, and then only new messages and new pairs of a message and a member |

One position for all rooms lost: a join that commits late would be missed, and the old margin of 1,000 positions was a guess. Within a room commits are in order.
One witness for each server lost to a count of its members: when the witness leaves, finding another is a scan.

Behind the fence these still grow, though not with rooms or events: one row for each known server, and the counts of losses, which read the tables of accounts, tokens and pushers.

## The queue

| Option | Outcome |
|---|---|
| A serial key, taken in ranges (a trial: 1.8 s for a million rows) | Lost. A row can commit after a higher one, so a cursor skips it. It rewrites a table that 0.7.0's triggers are filling. And a receipt that changed 1,000 times is copied in many steps |
| An index on part, key and item | Lost, by reasoning. Each write of Synapse's would touch a random page of an index that grows by gigabytes a day |
| Letting the first copy run on to Synapse's own persisted position | Lost, by reasoning. If that position is ever too high, a room passes over an event for good |
| **Events by an index on their position, and all else by sorted scans of a million rows** | Chosen. No cursor into the queue is kept, and the triggers and columns are 0.7.0's |

**Events.** A step reads the lowest queued positions and their events in one short snapshot. Those are each room's next, whatever has yet to commit. It writes to the shards with no snapshot open, and then deletes its rows.
The readers of the first copy share this by room. A queue of 0.7.0's gets the index concurrently, and 0.7.0 can still use it.

**All else.** A held cursor lists a million rows, grouped by subject, so repeats are copied once. Each step reads some of them by their places, copies what they name from the same snapshot, deletes them and commits.
A receipt or a state may name a new event, so such a step first copies the events that its snapshot has. The comparison and the last pass over rooms go in the same steps.

Strictly, this is not linear: the queue is vacuumed after each million rows, and a vacuum reads its whole indexes. That is a few seconds beside minutes of copying.

**What it costs.** Synapse's write of an event adds an entry to one more index. A step ends between groups of 32 subjects, or of one large room, so a slow group makes a long snapshot.

The exception is a full budget, which can hold a write for ten minutes. In a snapshot older than 30 s that wait raises `Stalled`: the step commits the groups that are done, waits outside, and begins its group again.
Cancelling any late step lost, as a write that it had sent could land after the retry's, and a group that is simply slow would never end. Starting the command again lost, as it repeats the whole comparison.

A low `--rate` is no stall. A snapshot older than 30 s stops waiting for that rate, though never for the budget's pace, and the wait is made up between snapshots.

**Readers.** None goes far ahead of the lowest queued position. But that position can turn up after the reader of its room has ended, as when a partial join completes, and the others then waited for ever.
So each gains at least a window in every step, as the slowest does, and ends when its own share is empty. The command copies what is left.

## The forecast

`check` assumed 2,500 events a second whatever the cluster. It now adds up costs: 400 µs an event in shard workers, shared among nodes except for the busiest room, or else the time of reading, if that is longer.
The others are from one run each on 0.7.0: 5 µs a row of state groups, 15 µs an entry of current state, 17 ms an account, and 42 µs a backed-up key, or 12 to compare it.
That nodes divide the time is **not measured**, as all runs had four cores.

## Measurements

From `tests/importing/scale_benchmark.py`, into one node. Four cores were shared with other work, at a load of 120 to 290 on the machine's 32, so wall times are long and uneven. One run each, and 0.7.0 was not run beside them.

| Events | Stage | Wall | CPU an event: all, command, PostgreSQL, shard worker | `check` said |
|---|---|---|---|---|
| 30,000 | Copy | 44 s | 566, 207, 80, 257 µs | 14 s |
| 300,000 | Copy | 145 s | 372, 88, 35, 187 µs | 122 s |
| 30,000 | Catching up | 26 s | 531, 183, 113, 223 µs | |
| 300,000 | Catching up | 163 s | 499, 116, 97, 211 µs | |

| Memberships | Two rehearsals | Cutover | Longest send | PostgreSQL's CPU over all three |
|---|---|---|---|---|
| 2 million, reading all 10,000 to-device messages and every part of the queue in each pass | 1.44, 1.48 s | 1.75 s | 1.38 s | 54 s |
| 2 million | 0.86, 1.53 s | 1.42 s | 1.18 s | 43 s |
| 20 million | 0.95, 0.82 s | 1.38 s | 1.95 s | 330 s |

Only `room_memberships` had that size: the rooms' current states were small. A test counts the rows that a pass reads beside a state of 20,000. The pause at 80 million is extrapolated.
The aim of ten minutes for a day's changes is not shown. It is 72 minutes of CPU, 30 of them in shard workers, so it needs several nodes, and receipts and other changes are still copied by one process.

A move that the real 0.7.0 began was continued by this command, then by 0.7.0's again, and cut over at level 7, with all states and histories right.
