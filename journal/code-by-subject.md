# Code by subject, and one of each mechanism

**Problem.** A review found three heaps (`rooms/client`, `rooms/write` and `federation/inbound`, with 54, 37 and 40 files), a circle through nine parts of `rooms`, and several copies of one mechanism.

## The move

The layout was first written as a map from old names to new ones, and tried against the import graph until no two sibling packages imported each other. Only then did files move. The pinned schema did not change by a byte.

| Planned | What happened |
|---|---|
| The outbound log in `federation/send/shard` | Receipts, typing and an indexer write to it, and `rooms` lies below `federation`. It is `rooms/outbox` |
| `membership` as a top-level package | It needs `services/accounts`, and `services/rooms` needs it. It stays in `services` |
| `ingest` beside the three stages | `ingest` calls the code for gaps, which calls the stages. So `intake` lies above `gaps` and `unverified`, and `write` below |
| The gap filler in `fetch` | It also finishes transactions, and the receiver fetches. It is in `receive` |
| One entrance from `ingest` to each of `gaps` and `unverified` | Not done, as it changes code |

The graph also showed circles in `cluster` and `services` that the review had not listed. Nine moved files ended those, and three small interfaces ended the two circles that hid behind `TYPE_CHECKING`.
A few modules in `front/` still declare a shard operation that only they call.

## The mechanisms

- **Routes** name their guard, with no default. An enumeration of callers lost to a function, because seven guards are particular to one or two routes. The handler's `who` is not type-checked against the guard.
- **Lifetimes.** One job deletes rows that only need deleting. Most expiry jobs also release a reservation or tell someone, and they stay: a callback would have hidden them and not removed them.
- **Tasks** are the old errands, in `cluster/tasks`. One that raised an unexpected error used to wait until its front restarted. It is now tried again, and an admin can list it.
  The back-off is not stored, so that a new front tries at once. No task needs a due time yet, so there is none.
- **Duties** replace the three loops by which tasks, pushers and the gap filler adopted shards.
  A duty can be cancelled in the middle of a follow, which the old loops never were. The pushers' first version then ignored the late snapshot, and started no pusher when the shard came back.
  A run of the promises lost a push just after fronts returned. That cause is inferred from the timing, and a test shows it.
- **No change stream was built.** Its two planned readers do not exist yet, and their designs use messages between shards and filters beside the sealed runs.

Lifetimes, due times and the change stream were [taken up again](sleeping-jobs.md) later.

## Counts

By `scripts/count`. The later figures include many fixes, the move from Synapse and the continuous backup.

| | 0.5.0 (da98e64b) | Before (61064573) | After (eb0ce2cd) |
|---|---|---|---|
| Durations | 516 | 522 | 559 |
| Jobs | 55 | 50 | 47 |
| Lines | 84,768 | About 92,000 | 102,398 |
