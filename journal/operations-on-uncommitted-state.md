# How state machines run on a shard

**Problem.** Nothing uncommitted may be visible, commits take milliseconds, and thousands of
commands a second must build on each other. History is read in place from the vault, so any lookup,
even deep inside state resolution, may need the network. Auth and resolution are meant to be plain
synchronous functions that can be read beside the specification.

## Hiding uncommitted writes

| Option | Verdict (reasoned, not run) |
|---|---|
| Readers see the committed state, writers the overlay | Every cache of a room needs two versions, and a failed commit must unwind each |
| One command per commit | A room is capped at one event a round trip, about 100 a second |
| Everything runs on the overlay, and replies and pushes are held until the commit | A read on a busy shard waits for one commit |

We chose the last. A state machine has one state and caches freely. When a commit fails, or an
operation crashes after a write, the whole `Shard` object is dropped and reopened, so no code
anywhere undoes anything.

## Suspending inside synchronous code

| Option | Verdict (reasoned, not run) |
|---|---|
| `async` all the way down | Colours the auth rules, and costs a coroutine for each cached lookup |
| Raise on a cache miss, fetch, and run the operation again | Quadratic when a resolution misses thousands of blocks, and needs rollback |
| Threads | Needs locks around every cache, and switches at arbitrary points |
| A greenlet for each operation | One small dependency; suspension is invisible at the call site |

We chose greenlets. The danger is a hidden suspension between two writes, which only a cold cache
would reveal. Raising an error there would have turned a rare miss into a rare outage. Instead an
operation that suspends after writing keeps the shard to itself, and holds back the commit, until
it finishes its step. That costs latency and never atomicity.

## Retries

A caller that loses its connection cannot know whether its write happened. Making each of a hundred
operations idempotent by hand invites one mistake. `@command` stores the reply in the same batch
under a random call ID, so the retry gets the first answer. Hot paths that are idempotent anyway,
such as receiving events, use `@operation` and skip that row.

## Snapshots without a frozen engine

Log records are plain puts and deletes, so a scan taken while commits continue, followed by a replay
of every record since the scan began, is exact. The engine interface therefore needs no snapshots,
a standby runs no room logic, and a table added later is replicated and moved with no new code.

## A wrong guess

We assumed that a call could only be stuck on a dead or frozen worker, and watched connections with
pings. The first partition test hung: an owner cut off from the log still answers pings, and held
its uncommitted calls for ever while its successor sat idle. Callers now drop their connection to
any worker that leaves the cluster's view, and a worker that has been without the log for ten
seconds sends its callers away.
