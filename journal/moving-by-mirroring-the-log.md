# Moving: mirror the log and the vault, and verify without stopping

**Problem.** The new cluster has another size and engine, tables will be added later, and the pause must not
grow with the data. At activation five of its nodes may be lost, so its copy must already be durable there.

| Option | Verdict |
|---|---|
| Export and import each table | Reasoned. Needs code for every table, and a way to follow each |
| New workers restore from the old log and vault, and snapshot themselves at the end | Reasoned. The least code, but the last snapshot is inside the pause, and the new cluster needs a credential of the old authority, which cannot be revoked after an abort |
| The new cluster applies old records as commits of its own | Reasoned. It would write blobs in the old cluster's namespace while that one still does |
| **Mirror each shard's log keys and blobs, unchanged** | Built. The result is an ordinary shard, so activation is an ordinary failover |

The runtime needed one new rule for both sides: under a seal, nobody owns a shard. A standby is a cluster that
starts sealed, and a retired one stays sealed. Epochs jump to the next multiple of 10^9, because blobs are
copied before they are published, and a name of the old cluster's may be here with no record that mentions it.

**Verifying.** A digest of a whole shard needs a frozen engine, and a digest kept up on every write needs the
old value of each row. Instead the old owner digests 1,000 rows at a time and names its last record, and the copy
steps to exactly that record. The only cost on the write path is one xxh3 of each record, for the running digest.

**Pins.** The plan was a list of blobs that the old cluster must not delete. But copying an old snapshot is of no
use once the segments after it are gone, and a catalogued blob that is deleted need not be copied at all. So a pin
only puts off the next snapshot.

**What the copy costs.** At first the copy tripled p99, and we looked for the load that it puts on the old cluster. It was mostly the
test: both clusters shared their machines. Reply p99 under `bulk` at 2,000/s from three nodes, one run each:

| The standby | Step every | Before | Copying | Following |
|---|---|---|---|---|
| Three nodes on the same machines | 0.25 s | 116 ms | 506 ms | 320 ms |
| The same | 0.85 s | 117 ms | 554 ms | 307 ms |
| One node on its own machine | 0.85 s | 106 ms | 123 ms | 154 ms |

Stepping less often was a wrong guess: it changed nothing that we could measure, and stays only because it makes fewer commits. A standby
replays every record twice and stores every blob, which took about a core on each machine. Lowering its priority was
reasoned about and dropped, as an unprivileged process cannot raise it again at the handover.

**What went wrong.** One copy in the first 30 runs of the fault tests never caught up, and logged nothing. Its log
was gone by the time we looked. The likely cause was found elsewhere in the same hour: a snapshot overtaking a trim
left a list of segments that ended early, on which a restore spun. A restore now fails if it cannot advance, and
`move status` says what the copy is waiting for. That guess was later tested by taking the fix out again: 3 of about 120 copies hung, and
the two whose state was kept had such a list. With the fix, none of 43 did.

A second move once gave the third cluster the wrong server name, and it refused every token. The command took the name from the directory
that it was run in, and a copy of a standby's directory learns the name only if a node runs there. It now asks the log.

## Chasing the trim

In a fault run on twelve machines the copy's lag grew by a second each second for 190 s, and then vanished. Under a budget of 6 GB the busiest shard trims its log at 62 kB, which is about once a second.
A copy that had fallen behind fetched the segments, asked for records again, and found the log trimmed further. It counted as caught up only when a whole round fitted between two trims.
That is from reading the code: the cutover came before we could look at the heads.

| Option | Verdict |
|---|---|
| Hold the trim back while a copy is near | Reasoned. The log is what is shortest under a small budget |
| Let the copy adopt a manifest and the records after it in one step | Reasoned. Adopting would then race with the sweep |
| **The old cluster reads up to 4 MB of trimmed records back from its segments** | Built. The copy takes them as any others |

Four seeds whose cutovers had timed out on starved machines got through their first cutover with and without the change, so they show no gain.

## What the copy costs a commit

A copy used to turn the old cluster's ledgers off for as long as it ran, though only the seal needs every head in the log. It now reads the newest records from each shard's owner,
who has them in memory for its standby. Owners leave their ledgers when a cutover is asked for, inside the 1.5 s that it already waits. The seal's guard is as it was, so the cutover's search still holds.

A first copy also gives way. Each piece of a blob comes with the load of the old front that read it, which counts waiting for a core, and so sees a standby on the same machine. At full load a byte costs five times as much of `--rate`.
Once a shard has caught up it is not slowed, as it would then lag by too much for a cutover.

These are from [the traced runs of `abuse`](pacing-near-the-line.md), with five of twelve nodes dead and both clusters on one machine.

| A commit round, median / p99, in ms | Before the copy | Its first 7 s | Following | The copy took |
|---|---|---|---|---|
| Ledgers off | 8 / 33 | 28 / 112 | 16 / 47 | 14 s |
| Ledgers on | The same run | 18 / 79 | 9 / 30 | 12 s |
| And giving way, in another run | 11 / 57 | 18 / 63 | | 44 s |

**The gain of giving way is not proved.** It cut the copy from 70 MB/s to 20, and a round's p99 rose by a tenth where it had more than doubled, but those are different runs. With five nodes a side on 8 shared cores, taking turns,
the reply's p99 was 726 and 606 ms with it, and 960 and 511 without. We kept it because live traffic outranks a copy, and `--rate` can make up for it.
