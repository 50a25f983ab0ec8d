# A continuous backup

**Problem.** A restore from a daily backup brought back changed passwords, closed accounts and removed admin rights (`restored-credentials`). A test signed in with both kinds of password after a restore.
An ordinary backup cannot simply be run more often: its instant needs every record in etcd, which about doubles the time of a reply for a minute, and it reads all of its files.

## One instant

A front writes to one shard and then to another, and shards post to each other. So heads that are read one by one can hold an effect without its cause.

| Option | Outcome |
|---|---|
| Hold all commits while the heads are read | Reasoned. Twice a second, every reply would wait for the slowest worker |
| Cut by the workers' clocks | Reasoned. It is right only while they differ by less than a commit takes |
| Check the counts of the outboxes | Reasoned. It misses what passes through a front |
| A logical stamp on every frame and record | Reasoned. It changes a stored format, and quiet shards must send stamps too |
| **A marker that spreads ahead of messages** | Built. One extra message on a connection after each rise, and none on a server with no such backup |

The marker does not pass through the log, and a change of owner does. So an instant counts only if the tenures were the same before and after it.
Nor does it pass through clients. Of two requests that one client makes through different fronts while the marker spreads, the instant may have only the second. Both belong to the last second, which a restore may lose.

## The directory

A point lists every blob, so it is too large to write twice a second. An increment holds only the new records. Each is a whole file with a checksum, so a kill leaves nothing to repair.
The backup writes its own segments and takes only the server's snapshots, since a busy shard replaces its segments within seconds.

The server keeps no blob for the backup. Keeping condemned blobs within the scratch share was the plan, and lost: the sweep of every new owner would have to know of them, and a backup that is down would hold that share.
If a blob has gone, the record that dropped it is at most one instant away. Owners keep up to 8 MiB of each shard's records in memory, for a minute after the backup last asked.

## Replies that wait

The wait is at the front, after the whole request. In the shard's operation it would have missed a retry that a new owner answers from its stored reply, and a request that writes to several shards would have waited for each.
The first design released a request once the saved marker passed the front's own. But markers start from zero after a restart, so a paused backup could have released requests that it did not have.
Now the backup fetches a ticket from the worker, and returns it after an instant that it began later.

**Cost.** On three idle nodes such a reply took 60 ms, and the same after a node was added and another removed. When the backup dies, it waits for up to 15 s.

## Under load

Three nodes on four full cores took `everyday` at 300/s while the governor cut, through a kill and an erasure of one node, a kill of all, and the copy of a move. An encrypted backup was killed every 33 s, checked by opening every shard, and started again.
It was whole all twelve times. Its last instant was 0.1 to 0.8 s before the kill, and once 1.5 s. It took a fifth of a core, starts included, and up to 260 MB of memory. Its directory stayed under 170 MB, for 125 MB of data.
A first copy that takes hours has not been tried.

A second tester, a model, ran sends, uploads, sign-outs, password changes, key backups, and invites, joins and kicks between shards, at up to 50 sends a second.
Each run killed the backup and restored from it, and compared the result with what clients had been told. None lacked a confirmed credential, members' syncs agreed with the rooms' state, and `cairn verify` passed.

| Before the restore | Messages lost, when all nodes were killed with the backup |
|---|---|
| Encrypted. Each of three nodes paused, for 3, 8 and 20 s. A second follower refused, and an ordinary backup beside it | The last 0.04 s |
| Five partitions of 2 to 12 s, one of them one-way, with the backup reaching both sides. Destroyed during the last | 0.08 s |
| A move through pauses of 6 and 10 s, and then following the new cluster in the same directory | None before the backup's kill |
| A move through those partitions. No shard was rebuilt or copied again | Not killed under load. The move lost none |
| A first copy of 100 MB at 1 MB a second, which took 110 s | 0.03 s |

A directory that filled ended the command with the cause, was whole, and was followed again once the server had deleted the uploads.

**`--at` could restore the next day.** A point is named for its first instant, and a quiet server adds increments to it for hours. So a restore to the day before a mistake could hold the mistake.
It now stops at the end of the period that was asked for. A whole name still gives the whole backup, since operators copy that from `--dry-run`, and the command says until when it runs.

## What no backup avoids

Take two pasts that are the same until the backup's last instant. In one, Zoe then changes her password. In the other she does not. Passwords, admin rights and the closing of an account that is in no shared room reach no other server,
so once the cluster is lost, all that survives is the same in both, and a restore must treat her old password alike. If it accepts it, it has undone a change in the first past.
If it refuses it, it must refuse every member's, since any of them may be Zoe, and then nobody has anything to prove who they are. Tokens differ, because a member who loses one still has a password: so a restore ends all sessions, keeps the passwords, and says so.

That covers an ordinary backup, and a restore to an earlier day. It also covers a continuous backup that is cut off, since a server cannot tell that from one that is dead, and no write reaches it either way.
The server can then confirm a change that the backup lacks, or confirm none until the backup returns. No design does both, so the operator chooses with `backup.required`.
It is off because a dead backup would otherwise stop every new device from uploading its keys, while the loss needs the whole cluster to be destroyed before anyone has heeded the warning.
Refusing to *make* the change would be worse than either: a stolen token would stay valid.

`tests/backup/test_credentials_after_a_restore.py` asserts each of these.

**A second reader, a model, checked this.** It holds for an ordinary backup, and for a continuous one that is dead or cut off. It does not cover one that is in reach and merely behind:
a design that saved records ahead of uploads, or credentials apart from whole instants, would have the change. That was a bug.

So the backup now sends the workers heartbeats once it has made its first copy, also while it catches up after a restart, which a second reader found missing. And while they hear it an unsaved change gets a 503. The price is that slow storage holds up registration and key uploads.
Saving records ahead of uploads would avoid that, but a restore would then have uploads with no content. That was not built.
