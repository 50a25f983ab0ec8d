# Generations of the log

**Problem.** 0.5.0 kept one cluster of etcd for ever, and repaired it in place. With no leader, it restarted members on their old files, or edited one's write-ahead log (WAL) and grew a new membership from it.
Three kinds of bug followed, and six fixes had each narrowed one:

| Kind | Cause |
|---|---|
| [A node that returns](bugs/paused-node-declared-lost.md) overrules later writes, or loses its own copy | Its old member could still talk to the others, and only a term ranked the copies |
| [A damaged copy](bugs/only-two-copies-differ.md) cannot be told from a sound one | etcd reopened its database, which has no checksums |
| [Deleted text stays](bugs/a-torn-etcd-file-kept-deleted-text.md) | etcd repaired its own files |

So no member is restarted now. A *generation* is a new cluster of etcd on empty directories, loaded from a replay of the best WAL. [Storage](../docs/developers/storage.md#starting-without-a-leader) has the steps.
etcd still orders every write. As before, only the choice of a copy after a stop is ours.

## When to found one

| Option | Verdict |
|---|---|
| **Routinely:** at each restart of a node, change of the roster, and 48 MB of WAL. Found the next beside the last, copy ahead, seal, and open | It would also delete learners, seats and the base. But two generations must share the disk |
| **Only without a quorum.** A node that returns to a running log joins as a learner, as before | Chosen. A running cluster's log never pauses, and the old files shrink to one before the new ones are made |

`alternatives/log_renewals.py` tried routine renewals on three bare members of 3.4.23, on four quiet cores, three times each, with no other writer:

| Rows | Pause, from the seal to the opening | Disk on one node |
|---|---|---|
| 1 MB | 13 ms each time | 259 MB |
| 32 MB, the most that writers allow at the least budget | 12 to 13 ms | 401 to 404 MB |

We expected the pause to decide, and it did not, though that figure leaves out the clients' finding the new ports. The disk did: the log alone would pass the least budget of 400 MB, so some clusters of 0.5.0 could not upgrade.

## What it took

- **A base.** etcd must take snapshots, or its WAL grows for ever, and its own snapshot is the unchecked database. So before a file is deleted, a child process replays it into a checksummed file of rows.
  Reading the rows from two members lost, by reasoning: under a flood the revision is compacted before a large read ends. A member that is sent a snapshot fetches another node's base, so no database ever enters that chain.
- **Reading the database once.** A copy of 0.5.0 has no base. Starting etcd on it with `--force-new-cluster` would cut off its tail, and needs a scratch copy and the same release. A reader of bbolt's pages takes 60 lines and changes nothing.
  Its rows are worked out again from the other nodes' databases until two agree.
- **A certificate for each generation.** We first thought that a new cluster ID shuts old members out. But a joiner takes its ID from the first member that answers. A woken member of the old generation would have given it an old seat with an empty log, and the two would be a quorum of three.
  So peers must show the generation's name in their certificates. This was found by reading.
- **No quota.** What etcd's quota refuses differs by release, so a replay could not follow it. It never bounded our nested transactions in 3.4, and writers hold back by themselves.
- **Fewer waits.** A node counts as unbroken for as long as its supervisor runs, even once its member has ended. So two members that differ, or one that hangs, recover while a third node is down.

## The searches

`tests/node/recovery_search.py` puts every small history of seats, with lost, old and silent disks, to the rule. `generation_search.py` visits every order of foundings, crashes, rollbacks and joins around one write, on three to five nodes.
Its decisions are the real code's, and its steps are a model. Neither finds a lost write. The second finds one when any of these is taken out: the start rule, stored numbers, marks, their inheritance, and the wait for *every* ticket.
The last needs an old disk as well as two founders at once, which our first small case lacked.

A replay is compared with etcd's own rows in `test_reading_a_copy.py`, which also flips the bits of a WAL, one at a time, but for long runs of zeros. None is misread. One in a frame's length can pass for a torn end, and the disk then counts as old.

## Costs

- A whole cluster's start replays its WAL and loads its rows again.
- Each 64 MB of WAL costs a short child process, and a second copy of the rows on disk.
- Cairn reads two private formats of etcd, the WAL and bbolt's pages, and knows the two kinds of guard that it writes itself. It no longer writes to either.
- Going back to an older release of etcd is still refused, though a new generation could do it, since nothing yet compares the founders' releases.
