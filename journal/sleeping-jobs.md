# One job for expiry, jobs that sleep, and no change stream

**Problem.** After [code was filed by subject](code-by-subject.md), 13 jobs still expired rows each in its own way, and an empty, idle shard started 376 runs a minute.
The review had also asked for tasks with due times, and for one stream of a shard's changes.

## Expiry

A table has a `Lifetime`, or an `@expires` function for one row, or both. The one job does the scanning, the reading again after a pause, and the scheduling. Nine jobs and the loop over returned servers are gone. No stored row changed.

- The earlier entry held that a callback would only hide a job. That is half true of the five tables whose rows do not hold their own age, such as inbox trays. They lose their loops and sleep while empty, but are still read hourly.
- Each table has its own turns. With one loop over all tables, a long or failing sweep would hold up the rest.
- The old jobs used three clocks, and the differences matter after a long stop, so `Age` names them. Unfinished uploads and the originals of redacted events went by one machine's clock. They now go by the time on which most nodes agree.
  The shard's cautious clock lost for those two: it would have delayed an erasure by a day of running.
- **Cost.** A row may outlive its lifetime by a twentieth of it, up to an hour. So a returned server's row goes up to three minutes late, where it was ten seconds.

Four expiry jobs stay, because no stamp in a row decides:

| Job | What decides |
|---|---|
| `expire_replies` | Time that owners have seen pass, in two generations. A stamp would enlarge every command's row |
| `expire_transactions` | The table is sealed, and loses rows by being rewritten |
| `expire_uploads` | A setting on which the nodes must agree |
| `forget_old_tags` | A count |

Queues whose last step is to give up, such as refused items and handshakes, also keep that step in their own jobs.

## Sleeping

A job names the table that is its queue, or returns how long nothing is due. `Table.put` wakes it, so no writer can forget to. A woken job runs when it would have if it had never slept, so no delay grew.

| Option | Why it lost (reasoned, not run) |
|---|---|
| A test for work, made at each tick | Still a read of the engine for each job and interval |
| Every writer calls `wake` | One forgotten call strands work until the shard next opens. Only jobs with work in memory or with due times need it now |

On 16 empty shards for two minutes, one run each:

| | Before | After |
|---|---|---|
| Runs a minute on each shard | 376 | 93 |
| CPU of the whole process | 2.7 s | 2.5 s |

The gain in CPU is within the noise of that machine. The 93 are sealing (35), the archiver (28), loans, departed fronts, caches and the clock.
They watch the budget, other processes or memory, and nothing announces those changes to a shard yet.

## Tasks

- A scheduled task waits in a table on its shard, and is handed to a front when due, 64 of a kind at a time. Letting the front sleep on it lost: other servers can cause such tasks, and 10,000 of them would fill a front.
- The search for a forgotten sender was a second queue, with a table, a back-off and a call to every shard each 5 s. It is now a kind of task. No release had that table.
- Each slow kind has its own turns, so searches that wait for dead servers delay no handshake.
- A task that goes through a user's rooms stores its progress after every 32.
- **No key for tasks.** Only handshakes would use one. Their schedule stays in memory, so that a new owner tries every row at once, and their job now sleeps until the next is due.
- Duties wait for a change of view or for a duty's end, where they polled four times a second. The pushers' duty still wakes twice a second, which also renews its front's lease on the shard.
- Four hand-written back-offs now use `Backoff`. Refused items and doubts rest for as long as their age, and slow links count rounds, so those stay.

## The change stream lost

The plan was a stored stream of events, redactions and cuts, with a cursor for each reader, for bridges, search and moderation. None of those reads a stream today. Two ways of writing one were [built](alternatives/change_stream.py), with no reader or trimming, so the figures are floors.
They are thousands of instructions for each event on its shard, by `tests/rooms/instruction_benchmark.py`, one run each:

| | `everyday` | `sends` |
|---|---|---|
| Before this work (e04d4be6) | 689.8 | 650.6 |
| With jobs that are woken (35309ab7) | 693.4 | 652.4 |
| And a row for each commit, naming its rooms | 697.0 | 659.0 |
| Or a row for each event | 704.0 | 663.9 |

So waking costs up to 0.5%, counting the other changes between those commits. A stream would cost a further 0.5 to 1% at best. That is small, but it would replace nothing:

| Present reader | Why it cannot move (reasoned, not run) |
|---|---|
| The outbound log | It is no list of a shard's events. It has only those that we send, in one order with EDUs and with changes to each room's servers, from which it works out the recipients. Those rows would stay, and senders would have to merge two logs. It also may not be told `Compacted`: a cut copies the bodies that it still owes |
| Pushers | They need a user's unread counts, receipts, invites and rules, from many shards. They already follow `/sync`, with a stored token as the cursor, and a room's shard writes nothing for them |
| Tasks and fetches | They are work to finish, in any order, and not changes to read |

The plan's mistake was to take these for four copies of one mechanism. When a reader of every room comes, start from the row for each commit: a room's event numbers already give the order within it.

## Counts

By `scripts/count`. Other work landed in between, so "after" adds only the changes of 65674d74, 35309ab7 and 922426d6.

| | 0.5.0 | Before (e04d4be6) | After |
|---|---|---|---|
| Durations | 516 | 559 | 555 |
| Jobs | 55 | 47 | 39 |
| Lines | 84,768 | 102,402 | 102,699 |

The plan expected less code. Sleeping and due times took more lines than the deleted loops had.
