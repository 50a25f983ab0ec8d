# The only two copies of the log can differ, with nobody to decide

**Found by** the developer who fixed [a-flipped-bit-in-one-etcd.md](a-flipped-bit-in-one-etcd.md), a model. **Fixed.**

**How it showed.** Of three nodes, one has no copy of the log, and a bit flips in another's while it is stopped. The two that are left differ, and the third is not let in.
A developer then followed the advice of `cairn status`, and emptied the damaged copy. That stopped the cluster for good: "more than a minority of the disks is gone".

**Cause.** etcd's database has no checksums, and a member's memory of its last audit ended with its process. And recovery saw two seats of three without a copy, which could have committed a write by themselves.

**The first fix, in 0.5.0.**
- Each member keeps the digests of its last confirmed audit beside its database (`node/etcd/audit_file.py`). One that finds a row changed with no write, and differs from the only other member, steps aside.
- At such a tie, each member first notes the seats whose nodes have no copy, and reads through the quorum. Its copy then holds all that those seats acknowledged, so it testifies to them as placeholders, and the log is rebuilt from it.

**Cost.** One small file is written every 3 s, without a sync. The note of idle seats is in memory, so the sound node must keep running until the damaged one has stepped aside.

**What that left.** A row that was written after the last audit, up to 3 s before the stop, proves nothing. Nor does one that damage has hidden, or given a later revision, as it looks deleted or written since. A power cut can take the audit's file, and 0.4.0 wrote none.
Letting the third node join would give the leader's copy a majority, right or wrong. So the operator chooses, which now works.

| Option that lost | Why |
|---|---|
| Checksums in values | They find no hidden row, and change every guard |
| Look for the newest rows in the write-ahead file | It also holds the puts of transactions whose guards failed, so it would take a replay of etcd's own logic |

**The second fix** took the last option, which we had overrated: Cairn writes two kinds of guard, so the replay is 90 lines. No database is reopened, and two running members that differ
[start a new generation](../generations-of-the-log.md) from write-ahead files. The audit's file and the note of idle seats are gone.

**Tests.** `tests/node/test_node_two_copies_differ.py`, where both remaining databases are damaged, and `test_reading_a_copy.py`.
