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

`tests/node/recovery_search.py` puts every small history of seats, with lost, old and silent disks, to the rule. `generation_search.py` visits every order of foundings, crashes, rollbacks and joins around one write, on three and four nodes: 1.5 million states in its larger cases. One on five nodes did not end in three minutes.
Its decisions are the real code's, and its steps are a model. Neither finds a lost write. The second finds one when any of these is taken out: the start rule, stored numbers, marks, their inheritance, and the wait for *every* ticket.
The last needs an old disk as well as two founders at once, which our first small case lacked.

A replay is compared with etcd's own rows in `test_reading_a_copy.py`, which also flips the bits of a WAL, one at a time, but for long runs of zeros. None is misread. One in a frame's length can pass for a torn end, and the disk then counts as old.

## On running clusters

| Trial | Result |
|---|---|
| 19 rounds on 2, 3 and 4 nodes: kill all, roll back or empty a minority, and twice kill random nodes within 1.6 s of a founding. The script is not in the repository | Every acknowledged write present. Healthy 7 to 22 s after the last kill, on crowded cores |
| Clusters made by 0.5.0, with their first WAL file gone: three nodes stopped, and four killed | Both opened whole |
| The tests of reading a copy, of damage at rest, and of a copy with no base, on etcd 3.5.16 and 3.6.18 | Passed |
| `sim.promises` on four hosts: links cut both ways, a power cut, a partition of the leader, and full disks | Passed |
| By a second tester, a model: 19 rounds under sends on 2 to 5 nodes, with old, empty or damaged disks on a minority, and kills and pauses during the founding. The six on four nodes ran etcd 3.6.18. The script is not in the repository | Every acknowledged message present, once and in order |
| Kills of all at the least budget, with 14 MB of rows and a WAL near or past its first file, on 3.4.23 and 3.6.18 | A node peaked at 255 MB |
| A WAL of 304,000 small entries, on overloaded cores | A replay took 6.4 s of CPU, a rejoin 14 s, and a restart of all three 68 s |
| 440 MB of commits at the least budget | The log's directory peaked at 285 MB. It was 279 MB [before](when-a-disk-may-vote.md) |

## Costs

Seconds from starting every node after a kill of all, on four cores. The three restarts of each cluster were in a row, and its log was short.

| Nodes | Until all vote: 0.5.0 | Now | Until ready: 0.5.0 | Now |
|---|---|---|---|---|
| 3 | 2.1, 2.4, 2.2 | 2.7, 2.1, 1.8 | 7.6, 16.6, 7.5 | 7.2, 7.2, 7.1 |
| 12 | 8.2, 7.6, 9.0 | 19.4, 8.7, 16.6 | 23.4, 23.3, 24.1 | 35.7, 26.0, 20.3 |
| 11 of 12 | Never | | Never | 22.4 |

The slow starts of twelve are probably those in which the last node missed the founding, and joined as a learner. That was not checked.

- A whole cluster's start replays its WAL, at 14 µs for each small entry, and loads its rows again. A rejoin waits for the leader to do such a replay.
- Each 64 MB of WAL costs a short child process, and a second copy of the rows on disk.
- Cairn reads two private formats of etcd, the WAL and bbolt's pages, and knows the two kinds of guard that it writes itself. It no longer writes to either.
- Going back to an older release of etcd is still refused, though a new generation could do it, since nothing yet compares the founders' releases.
