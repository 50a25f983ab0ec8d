# Rolling upgrades

## The problem

Every upgrade stopped all nodes, and going back took a backup. A new release stamped `cluster.json` as it started and the log as its first worker joined, and every older supervisor then stopped.
Whatever a later release needs of 0.6.0 cannot be added afterwards, so it had to ship before there was anything to upgrade to.

## The choice

One number, the level. It continues the directory's format, and replaces the log's separate stamp (4), so the directory, the log, backups and a move's terms all hold the same number.
A release writes only at the cluster's level. Supervisors raise the log and their directory to the higher of the two, which also gives a new cluster its level.

| Race | What settles it |
|---|---|
| An old worker joins between the survey and the write that finalizes | Every join changes one key, and the write is guarded on that key |
| An old worker read the level just before it rose | Its join is guarded on the level |
| A node is added, or a move begins | The write is guarded on the roster and the move's state, and a move's first write on the level |
| A shard passes to an owner that has not heard | The shard's level is one of its rows |
| An old continuous backup is started | It reads the level after the heads, and ends before saving that instant |
| A front node is swapped for an old one between the survey and the write | It stores nothing, takes no view of the new level, and its supervisor stops at its next look at the log |

## Options that lost

These were reasoned about, and not built.

- **Ignoring unknown fields.** An old release that rewrites a row drops them.
- **A version agreed for each connection.** A stored row outlives the connection, and a failover hands it to any node.
- **The level in the roster.** Workers do not read the roster in their heartbeats, and 0.5.0 is kept out only by the old stamp's key.
- **A row for each node, written before its workers start.** No worker could then start while the log is down, and rows would have to follow removals.
- **Refusing the next level until conversions have ended.** Migrations stay for old backups anyway, so a later release finishes them.

## How it was tried

`tests/upgrade/` copies the source and gives the copy a level of its own, with a call, a row and a sealed index that this release cannot read.
Three nodes go forward, back and forward, and are finalized, while members write and read through each in turn. One node is killed in each step, and so is the command that finalizes.

The same steps passed the promise checker with `everyday` three times in three, with no wrong answer and nothing lost. Nodes and load shared three cores. These loads never used the new call.

| Nodes | `everyday` | Events | The checker's p99 in a drained restart | In a step with a kill | |
|---|---|---|---|---|---|
| 3 | 10/s | 7,885 | 76 to 496 ms | 2.4 to 2.7 s | 70 ms before the first step |
| 5 | 10/s | 19,231 | 0.2 to 19 s | 2.5 to 11 s | Tests ran on the same cores |
| 3 | 30/s | 25,441 | 0.5 to 117 s | 2.9 to 114 s | Overloaded once a second cluster ran on the same cores |

Trying it beside a real 0.5.0 showed that only `cairn node run` knew of the old nodes. Other commands blamed etcd, or said that no node ran, and `cairn backup` was silent for over 40 s.
The status advised declaring a node lost that had only missed the upgrade. Old nodes were first found by a ping in each old wire version, but that logs errors on a new node, so the status could not send it.
Their certificates carry no name of the trusted keys, which tells them apart in the handshake, and the ping is gone.

## What it costs

A number in each heartbeat, and one more key in each join. A node that starts, and a command on a machine with no running node, first ask every node for its level, which takes up to 1.5 s if one hangs.
The schema's check sees types and version numbers only. A change of meaning, or of a row packed by hand, has to be put behind the level by whoever makes it.

## Dropping level 6

0.8.0 runs at levels 7 and 8. Older data opens at 7 with every node stopped, and a cluster that runs at 6 is refused: the nodes that answer decide, not the directory.
Finalizing to 7 used to shut out machines that releases before 0.6.0 had only dropped. The commit that raises an old log's level now does that, so only a supervisor may make it, and a worker waits.
Real clusters of three nodes of 0.5.0 and 0.6.0 were refused while running, opened when stopped, and finalized with every message. 0.6.0 then refused the directories.

A wrong guess: raising the constant also changed the default of four stored fields, which the schema's test caught. They keep 6.
